package keystone.query.graph;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Feed;
import org.jspecify.annotations.Nullable;

/**
 * One event of the {@link ChangeFeed}.
 *
 * @param id the cursor just after it
 * @param txId rises with each transaction of its shard
 * @param seq rises within that transaction
 * @param transaction names the transaction in every shard
 */
public record ChangeEvent(
    String id,
    long txId,
    long seq,
    String transaction,
    Feed.Mode mode,
    Map<String, @Nullable Object> metadata,
    Subject subject) {
  /** What has changed. */
  public sealed interface Subject {}

  /** An element on one side of its change. An edge has no labels. */
  public record State(List<String> labels, Map<String, Object> properties) {
    public static final State NOTHING = new State(List.of(), Map.of());

    /** What this has and the other lacks, or has with another value. */
    public State minus(State other) {
      Map<String, Object> own = new LinkedHashMap<>(properties);
      own.entrySet()
          .removeIf(
              entry -> Objects.deepEquals(entry.getValue(), other.properties.get(entry.getKey())));
      return new State(
          labels.stream().filter(label -> !other.labels.contains(label)).toList(), own);
    }
  }

  /**
   * How a vertex is named at an event's place in the feed. Its keys are listed by label.
   *
   * @param otherSide its name on the other side of the transaction, which selectors match too
   */
  public record Node(
      String elementId,
      List<String> labels,
      Map<String, List<Map<String, Object>>> keys,
      @Nullable Node otherSide) {
    public Stream<Node> sides() {
      return otherSide == null ? Stream.of(this) : Stream.of(this, otherSide);
    }
  }

  /** A change of a vertex or an edge. A state is null where the element does not exist. */
  public sealed interface OfElement extends Subject {
    String elementId();

    @Nullable State before();

    @Nullable State after();
  }

  /** A change of a vertex. */
  public record OfNode(Node node, @Nullable State before, @Nullable State after)
      implements OfElement {
    @Override
    public String elementId() {
      return node.elementId;
    }
  }

  /** A change of an edge. */
  public record OfRelationship(
      String elementId,
      String type,
      List<Map<String, Object>> keys,
      List<Map<String, Object>> keysAfter,
      Node start,
      Node end,
      @Nullable State before,
      @Nullable State after)
      implements OfElement {}

  /** An import has added any number of elements with these names, or vertices with no label. */
  public record OfImport(List<String> labels, List<String> types, boolean unlabelled)
      implements Subject {}

  /** A type's edges from before the cutoffs are gone. */
  public record OfExpiry(String type, String property, Expiry cutoffs) implements Subject {}
}
