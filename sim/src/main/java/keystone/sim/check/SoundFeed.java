package keystone.sim.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.change.Change;
import keystone.model.value.EdgeIds;
import keystone.model.value.ElementIds;
import keystone.sim.workload.FeedFollower;
import keystone.wire.history.ChangeFile;
import org.jspecify.annotations.Nullable;

/**
 * What followers of the change feed read is exactly what committed, in order, with the rows that a
 * plain model has before and after each transaction (D1 to D5, D7, D8, D11).
 */
final class SoundFeed {
  private final Catalog catalog;
  private final int partitions;
  private final ToldCutoffs cutoffs;
  private final PlainRows rows = new PlainRows();
  private final List<Expected> all = new ArrayList<>();

  private record Expected(
      long version,
      String transaction,
      int partition,
      Map<String, ? extends @Nullable Object> event) {}

  /** Takes every part that has committed, in order. */
  SoundFeed(List<ChangeFile.Part> parts, Catalog catalog, int partitions, ToldCutoffs cutoffs) {
    this.cutoffs = cutoffs;
    this.catalog = catalog;
    this.partitions = partitions;
    parts.stream()
        .collect(groupingBy(ChangeFile.Part::id, LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(transaction -> byStatement(transaction).forEach(this::apply));
  }

  /** The statements of a group count as transactions (D20). Any other transaction stays whole. */
  private static Collection<List<ChangeFile.Part>> byStatement(List<ChangeFile.Part> parts) {
    Map<TransactionId, List<ChangeFile.Part>> statements = new TreeMap<>();
    Map<Integer, List<Change>> open = new HashMap<>();
    for (ChangeFile.Part part : parts) {
      for (Change change : part.changes()) {
        if (change instanceof Change.Capture capture && capture.statement() != null) {
          TransactionId id =
              new TransactionId(
                  part.id().session(), part.id().sequence() + capture.statement().number());
          List<Change> own = new ArrayList<>(capture.statement().rows());
          open.put(part.partition(), own);
          statements
              .computeIfAbsent(id, _ -> new ArrayList<>())
              .add(new ChangeFile.Part(part.partition(), part.version(), id, own));
        } else if (change instanceof Change.EdgeChange && open.containsKey(part.partition())) {
          open.get(part.partition()).add(change);
        }
      }
    }
    return statements.isEmpty() ? List.of(parts) : statements.values();
  }

  void check(FeedFollower.Stretch stretch) {
    Map<String, List<Expected>> expected =
        all.stream()
            .filter(each ->
                each.version > stretch.after
                    && each.partition >= stretch.shard * partitions / stretch.shards
                    && each.partition < (stretch.shard + 1) * partitions / stretch.shards)
            .collect(groupingBy(Expected::transaction, LinkedHashMap::new, Collectors.toList()));
    Iterator<FeedFollower.Row> found = stretch.rows.iterator();
    FeedFollower.Row previous = null;
    for (List<Expected> transaction : expected.values()) {
      Set<Object> left =
          transaction.stream().map(Expected::event).collect(Collectors.toCollection(HashSet::new));
      while (!left.isEmpty() && found.hasNext()) {
        FeedFollower.Row row = found.next();
        if (!row.transaction().equals(transaction.getFirst().transaction)
            || !left.remove(row.event())) {
          throw new AssertionError("the change feed gave " + row + " in place of " + transaction);
        }
        requireNumbered(previous, row);
        requireEnds(row, left);
        previous = row;
      }
      if (!left.isEmpty() && transaction.getFirst().version <= stretch.through) {
        throw new AssertionError("the change feed ended before " + transaction);
      }
    }
    if (found.hasNext()) {
      throw new AssertionError("nothing committed " + found.next());
    }
  }

  /** A new vertex precedes its edges, and a deleted one follows them. */
  private static void requireEnds(FeedFollower.Row row, Set<Object> later) {
    for (Object each : later) {
      Map<?, ?> other = (Map<?, ?>) each;
      if (isEndOf(row.event(), other, "c") || isEndOf(other, row.event(), "d")) {
        throw new AssertionError("the change feed gave " + row + " before " + other);
      }
    }
  }

  private static boolean isEndOf(Map<?, ?> edge, Map<?, ?> vertex, String operation) {
    return operation.equals(vertex.get("operation"))
        && Stream.of("start", "end")
            .anyMatch(name ->
                edge.get(name) instanceof Map<?, ?> end
                    && Objects.equals(end.get("elementId"), vertex.get("elementId")));
  }

  private static void requireNumbered(FeedFollower.@Nullable Row previous, FeedFollower.Row row) {
    if (previous != null
        && (previous.transaction().equals(row.transaction())
            ? previous.txId() != row.txId() || previous.seq() >= row.seq()
            : previous.txId() >= row.txId())) {
      throw new AssertionError("the change feed numbered " + row + " after " + previous);
    }
  }

  private void apply(List<ChangeFile.Part> parts) {
    List<Change> changes =
        parts.stream()
            .flatMap(part -> part.changes().stream())
            .filter(change -> change.vertex().label() < Catalog.FIRST_INTERNAL_LABEL)
            .toList();
    Map<PlainRows.Key, @Nullable PropertyMap> before = new HashMap<>();
    Map<PlainRows.Key, Change> elements = new LinkedHashMap<>();
    for (Change change : changes) {
      Stream.of(PlainRows.keyOf(change), PlainRows.keyOf(change.vertex()))
          .forEach(key -> before.put(key, rows.get(key)));
      if (!(change instanceof Change.EdgeChange half && half.direction() == Direction.IN)) {
        elements.put(PlainRows.keyOf(change), change);
      }
    }
    changes.forEach(rows::apply);
    ChangeFile.Part any = parts.getFirst();
    elements.forEach((key, change) -> {
      PropertyMap earlier = cutoffs.unlessExpired(before.get(key), change, any.version());
      PropertyMap later = cutoffs.unlessExpired(rows.get(key), change, any.version());

      if (!Objects.equals(state(change, earlier), state(change, later))) {
        all.add(
            new Expected(
                any.version(),
                any.version() + "-" + any.id().session() + "-" + any.id().sequence(),
                change.vertex().partition(partitions),
                event(change, earlier, later, before::get)));
      }
    });
  }

  private Map<String, @Nullable Object> event(
      Change change,
      @Nullable PropertyMap before,
      @Nullable PropertyMap after,
      Function<PlainRows.Key, @Nullable PropertyMap> earlier) {
    Map<String, @Nullable Object> states = new HashMap<>();
    states.put("before", state(change, before));
    states.put("after", state(change, after));
    Map<String, @Nullable Object> event = new HashMap<>();
    event.put("state", states);
    event.put("operation", before == null ? "c" : after == null ? "d" : "u");
    if (change instanceof Change.EdgeChange edge) {
      Function<PlainRows.Key, @Nullable PropertyMap> ends =
          key ->
              rows.get(key) == null
                      || (edge instanceof Change.AddEdge && earlier.apply(key) != null)
                  ? earlier.apply(key)
                  : rows.get(key);
      event.putAll(
          Map.of(
              "eventType",
              "r",
              "elementId",
              new EdgeIds(catalog.firstLocatedEdge(), catalog.idSecret())
                  .of(edge.edgeId(), edge.type(), edge.vertex()),
              "type",
              catalog.types().name(edge.type()),
              "keys",
              List.of()));
      event.put("start", node(edge.vertex(), ends.apply(PlainRows.keyOf(edge.vertex()))));
      event.put("end", node(edge.far(), ends.apply(PlainRows.keyOf(edge.far()))));
    } else {
      event.put("eventType", "n");
      event.putAll(node(change.vertex(), before == null ? after : before));
    }
    return event;
  }

  private Map<String, Object> node(VertexId vertex, @Nullable PropertyMap row) {
    return Map.of(
        "elementId",
        ElementIds.of(vertex),
        "labels",
        LabelMarks.labelsOf(vertex.label(), requireNonNull(row), catalog),
        "keys",
        key(vertex, requireNonNull(row)).isEmpty()
            ? Map.of()
            : Map.of(catalog.labels().name(vertex.label()), List.of(key(vertex, row))));
  }

  /** The keys that the workload has released are strings, and none is ever removed. */
  private Map<String, Object> key(VertexId vertex, PropertyMap row) {
    int property = catalog.propertiesInIds(vertex.label()).findFirst().orElse(Catalog.UNKNOWN);
    Object value =
        catalog.key(vertex.label()) != null
            ? vertex.keyValue()
            : row.get(property) != null ? row.get(property) : vertex.text();
    return property == Catalog.UNKNOWN || value == null
        ? Map.of()
        : Map.of(catalog.properties().name(property), value);
  }

  private @Nullable Object state(Change change, @Nullable PropertyMap row) {
    if (row == null) {
      return null;
    }
    Map<String, @Nullable Object> properties = new HashMap<>();
    for (int at = 0; at < row.size(); at++) {
      properties.put(catalog.properties().name(row.keyAt(at)), row.valueAt(at));
    }
    properties.keySet().removeIf(LabelMarks::isHidden);
    if (change instanceof Change.EdgeChange) {
      return Map.of("properties", properties);
    }
    properties.putAll(key(change.vertex(), row));
    return Map.of(
        "properties",
        properties,
        "labels",
        LabelMarks.labelsOf(change.vertex().label(), row, catalog));
  }
}
