package keystone.query.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.function.Growth;
import keystone.cypher.function.Operators;
import keystone.model.column.Column;
import keystone.model.read.Projection;
import keystone.model.value.EdgeIds;
import keystone.query.batch.Batch;
import keystone.query.batch.ColumnBuilder;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each row with the edges that its id or its list of ids names, in that order, or for pages
 * in that of a scan. It binds both of their ends. The statement's own test must follow, to reject
 * an id that is only spelt like an edge's.
 */
public final class EdgeSeekStep extends StreamingStep {
  private final String name;
  private final EdgeSlots edge;
  private final Evaluator ids;
  private final boolean areElementIds;
  private int[] outputs = {};
  private boolean wholeRows;
  private boolean stable;

  /** Takes an outgoing edge. The name is only for EXPLAIN. */
  public EdgeSeekStep(String name, EdgeSlots edge, Evaluator ids, boolean areElementIds) {
    this.name = name;
    this.edge = edge;
    this.ids = ids;
    this.areElementIds = areElementIds;
  }

  @Override
  public void require(Demand demand) {
    edge.properties().define(demand);
    outputs =
        IntStream.of(edge.from(), edge.to(), edge.id(), edge.type(), edge.pointsAway(), edge.row())
            .filter(demand::define)
            .toArray();
    wholeRows = IntArrayList.wrap(outputs).contains(edge.row());
    stable = demand.isStable();
    demand.mayDropRows();
    ids.require(demand);
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    int[] tokens = edge.properties().tokens(execution, 0);
    EdgeLookup lookup =
        new EdgeLookup(
            execution, edge.types(), new Projection(true, true, tokens, wholeRows, false));
    List<Set<EdgeIds.Named>> named = namedBy(ids.evaluate(batch, execution), execution);
    named.forEach(ofRow -> ofRow.forEach(lookup::add));
    Map<Long, EdgeLookup.Found> edges = lookup.read();

    Comparator<EdgeLookup.Found> asScanned =
        Comparator.comparing(EdgeLookup.Found::start, execution.scanOrder())
            .thenComparingLong(EdgeLookup.Found::number);
    IntArrayList rows = new IntArrayList();
    List<EdgeLookup.Found> found = new ArrayList<>();
    for (int row = 0; row < batch.size(); row++) {
      Stream<EdgeLookup.Found> ofRow =
          named.get(row).stream()
              .map(EdgeIds.Named::number)
              .distinct()
              .flatMap(number -> Stream.ofNullable(edges.get(number)));
      for (EdgeLookup.Found one : (stable ? ofRow.sorted(asScanned) : ofRow).toList()) {
        rows.add(row);
        found.add(one);
        if (rows.size() == Batch.ROWS && !emit(execution, batch, rows, found, next)) {
          return false;
        }
      }
    }
    return rows.isEmpty() || emit(execution, batch, rows, found, next);
  }

  private List<Set<EdgeIds.Named>> namedBy(Column values, Execution execution) {
    List<Set<EdgeIds.Named>> named = new ArrayList<>(values.size());
    int seen = 0;
    for (int row = 0; row < values.size(); row++) {
      Object value = values.value(row);
      if (row > 0 && Objects.equals(value, values.value(row - 1))) {
        named.add(named.getLast());
        continue;
      }
      named.add(new LinkedHashSet<>());
      for (Object id : Operators.asList(value)) {
        execution.checkpointAt(seen++);
        EdgeIds.Named one = parse(id, execution);
        if (one != null && named.getLast().add(one)) {
          // Here and in the lookup.
          execution.charge(4L * Growth.ENTRY_BYTES);
        }
      }
    }
    return named;
  }

  /** JavaScript sends floats. */
  private EdgeIds.@Nullable Named parse(@Nullable Object id, Execution execution) {
    return switch (id) {
      case String text when areElementIds -> execution.graph().edgeIds().parse(text);
      case Number number when !areElementIds -> new EdgeIds.Named(number.longValue(), null);
      case null, default -> null;
    };
  }

  /** Passes the pairs on, and empties both lists. */
  private boolean emit(
      Execution execution,
      Batch batch,
      IntArrayList rows,
      List<EdgeLookup.Found> found,
      Sink next) {
    execution.checkpoint();
    Batch paired = batch.select(rows.clone());
    for (int slot : outputs) {
      paired.set(slot, columnOf(found, one -> partOf(one, slot)));
    }
    for (int i = 0; i < edge.properties().size(); i++) {
      int position = i;
      paired.set(edge.properties().slotAt(i), columnOf(found, one -> one.property(position)));
    }
    rows.clear();
    found.clear();
    return next.accept(paired);
  }

  private static Column columnOf(
      List<EdgeLookup.Found> found, Function<EdgeLookup.Found, @Nullable Object> part) {
    ColumnBuilder column = new ColumnBuilder(found.size());
    found.forEach(one -> column.add(part.apply(one)));
    return column.build();
  }

  private Object partOf(EdgeLookup.Found one, int slot) {
    if (slot == edge.from() || slot == edge.to()) {
      return slot == edge.from() ? one.start() : one.rows().vertices().get(one.row());
    }
    if (slot == edge.row()) {
      return one.rows().wholeRows().get(one.row());
    }
    return slot == edge.id() ? one.number() : slot == edge.type() ? (long) one.type() : 1L;
  }

  @Override
  public Description describe() {
    return new Description(
        areElementIds ? "RelationshipByElementIdSeek" : "RelationshipByIdSeek", name);
  }
}
