package keystone.cypher.ast;

import java.util.List;
import java.util.regex.Pattern;
import keystone.cypher.function.Traits;
import keystone.cypher.type.StaticType;
import org.jspecify.annotations.Nullable;

/**
 * What a procedure takes, gives and may change. The executor defines them.
 *
 * @param results its columns, in order. A procedure with none passes each incoming row on
 */
public record Procedure(String name, List<Field> parameters, List<Field> results, Access access) {
  private static final Pattern COMMA = Pattern.compile(", ");

  /** Finds procedures for the parser. */
  public interface Finder {
    /** The procedure of that name, in any letter case, or null. */
    @Nullable Procedure named(String name);
  }

  /** What a call concerns, and whether it changes that. */
  public enum Access {
    /** Reads the graph, its schema or its transactions. */
    READ,
    /** Reads only its arguments, and is called in order to fail. */
    GUARD,
    /** Reads the graph, and changes the graphs that its proxy has projected. */
    PROJECT,
    /** Reads what Neo4j keeps in its system database, which clients are told. */
    READ_SYSTEM,
    /** Changes vertices and edges, in any way. */
    WRITE,
    /** The same, in transactions of its own. */
    BATCHES,
    /** Changes which edges are kept or how, so it counts as a write to the graph. */
    SCHEMA,
    /** Changes users, teams or the like. */
    WRITE_SYSTEM,
    /** Ends other transactions. */
    TERMINATE
  }

  /**
   * A parameter or a column.
   *
   * @param optional whether a call may leave it out
   */
  public record Field(String name, StaticType type, boolean nullable, boolean optional) {
    private static Field parse(String text) {
      int colon = text.indexOf(": ");
      String type = text.substring(colon + 2);
      return new Field(
          text.substring(0, colon).replace("?", ""),
          StaticType.parse(type.replace(" OR NULL", "")),
          type.endsWith(" OR NULL"),
          text.contains("?"));
    }
  }

  /**
   * Reads a form such as {@code db.find(name: STRING, limit?: INTEGER OR NULL) (node: NODE)}, in
   * which a question mark makes a parameter optional. The columns may be left out.
   */
  public static Procedure parse(Access access, String signature) {
    int open = signature.indexOf('(');
    int close = signature.indexOf(')');
    String results = signature.substring(close + 1).replaceAll("[()]", "").strip();
    return new Procedure(
        signature.substring(0, open),
        fields(signature.substring(open + 1, close)),
        fields(results),
        access);
  }

  /** Whether it changes the graph, the schema, a user or a team, or ends a transaction. */
  public boolean administers() {
    return traits().has(Traits.WRITES);
  }

  public Traits traits() {
    return switch (access) {
      case READ, READ_SYSTEM -> Traits.READS_GRAPH;
      case GUARD -> Traits.GUARDS;
      case PROJECT -> Traits.READS_GRAPH.and(Traits.ACTS);
      case WRITE, BATCHES, SCHEMA, WRITE_SYSTEM, TERMINATE -> Traits.READS_GRAPH.and(Traits.WRITES);
    };
  }

  /** Whether it can be called with this many arguments. */
  public boolean takes(int arguments) {
    return arguments <= parameters.size()
        && parameters.stream().skip(arguments).allMatch(Field::optional);
  }

  public List<String> columns() {
    return results.stream().map(Field::name).toList();
  }

  private static List<Field> fields(String text) {
    return COMMA.splitAsStream(text).filter(each -> !each.isEmpty()).map(Field::parse).toList();
  }
}
