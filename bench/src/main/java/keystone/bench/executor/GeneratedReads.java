package keystone.bench.executor;

import java.util.List;
import keystone.bench.graph.EdgeList;
import keystone.bench.graph.FraudGraph;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Tokens;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;

/** Answers the workload's fetches and expands straight from the generator. */
final class GeneratedReads {
  private static final int ACCOUNT = 1;
  private static final int DEVICE = 2;
  private static final int USED = 0;
  private static final int FLAGGED = 1;
  private static final int TS = 2;

  static final Catalog CATALOG =
      Catalog.ofSchema(
          1,
          new Tokens(List.of("", "Account", "Device")),
          new Tokens(List.of("USED", "TRANSFER")),
          new Tokens(List.of("id", "flagged", "ts", "amount", "risk")),
          List.of(new Catalog.Key("account", ACCOUNT, 0), new Catalog.Key("device", DEVICE, 0)),
          List.of(),
          List.of(),
          List.of());

  private final FraudGraph graph;
  private final EdgeList edges = new EdgeList();

  GeneratedReads(FraudGraph graph) {
    this.graph = graph;
  }

  /** Adds the answer for one input. */
  void answer(ReadSpec spec, ReadInput input, int row, Rows rows) {
    if (spec instanceof ReadSpec.Expand expand) {
      expand(expand, input, row, rows);
      return;
    }
    int[] properties = spec.projection().properties();
    for (int i = 0; i < properties.length; i++) {
      long account = graph.accountOf(input.vertices().key(row));
      rows.property(i).add(properties[i] == FLAGGED ? graph.flagged(account) : null);
    }
    rows.endGroup(row, 1);
  }

  private void expand(ReadSpec.Expand spec, ReadInput input, int row, Rows rows) {
    long key = input.vertices().key(row);
    int type = spec.types()[0];
    load(type, spec.outgoing(), key);
    boolean toDevice = type == USED && spec.outgoing();
    VertexColumn far = new VertexColumn(edges.size());
    int count = 0;
    for (int edge = 0; edge < edges.size(); edge++) {
      long farKey = toDevice ? graph.deviceId(edges.far(edge)) : graph.accountId(edges.far(edge));
      far.add(toDevice ? DEVICE : ACCOUNT, farKey, null);
      if (passes(spec, input, row, far, edge)) {
        add(spec.projection(), key, far, edge, rows);
        count++;
      }
    }
    rows.endGroup(row, type, spec.outgoing() ? Direction.OUT : Direction.IN, count);
  }

  private void load(int type, boolean outgoing, long key) {
    edges.clear();
    if (type == USED && outgoing) {
      graph.devicesOf(graph.accountOf(key), edges);
    } else if (type == USED) {
      graph.usersOf(graph.deviceOf(key), edges);
    } else if (outgoing) {
      graph.transfersFrom(graph.accountOf(key), edges);
    } else {
      graph.transfersTo(graph.accountOf(key), edges);
    }
  }

  private boolean passes(
      ReadSpec.Expand spec, ReadInput input, int row, VertexColumn far, int edge) {
    Filter bound = spec.bound();
    ValueColumn bounds = input.bounds();
    return spec.filters().stream()
            .allMatch(filter ->
                filter.comparison().test(value(filter.property(), edge), filter.operand()))
        && (bound == null
            || bounds == null
            || bound.comparison().test(value(bound.property(), edge), bounds.get(row)))
        && (spec.farEnds() == null || spec.farEnds().indexOf(far, edge) >= 0)
        && (input.partners() == null || input.partners().same(row, far, edge));
  }

  private void add(Projection projection, long near, VertexColumn far, int edge, Rows rows) {
    if (projection.vertices()) {
      rows.vertices().addFrom(far, edge);
    }
    if (projection.edgeIds()) {
      // The same for both halves, and as wide as real ids are on a graph of this size.
      rows.edgeIds().addLong(VertexHash.mix(near + far.key(edge) + edges.tsSeconds(edge)) >>> 32);
    }
    for (int i = 0; i < projection.properties().length; i++) {
      rows.property(i).addLong(value(projection.properties()[i], edge));
    }
    if (projection.wholeRows()) {
      rows.wholeRows().add(PropertyMap.EMPTY.with(TS, value(TS, edge)));
    }
  }

  private long value(int property, int edge) {
    return property == TS ? edges.tsSeconds(edge) : edges.amountCents(edge);
  }
}
