package keystone.cypher.function;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import keystone.model.VertexId;
import keystone.model.value.EdgeIds;
import keystone.model.value.EdgeValue;
import keystone.model.value.ElementIds;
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

  /** Counts memory that a function is about to take, or gives it back. Throws if there is none. */
  void charge(long bytes);

  /** The labels that a vertex has now. */
  List<String> labels(VertexId vertex);

  /** The properties that a vertex or an edge has now. Any other value as it is. */
  @Nullable Object asMap(@Nullable Object value);

  String typeName(int token);

  /** A vertex's {@code id()}. Throws if the statement has had the same one for another vertex. */
  long idOf(VertexId vertex);

  /**
   * The order of vertices for this user, which does not tell of the keys that are hidden from it.
   */
  default Comparator<VertexId> vertexOrder() {
    return Comparator.naturalOrder();
  }

  /** Whether a vertex has the id that an algorithm gave for another, which has been deleted. */
  default boolean succeedsProjected(VertexId vertex) {
    return false;
  }

  default String elementIdOf(VertexId vertex) {
    return ElementIds.of(vertex);
  }

  default String elementIdOf(EdgeValue edge) {
    return EdgeIds.shortForm(edge.id());
  }
}
