package keystone.store.testing;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.Direction;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;

/** Seeded reads that combine every push-down. */
public record RandomReads(RandomData data) {
  private static final List<Comparison> EXACT =
      List.copyOf(EnumSet.complementOf(EnumSet.of(Comparison.MAY_DIFFER, Comparison.MAY_MATCH)));

  /** A spec and its input. */
  public record Request(ReadSpec spec, ReadInput input) {}

  public Request next() {
    VertexColumn vertices = vertices(1 + data.random.nextInt(5));
    return switch (data.random.nextInt(14)) {
      case 10, 11 -> new Request(count(), ReadInput.NONE);
      case 12, 13 -> new Request(keyScan(), ReadInput.NONE);
      case 0 ->
          new Request(
              new ReadSpec.Fetch(filters(Filter.KEY), projection(false, Limit.NONE)),
              ReadInput.of(vertices));
      case 1, 2, 3 -> new Request(scan(), ReadInput.NONE);
      case 4 -> new Request(edgeScan(), ReadInput.NONE);
      case 5, 6 -> fetchValues();
      default -> expand(vertices);
    };
  }

  /** The kind of fetch that the value cache serves, over few enough keys that it often hits. */
  private Request fetchValues() {
    VertexColumn vertices = new VertexColumn(0);
    int label = data.oneIn(4) ? 1 : 0;
    data.random
        .longs(4 + data.random.nextInt(80), 0, 20)
        .forEach(key -> vertices.add(label, key, null));
    int[] tokens = data.random.ints(data.random.nextInt(3), 0, RandomData.PROPERTIES).toArray();
    return new Request(
        new ReadSpec.Fetch(filters(Filter.KEY), new Projection(false, false, tokens, false, false)),
        ReadInput.of(vertices));
  }

  private ReadSpec scan() {
    Limit limit = limit(0);
    return new ReadSpec.Scan(
        data.oneIn(2) ? 0 : label(), filters(Filter.KEY), limit, projection(false, limit));
  }

  private ReadSpec count() {
    return data.oneIn(2)
        ? new ReadSpec.Scan(label(), List.of(), Limit.NONE, Projection.COUNT)
        : new ReadSpec.EdgeScan(
            data.random.nextInt(-2, 2),
            new ReadSpec.Halves(label(), data.pick(List.of(Direction.values()))),
            false,
            List.of(),
            Limit.NONE,
            Projection.COUNT,
            expiries());
  }

  private ReadSpec keyScan() {
    List<Filter> filters = data.oneIn(3) ? filters(Filter.KEY) : new ArrayList<>();
    for (int left = data.random.nextInt(3); left > 0; left--) {
      Object operand =
          switch (data.random.nextInt(6)) {
            case 0 -> data.operand(2);
            case 1 -> (double) data.vertex().key() - data.random.nextInt(2) / 2.0;
            default -> data.vertex().keyValue();
          };
      filters.add(new Filter(Filter.KEY, data.pick(EXACT), operand));
    }
    Limit limit =
        (data.oneIn(3)
                ? Limit.NONE
                : new Limit(1 + data.random.nextInt(8), Filter.KEY, data.oneIn(2)))
            .withStable(data.oneIn(2));
    return new ReadSpec.Scan(data.oneIn(4) ? 1 : 0, filters, limit, projection(false, limit));
  }

  private ReadSpec edgeScan() {
    Limit limit = limit(Filter.EDGE_ID);
    int type = data.pick(List.of(0, 0, 0, 1, Catalog.UNKNOWN));
    return new ReadSpec.EdgeScan(
        type, true, filters(Filter.EDGE_ID), limit, projection(true, limit), expiries());
  }

  private Request expand(VertexColumn vertices) {
    Filter bound = data.oneIn(6) ? new Filter(0, data.pick(EXACT), null) : null;
    ValueColumn bounds = new ValueColumn(0);
    IntStream.range(0, vertices.size()).forEach(_ -> bounds.add(data.operand(0)));
    Limit limit = limit(Filter.EDGE_ID);
    boolean outgoing = !data.oneIn(5);
    ReadSpec spec =
        new ReadSpec.Expand(
            outgoing,
            !outgoing || data.oneIn(2),
            data.pick(
                List.of(
                    new int[0],
                    new int[] {0},
                    new int[] {1, 0, 1},
                    new int[] {Catalog.UNKNOWN, 0})),
            label(),
            filters(Filter.EDGE_ID),
            bound,
            data.oneIn(8) ? VertexSet.of(vertices(data.random.nextInt(4))) : null,
            limit,
            projection(true, limit),
            expiries());
    VertexColumn partners = data.oneIn(8) ? vertices(vertices.size()) : null;
    return new Request(spec, new ReadInput(vertices, bound == null ? null : bounds, partners));
  }

  /** Cutoffs among the times that property 0 has, or now and then on a property of any kind. */
  private List<Expiry> expiries() {
    int property = data.oneIn(8) ? 2 : 0;
    return data.random
        .ints(data.oneIn(3) ? 1 + data.random.nextInt(2) : 0, 0, 2)
        .mapToObj(type ->
            new Expiry(type, property, data.random.nextInt(-20, 120), data.random.nextInt(-20, 40)))
        .toList();
  }

  private int label() {
    return data.oneIn(2)
        ? ReadSpec.ANY_LABEL
        : data.oneIn(4) ? 1 : data.oneIn(20) ? Catalog.UNKNOWN : 0;
  }

  private VertexColumn vertices(int count) {
    VertexColumn vertices = new VertexColumn(count);
    IntStream.range(0, count).forEach(_ -> vertices.add(data.vertex()));
    return vertices;
  }

  private List<Filter> filters(int pseudoProperty) {
    List<Filter> filters = new ArrayList<>();
    while (filters.isEmpty() ? !data.oneIn(3) : data.oneIn(3)) {
      int token = data.oneIn(2) ? 0 : data.random.nextInt(RandomData.PROPERTIES + 1) - 1;
      Comparison comparison = data.pick(EXACT);
      if (data.oneIn(8)) {
        long operand = data.random.nextInt(pseudoProperty == Filter.KEY ? 5 : 2000);
        filters.add(new Filter(pseudoProperty, comparison, operand));
      } else if (comparison == Comparison.IN) {
        filters.add(
            new Filter(
                token,
                comparison,
                Stream.generate(() -> data.operand(token)).limit(data.random.nextInt(6)).toList()));
      } else {
        filters.add(new Filter(token, comparison, data.operand(token)));
      }
    }
    return filters;
  }

  private Limit limit(int pseudoProperty) {
    Limit limit =
        data.oneIn(3)
            ? new Limit(
                1 + data.random.nextInt(12),
                data.pick(List.of(Limit.ANY_ORDER, 0, 0, 1, 2, pseudoProperty)),
                data.oneIn(2))
            : Limit.NONE;
    return limit.withStable(data.oneIn(3));
  }

  /** A limited read returns each row's identity, so that it can be checked. */
  private Projection projection(boolean edges, Limit limit) {
    if (!limit.isBounded() || (limit.orderBy() == Limit.ANY_ORDER && data.oneIn(3))) {
      return !limit.stable() && data.oneIn(4) ? Projection.COUNT : projection(edges);
    }
    return new Projection(true, edges, new int[] {0, 2}, false, false);
  }

  private Projection projection(boolean edges) {

    int[] tokens = data.random.ints(data.random.nextInt(3), -1, RandomData.PROPERTIES).toArray();
    return new Projection(data.oneIn(2), edges && data.oneIn(2), tokens, data.oneIn(3), false);
  }
}
