package keystone.query.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.Values;
import keystone.query.graph.Footprint;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Answers a read as unhelpfully as the contract allows: rows come shuffled, split over groups and
 * chunks at random, and cut to exactly the limit.
 */
final class MemoryRead implements Read {

  /** One row of the answer. The vertex is an edge's far end, or else the vertex itself. */
  private record Row(
      int input,
      int type,
      Direction direction,
      VertexId near,
      VertexId vertex,
      long edgeId,
      PropertyMap properties) {
    @Nullable Object get(int property) {
      return switch (property) {
        case Filter.KEY -> vertex.keyValue();
        case Filter.EDGE_ID -> edgeId;
        default -> properties.get(property);
      };
    }

    boolean passes(Filter filter) {
      return filter.comparison().test(get(filter.property()), filter.operand());
    }

    boolean groupsWith(Row other) {
      return input == other.input && type == other.type && direction == other.direction;
    }
  }

  /** A storage node ends a reply at about this size. */
  private static final int REPLY_BYTES = 8 << 20;

  private static final Comparator<Row> STABLE_ORDER =
      Comparator.comparing(Row::near, VertexId.BY_HASH)
          .thenComparingInt(Row::type)
          .thenComparing(Row::direction)
          .thenComparingLong(Row::edgeId);

  private final ReadSpec spec;
  private final Random random;
  private final Consumer<Event> listener;
  private final List<Row> rows = new ArrayList<>();
  private int position;
  private boolean closed;

  /** What a read tells the graph that opened it. */
  enum Event {
    AWAITED,
    ROW,
    CLOSED
  }

  MemoryRead(
      StoredGraph graph, ReadSpec spec, ReadInput input, Random random, Consumer<Event> listener) {
    this.spec = spec;
    this.random = random;
    this.listener = listener;
    switch (spec) {
      case ReadSpec.Scan scan ->
          add(
              graph.vertices().stream()
                  .filter(vertex -> hasLabel(vertex, scan.label()))
                  .flatMap(vertex -> vertexRow(graph, 0, vertex)),
              scan.limit());
      case ReadSpec.EdgeScan scan ->
          add(
              graph.vertices().stream()
                  .filter(start -> hasLabel(start, scan.halves().label()))
                  .flatMap(start -> scannedRows(graph, start, scan)),
              scan.limit());
      case ReadSpec.Fetch _ ->
          inputs(input).forEach(i -> add(vertexRow(graph, i, input.vertices().get(i)), Limit.NONE));
      case ReadSpec.Expand expand ->
          inputs(input).forEach(i -> add(edgeRows(graph, expand, input, i), expand.limit()));
    }
    if (random.nextBoolean()) {
      Collections.shuffle(rows, random);
    }
    if (spec.limit().stable()) {
      // The inputs stay mixed, and the rows of each take its places in order.
      Map<Integer, ArrayDeque<Row>> sorted =
          rows.stream()
              .sorted(STABLE_ORDER)
              .collect(Collectors.groupingBy(Row::input, Collectors.toCollection(ArrayDeque::new)));
      rows.replaceAll(row -> Objects.requireNonNull(sorted.get(row.input())).remove());
    }
  }

  private static IntStream inputs(ReadInput input) {
    assertThat(input.size()).as("the size of a read's input").isPositive();
    assertThat(IntStream.range(0, input.size()).noneMatch(input.vertices()::isNull)).isTrue();
    return IntStream.range(0, input.size());
  }

  private static Stream<Row> vertexRow(StoredGraph graph, int input, VertexId vertex) {
    PropertyMap properties = graph.properties(vertex);
    return properties == null
        ? Stream.empty()
        : Stream.of(new Row(input, 0, Direction.OUT, vertex, vertex, 0, properties));
  }

  private static Stream<Row> edgeRows(
      StoredGraph graph, ReadSpec.Expand spec, ReadInput input, int i) {
    return graph.halves(input.vertices().get(i)).stream()
        .filter(half -> half.direction() == Direction.OUT ? spec.outgoing() : spec.incoming())
        .filter(half ->
            spec.types().length == 0
                || IntStream.of(spec.types()).anyMatch(type -> type == half.type()))
        .filter(half -> hasLabel(half.far(), spec.farLabel()))
        .filter(half ->
            spec.farEnds() == null || spec.farEnds().indexOf(VertexColumn.of(half.far()), 0) >= 0)
        .filter(half -> input.partners() == null || input.partners().get(i).equals(half.far()))
        .map(half ->
            new Row(
                i,
                half.type(),
                half.direction(),
                input.vertices().get(i),
                half.far(),
                half.edgeId(),
                half.properties()))
        .filter(row -> withinBound(row, spec.bound(), input, i));
  }

  private static Stream<Row> scannedRows(
      StoredGraph graph, VertexId start, ReadSpec.EdgeScan scan) {
    return graph.halves(start).stream()
        .filter(half -> half.direction() == scan.halves().direction())
        .filter(half -> half.type() == scan.type() || scan.type() == ReadSpec.ANY_LABEL)
        .map(half ->
            new Row(
                0,
                half.type(),
                half.direction(),
                start,
                half.far(),
                half.edgeId(),
                half.properties()));
  }

  private static boolean withinBound(Row row, @Nullable Filter bound, ReadInput input, int i) {
    return bound == null
        || bound
            .comparison()
            .test(row.get(bound.property()), Objects.requireNonNull(input.bounds()).get(i));
  }

  private static boolean hasLabel(VertexId vertex, int label) {
    return label == ReadSpec.ANY_LABEL || vertex.label() == label;
  }

  private void add(Stream<Row> candidates, Limit limit) {
    List<Row> passing =
        new ArrayList<>(
            candidates.filter(row -> spec.filters().stream().allMatch(row::passes)).toList());
    Collections.shuffle(passing, random);
    if (limit.stable()) {
      passing.sort(STABLE_ORDER);
    }
    int count = (int) Math.min(limit.rows(), passing.size());
    if (limit.orderBy() != Limit.ANY_ORDER) {
      Comparator<Row> order =
          (a, b) -> Values.order(a.get(limit.orderBy()), b.get(limit.orderBy()));
      passing.sort(limit.descending() ? order.reversed() : order);
      while (count < passing.size()
          && order.compare(passing.get(count - 1), passing.get(count)) == 0) {
        count++;
      }
    }
    List<Row> kept = passing.subList(0, count);
    Collections.shuffle(kept, random);
    kept.sort(Comparator.comparingInt(Row::type).thenComparing(Row::direction));
    rows.addAll(kept);
  }

  @Override
  public @Nullable Rows next() {
    assertThat(closed).as("closed").isFalse();
    listener.accept(Event.AWAITED);
    if (position == rows.size()) {
      return null;
    }
    int end = position + 1 + random.nextInt(rows.size() - position);
    Rows chunk = new Rows(spec.projection(), end - position);
    long bytes = 0;
    for (int start = position; position < end; ) {
      Row row = rows.get(position++);
      bytes += Footprint.of(row.properties());
      end = bytes > REPLY_BYTES ? position : end;
      append(chunk, row);
      if (position == end || !row.groupsWith(rows.get(position))) {
        chunk.endGroup(row.input(), row.type(), row.direction(), position - start);
        start = position;
      }
    }
    return chunk;
  }

  private void append(Rows chunk, Row row) {
    Projection projection = spec.projection();
    if (projection.countOnly()) {
      return;
    }
    listener.accept(Event.ROW);
    if (projection.vertices()) {
      chunk.vertices().add(row.vertex());
    }
    if (spec instanceof ReadSpec.EdgeScan scan && scan.starts()) {
      chunk.starts().add(row.near());
    }
    if (projection.edgeIds()) {
      chunk.edgeIds().addLong(row.edgeId());
    }
    for (int i = 0; i < projection.properties().length; i++) {
      chunk.property(i).add(row.get(projection.properties()[i]));
    }
    if (projection.wholeRows()) {
      chunk.wholeRows().add(row.properties());
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      listener.accept(Event.CLOSED);
    }
  }
}
