package keystone.store.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.Values;
import keystone.store.segment.VertexKey;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/** Answers a read from the model in the plainest way, and holds the store's replies to that. */
public final class ExpectedRows {
  private static final Comparator<Row> LIST_ORDER =
      Comparator.comparingInt(Row::type)
          .thenComparing(Row::direction)
          .thenComparingLong(Row::edgeId);

  private ExpectedRows() {}

  private record Row(
      int type,
      Direction direction,
      VertexId vertex,
      long edgeId,
      PropertyMap properties,
      @Nullable VertexId start) {
    @Nullable Object get(int token) {
      return switch (token) {
        case Filter.KEY -> vertex.keyValue();
        case Filter.EDGE_ID -> edgeId;
        default -> properties.get(token);
      };
    }

    boolean hasExpired(ReadSpec spec) {
      return spec.expiries().stream()
          .anyMatch(expiry -> expiry.type() == type && expiry.hasExpired(get(expiry.property())));
    }

    boolean passes(List<Filter> filters) {
      return filters.stream().allMatch(f -> f.comparison().test(get(f.property()), f.operand()));
    }
  }

  public static void check(
      ModelGraph graph, ReadSpec spec, ReadInput input, List<ReadReply> replies) {
    replies.forEach(reply -> assertThat(reply.refused()).isEmpty());
    Limit limit = spec.limit();
    if (spec.isScan() && spec.projection().countOnly() && !limit.isBounded()) {
      assertThat(Reads.count(replies))
          .as("%s", spec)
          .isEqualTo(expected(graph, spec, input, 0).size());
      return;
    }
    for (int target = 0; target < Math.max(1, input.size()); target++) {
      List<Row> rows = expected(graph, spec, input, target);
      List<String> all = describe(rows, spec.projection());
      List<String> actual = actual(replies, spec, target);
      if (limit.stable()) {
        checkOrder(spec, all, actual);
      }
      if (!limit.isBounded()) {
        assertThat(actual.stream().sorted().toList())
            .as("%s for input %d", spec, target)
            .isEqualTo(all.stream().sorted().toList());
        continue;
      }
      List<String> unmatched = new ArrayList<>(all);
      assertThat(actual).as("%s gives only right rows, once", spec).allMatch(unmatched::remove);
      assertThat((long) actual.size())
          .as("%s", spec)
          .isGreaterThanOrEqualTo(Math.min(limit.rows(), all.size()));
      if (limit.orderBy() != Limit.ANY_ORDER && !rows.isEmpty()) {
        assertThat(actual)
            .as("%s", spec)
            .containsAll(describe(best(rows, limit), spec.projection()));
      }
    }
  }

  private static void checkOrder(ReadSpec spec, List<String> all, List<String> actual) {
    if (spec.limit().orderBy() == Limit.ANY_ORDER) {
      long needed = spec.limit().rows();
      assertThat(actual.stream().limit(needed).toList())
          .as("%s", spec)
          .isEqualTo(all.stream().limit(needed).toList());
    } else {
      assertThat(actual).as("%s", spec).isEqualTo(all.stream().filter(actual::contains).toList());
    }
  }

  /** The first rows in the limit's order, and all that tie with the last of them. */
  private static List<Row> best(List<Row> rows, Limit limit) {
    Comparator<Row> ascending =
        (a, b) -> Values.order(a.get(limit.orderBy()), b.get(limit.orderBy()));
    Comparator<Row> order = limit.descending() ? ascending.reversed() : ascending;
    Row last = rows.stream().sorted(order).limit(limit.rows()).toList().getLast();
    return rows.stream().filter(row -> order.compare(row, last) <= 0).toList();
  }

  private static List<Row> expected(ModelGraph graph, ReadSpec spec, ReadInput input, int target) {
    List<Row> rows = new ArrayList<>();
    if (spec instanceof ReadSpec.Expand expand) {
      for (Change.AddEdge half : graph.halvesOf(input.vertices().get(target))) {
        if (follows(expand, input, target, half)) {
          rows.add(
              new Row(
                  half.type(),
                  half.direction(),
                  half.far(),
                  half.edgeId(),
                  half.properties(),
                  null));
        }
      }
    } else if (spec instanceof ReadSpec.EdgeScan scan) {
      for (Change.AddEdge half : graph.halves()) {
        if (half.direction() == scan.halves().direction()
            && hasLabel(half.vertex(), scan.halves().label())
            && (half.type() == scan.type() || scan.type() == ReadSpec.ANY_LABEL)) {
          rows.add(
              new Row(
                  half.type(),
                  Direction.OUT,
                  half.far(),
                  half.edgeId(),
                  half.properties(),
                  scan.starts() ? half.vertex() : null));
        }
      }
    } else {
      for (Map.Entry<VertexId, PropertyMap> each : graph.vertices.entrySet()) {
        VertexId vertex = each.getKey();
        if (spec instanceof ReadSpec.Scan scan
            ? hasLabel(vertex, scan.label())
            : vertex.equals(input.vertices().get(target))) {
          rows.add(new Row(0, Direction.OUT, vertex, 0, each.getValue(), null));
        }
      }
    }
    return rows.stream()
        .filter(row -> row.passes(spec.filters()) && !row.hasExpired(spec))
        .sorted(
            spec instanceof ReadSpec.Expand
                ? LIST_ORDER
                : Comparator.comparing(
                        (Row row) -> row.start == null ? row.vertex : row.start, VertexKey.ORDER)
                    .thenComparing(LIST_ORDER))
        .toList();
  }

  private static boolean follows(
      ReadSpec.Expand spec, ReadInput input, int target, Change.AddEdge half) {
    VertexId far = half.far();
    Filter bound = spec.bound();
    return (half.direction() == Direction.OUT ? spec.outgoing() : spec.incoming())
        && (spec.types().length == 0 || Arrays.stream(spec.types()).anyMatch(t -> t == half.type()))
        && hasLabel(far, spec.farLabel())
        && (spec.farEnds() == null
            || spec.farEnds().indexOf(far.label(), far.key(), far.text()) >= 0)
        && (input.partners() == null || input.partners().get(target).equals(far))
        && (bound == null
            || bound
                .comparison()
                .test(
                    half.properties().get(bound.property()),
                    Objects.requireNonNull(input.bounds()).get(target)));
  }

  private static boolean hasLabel(VertexId vertex, int label) {
    return label == ReadSpec.ANY_LABEL || vertex.label() == label;
  }

  private static List<String> describe(List<Row> rows, Projection projection) {
    return rows.stream()
        .map(row ->
            describe(
                    projection,
                    row.type,
                    row.direction,
                    projection.vertices() ? row.vertex : null,
                    projection.edgeIds() ? row.edgeId : null,
                    i -> row.get(projection.properties()[i]),
                    projection.wholeRows() ? row.properties : null)
                + row.start)
        .toList();
  }

  private static List<String> actual(List<ReadReply> replies, ReadSpec spec, int target) {
    Projection projection = spec.projection();
    List<String> described = new ArrayList<>();
    for (ReadReply reply : replies) {
      Rows rows = reply.rows();
      for (int group = 0; group < rows.groupCount(); group++) {
        for (int i = rows.start(group);
            (spec.isScan() || rows.input(group) == target) && i < rows.end(group);
            i++) {
          int row = i;
          described.add(
              describe(
                      projection,
                      rows.type(group),
                      rows.direction(group),
                      projection.vertices() ? rows.vertices().get(row) : null,
                      projection.edgeIds() ? rows.edgeIds().get(row) : null,
                      position -> rows.property(position).get(row),
                      projection.wholeRows() ? rows.wholeRows().get(row) : null)
                  + (rows.starts().size() == 0 ? null : rows.starts().get(row)));
        }
      }
    }
    return described;
  }

  private static String describe(
      Projection projection,
      int type,
      Direction direction,
      @Nullable VertexId vertex,
      @Nullable Object edgeId,
      IntFunction<@Nullable Object> property,
      @Nullable PropertyMap whole) {
    List<String> values =
        IntStream.range(0, projection.properties().length)
            .mapToObj(i -> String.valueOf(property.apply(i)))
            .toList();
    return type + " " + direction + " " + vertex + " " + edgeId + " " + values + " " + whole;
  }
}
