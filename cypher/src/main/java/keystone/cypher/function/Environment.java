package keystone.cypher.function;

import java.time.Instant;
import java.util.random.RandomGenerator;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/** What functions take from outside their arguments. The executor has one for each statement. */
public interface Environment {

  /** When the transaction began. */
  Instant transactionTime();

  /** When the statement began. */
  Instant statementTime();

  /** The time now. */
  Instant realTime();

  RandomGenerator random();

  /** Called within long work. It may let other statements run, and throws if this one must end. */
  void checkpoint();

  /** The name of a label, or null for the token that unlabelled vertices have. */
  @Nullable String labelName(int token);

  String typeName(int token);

  /** A vertex's {@code id()}. Throws if the statement has had the same one for another vertex. */
  long idOf(VertexId vertex);
}
