package keystone.query.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.catalog.UniqueEntries;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Answers a scan for edges with given values from a unique constraint's entries (U3). Those only
 * name the vertices to expand, so the read tests each edge, and hides it, as the scan would.
 */
public final class EdgesByEntry implements Read {
  private static final int MOST_ENTRIES = 100_000;

  private final Read edges;
  private final VertexColumn starts;
  private final boolean givesStarts;

  private EdgesByEntry(Read edges, VertexColumn starts, boolean givesStarts) {
    this.edges = edges;
    this.starts = starts;
    this.givesStarts = givesStarts;
  }

  /** A constraint whose entries find a type's edges, and whose properties pass a test, or null. */
  public static @Nullable Unique constraintOn(int type, IntPredicate listed, Catalog catalog) {
    return UniqueCover.ofType(type, catalog).stream()
        .map(UniqueCover::unique)
        .filter(
            unique -> unique.findsElements() && unique.properties().stream().allMatch(listed::test))
        .findFirst()
        .orElse(null);
  }

  /** Starts any scan, by entries if some serve it. */
  public static Read open(Execution execution, ReadSpec spec) {
    if (spec instanceof ReadSpec.EdgeScan scan) {
      Unique unique =
          constraintOn(
              scan.type(), property -> valuesOf(property, scan) != null, execution.catalog());
      List<VertexId> entries = unique == null ? null : entriesFor(unique, scan);
      VertexColumn starts = entries == null ? null : startsOf(entries, scan, execution);
      // An expand keeps no order among its vertices.
      if (starts != null && (starts.size() <= 1 || !scan.limit().stable())) {
        execution.graph().noteScan(scan);
        ReadSpec expand =
            new ReadSpec.Expand(
                true,
                false,
                new int[] {scan.type()},
                ReadSpec.ANY_LABEL,
                scan.filters(),
                null,
                null,
                scan.limit(),
                scan.projection());
        return starts.size() == 0
            ? Read.of(null)
            : new EdgesByEntry(execution.open(expand, ReadInput.of(starts)), starts, scan.starts());
      }
    }
    return execution.open(spec, ReadInput.NONE);
  }

  /** The only values of a property that pass, or null. */
  private static @Nullable List<?> valuesOf(int property, ReadSpec scan) {
    for (Filter filter : scan.filters()) {
      if (filter.property() == property && filter.comparison() == Comparison.EQUAL) {
        return Collections.singletonList(filter.operand());
      }
      if (filter.property() == property && filter.comparison() == Comparison.IN) {
        return filter.operand() instanceof List<?> values ? values : List.of();
      }
    }
    return null;
  }

  /** Null if they are too many. */
  private static @Nullable List<VertexId> entriesFor(Unique unique, ReadSpec scan) {
    List<List<@Nullable Object>> combinations = List.of(List.of());
    for (int property : unique.properties()) {
      List<?> values = requireNonNull(valuesOf(property, scan));
      if ((long) values.size() * combinations.size() > MOST_ENTRIES) {
        return null;
      }
      List<List<@Nullable Object>> longer = new ArrayList<>();
      for (List<@Nullable Object> start : combinations) {
        for (Object value : values) {
          longer.add(new ArrayList<>(start));
          longer.getLast().add(value);
        }
      }
      combinations = longer;
    }
    List<VertexId> entries = new ArrayList<>();
    combinations.forEach(values -> entries.addAll(UniqueEntries.ofAllEqual(unique, values)));
    return entries;
  }

  private static VertexColumn startsOf(List<VertexId> entries, ReadSpec scan, Execution execution) {
    Set<VertexId> starts = new TreeSet<>();
    EntryTable.Reader stored =
        (spec, input, guess) -> execution.graph().openEntriesFor(scan, spec, input, guess);
    new EntryTable(
            (spec, input, guess) -> execution.openUnfiltered(stored, spec, input, guess),
            execution.graph().writes())
        .ownersOf(entries)
        .values()
        .forEach(owner -> starts.add(owner.vertex()));
    if (execution.hasMutations()) {
      entries.forEach(
          entry -> starts.addAll(execution.mutations().uniqueValues().claimantsOf(entry)));
    }
    return VertexColumn.of(starts.toArray(VertexId[]::new));
  }

  @Override
  public @Nullable Rows next() {
    Rows rows = edges.next();
    if (rows != null) {
      for (int group = 0; givesStarts && group < rows.groupCount(); group++) {
        for (int row = rows.start(group); row < rows.end(group); row++) {
          rows.starts().addFrom(starts, rows.input(group));
        }
      }
      rows.nameInput(0, 0);
    }
    return rows;
  }

  @Override
  public void close() {
    edges.close();
  }
}
