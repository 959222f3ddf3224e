package keystone.query.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.Direction;
import keystone.model.column.ValueColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Rows;
import keystone.model.search.TermQuery;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.EdgesByEntry;
import keystone.query.execution.Execution;
import keystone.query.execution.PropertyName;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each incoming row with the vertices of a label or the edges of a type, which it reads once
 * for a batch of rows. Storage nodes answer its filters from an index where they have one.
 *
 * <p>With a join, it asks only for elements whose property equals that of some row, and pairs them
 * by hashing.
 */
public final class ScanStep extends StreamingStep {
  private final Scanned scanned;
  private final PropertySlots properties;
  private final @Nullable PushedFilter join;
  private final @Nullable PushedSearch search;
  private final Map<String, String> indexes;
  private int joinSlot;
  private int searchSlot;
  private int[] outputs = {};
  private boolean countOnly;
  private boolean stopsEarly;
  private boolean stable;
  private @Nullable KeyOrderPages pages;
  private @Nullable EdgeTotal edges;
  private Demand.@Nullable FirstRows firstRows;

  /**
   * Makes the step.
   *
   * @param join an equality between a property and a value of each row
   * @param indexes for EXPLAIN, the names of the ready indexes, by the property that each leads
   *     with
   */
  public ScanStep(
      Scanned scanned,
      @Nullable PushedFilter join,
      @Nullable PushedSearch search,
      Map<String, String> indexes) {
    this.search = search;
    this.scanned = scanned;
    this.properties = scanned.properties();
    this.join = join;
    this.indexes = indexes;
  }

  public boolean reads(VertexRead read) {
    return scanned instanceof ScannedVertices vertices && vertices.target().equals(read);
  }

  /** Takes over the counting of a hop from its vertices, if it has no other use for them. */
  boolean countEdges(EdgeSlots edge, Demand afterHop) {
    int[] live = afterHop.liveSlots();
    if (scanned instanceof ScannedVertices vertices
        && vertices.target().slot() == edge.from()
        && join == null
        && search == null
        && scanned.filters().isEmpty()
        && !vertices.target().wantsWholeRows()
        && Arrays.stream(live)
            .noneMatch(slot -> slot == edge.from() || properties.nameIn(slot) != null)) {
      edges =
          new EdgeTotal(
              vertices.label(), edge.outgoing() ? Direction.OUT : Direction.IN, edge.types());
    }
    return edges != null;
  }

  @Override
  public void require(Demand demand) {
    if (join != null) {
      joinSlot = properties.slotOf(Objects.requireNonNull(join.property()));
      demand.use(joinSlot);
    }
    if (search != null && !search.isConstant()) {
      PropertyName searched = search.property();
      searchSlot =
          searched == null
              ? ((ScannedVertices) scanned).target().slot()
              : properties.slotOf(searched);
      demand.use(searchSlot);
    }
    properties.define(demand);
    outputs =
        IntStream.concat(
                Arrays.stream(scanned.define(demand)),
                IntStream.range(0, properties.size()).map(properties::slotAt))
            .toArray();
    Demand.FirstRows first =
        outputs.length == 0 && demand.duplicates() == Demand.Duplicates.IGNORED
            ? Demand.FirstRows.ONE
            : demand.firstRows();
    firstRows =
        join == null && first != null && (properties.canLimit(first) || isByKeys(first))
            ? first
            : null;
    stopsEarly = demand.stopsEarly();
    stable = demand.isStable() && outputs.length > 0;
    countOnly = outputs.length == 0 && demand.duplicates() == Demand.Duplicates.COUNTED;
    Demand.FirstRows sorted = demand.sortedRows();
    if (firstRows == null
        && join == null
        && search == null
        && sorted != null
        && isByKeys(sorted)
        && scanned instanceof ScannedVertices vertices) {
      pages = new KeyOrderPages(vertices.target().slot(), outputs, sorted, demand.watchSort());
    }
    demand.mayDropRows();
    scanned.ranges().forEach(range -> range.operand().require(demand));
    if (join != null) {
      join.operand().require(demand);
    }
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {

    if (edges != null) {
      return Sweep.emitCounts(
          batch, new int[batch.size()], batch.weights(), new long[] {edges.count(execution)}, next);
    }
    List<Filter> filters = new ArrayList<>(PushedFilter.resolve(scanned.filters(), execution));
    Pairing pairing = ScanStep::pairWithAll;
    if (join != null) {
      HashJoin equal = new HashJoin(join.operand().evaluate(batch, execution));
      if (equal.values().isEmpty()) {
        return true;
      }
      filters.add(equal.filter(join.with(null, execution).property()));
      pairing =
          found -> {
            equal.index(found.column(joinSlot));
            return equal::partnersOf;
          };
    }
    List<TermQuery> queries = search == null ? List.of() : search.queries(execution, batch);
    if (search != null && !queries.isEmpty()) {
      filters.addAll(search.filters(queries, execution.catalog()));
      if (join == null && queries.size() > 1) {
        pairing = found -> search.partners(queries, found.column(searchSlot), execution);
      }
    }
    boolean keysHold = keysHold(execution);
    filters.addAll(RowRanges.weakest(keysHold ? scanned.ranges() : List.of(), batch, execution));
    Pairing chosen = pairing;
    Sink paired = found -> pair(execution, batch, found, chosen, next);
    if (pages != null && batch.size() == 1 && keysHold) {
      return pages.run(
          execution, (limit, found) -> read(execution, batch, filters, limit, found), paired);
    }
    Limit limit =
        firstRows == null
            ? Limit.NONE
            : properties.limit(firstRows, firstRows.count().applyAsLong(execution), execution);
    if (limit.isBounded() && isByKeys(firstRows)) {
      limit = keysHold ? new Limit(limit.rows(), Filter.KEY, limit.descending()) : Limit.NONE;
    }
    // A trial that got so many would be given up.
    boolean tried =
        execution.work().rowsLeft() < Integer.MAX_VALUE && !limit.isBounded() && !countOnly;
    limit = tried ? new Limit(execution.work().rowsLeft() + 1, Limit.ANY_ORDER, false) : limit;
    // Only a stable limit is on all of a node's partitions together. Keys never tie.
    boolean inOrder = tried || (stable && limit.orderBy() != Filter.KEY);
    return read(execution, batch, filters, limit.withStable(inOrder), countOnly ? next : paired);
  }

  /** Gives what it finds or, if it only counts, the batch with its new weights. */
  private boolean read(
      Execution execution, Batch batch, List<Filter> filters, Limit limit, Sink next) {
    int[] tokens = properties.tokens(execution, 0);
    try (Read read =
        EdgesByEntry.open(execution, scanned.spec(execution, filters, limit, tokens, countOnly))) {
      if (countOnly) {
        long[] count = Sweep.countByInput(read, 1);
        return Sweep.emitCounts(batch, new int[batch.size()], batch.weights(), count, next);
      }
      Sweep sweep = new Sweep(execution, read, null);
      for (int wanted = stopsEarly ? 1 : Batch.ROWS;
          sweep.advance(wanted);
          wanted = Math.min(Batch.ROWS, wanted * 4)) {
        if (!next.accept(found(execution, sweep, tokens, batch))) {
          return false;
        }
      }
      return true;
    }
  }

  /** Whether storage has the keys of one label, as the statement sees them. */
  private boolean keysHold(Execution execution) {
    return scanned instanceof ScannedVertices vertices
        && vertices.label() >= 0
        && execution.showsKey(vertices.label())
        && execution.entities().haveTheirKeys();
  }

  private boolean isByKeys(Demand.@Nullable FirstRows first) {
    return first != null
        && scanned instanceof ScannedVertices vertices
        && first.orderSlot() == Demand.FirstRows.keysIn(vertices.target().slot());
  }

  /** The sweep's rows as a batch that holds only this step's slots. */
  private Batch found(Execution execution, Sweep sweep, int[] tokens, Batch input) {
    Batch found = new Batch(sweep.rowCount(), input.slotCount());
    for (int i = 0; i < tokens.length; i++) {
      ValueColumn stored = new ValueColumn(found.size());
      for (Rows rows : sweep.chunks()) {
        stored.addRange(rows.property(i), 0, rows.size());
      }
      found.set(properties.slotAt(i), stored);
    }
    scanned.complete(execution, sweep.chunks(), tokens, found);
    return found;
  }

  /** Gives, for some scanned rows, those that each incoming row may go with. */
  private interface Pairing {
    IntFunction<IntList> among(Batch found);
  }

  private static IntFunction<IntList> pairWithAll(Batch found) {
    IntList everything = IntArrayList.wrap(Columns.sequence(found.size()));
    return _ -> everything;
  }

  private boolean pair(Execution execution, Batch batch, Batch found, Pairing pairing, Sink next) {
    IntFunction<IntList> partners = pairing.among(found);
    IntArrayList left = new IntArrayList();
    IntArrayList right = new IntArrayList();
    for (int row = 0; row < batch.size(); row++) {
      right.addAll(partners.apply(row));
      while (left.size() < right.size()) {
        left.add(row);
      }
      if (left.size() >= Batch.ROWS || (row == batch.size() - 1 && !left.isEmpty())) {
        execution.checkpoint();
        Batch joined = batch.select(left);
        joined.setAll(outputs, found.select(right));
        if (!next.accept(joined)) {
          return false;
        }
        left = new IntArrayList();
        right = new IntArrayList();
      }
    }
    return true;
  }

  @Override
  public Description describe() {
    Optional<String> index =
        Optional.ofNullable(search)
            .filter(terms -> terms.index().ready())
            .map(terms -> terms.index().name())
            .or(() -> leadingProperties().map(indexes::get).filter(Objects::nonNull).findFirst());
    return new Description(
        scanned.operator(index.isPresent()),
        scanned
            + (join == null ? "" : " joining on " + join)
            + (countOnly ? " counting" : "")
            + (edges == null ? "" : " edges")
            + (firstRows == null ? "" : " limited")
            + index.map(name -> " using " + name).orElse(""));
  }

  /** The properties whose indexes could serve the scan, the most useful first. */
  private Stream<String> leadingProperties() {
    Stream<@Nullable PropertyName> tested =
        Stream.concat(Stream.ofNullable(join), scanned.filters().stream())
            .filter(filter -> PushedFilter.suitsIndex(filter.comparison()))
            .sorted(
                Comparator.comparing(filter ->
                    filter.comparison() != Comparison.EQUAL
                        && filter.comparison() != Comparison.IN))
            .map(PushedFilter::property);
    PropertyName ordered = firstRows == null ? null : properties.nameIn(firstRows.orderSlot());
    return Stream.concat(tested, Stream.ofNullable(ordered))
        .filter(Objects::nonNull)
        .map(PropertyName::name);
  }
}
