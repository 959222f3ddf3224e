package keystone.query.execution;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** A query whose text a procedure was given. It runs as a part of the statement that calls that. */
public interface InnerStatement {

  /** Makes them. */
  interface Compiler {
    /**
     * Refuses a text that does more than read and write the graph in one transaction.
     *
     * @param withElements the parameters that will hold vertices or edges
     */
    InnerStatement compile(String text, Set<String> withElements);
  }

  List<String> columns();

  /** The names of those that it uses. */
  Set<String> parameters();

  boolean writes();

  /** Runs in the current transaction. The output has a slot for each column. */
  void run(Execution execution, Map<String, ?> parameters, Sink output);
}
