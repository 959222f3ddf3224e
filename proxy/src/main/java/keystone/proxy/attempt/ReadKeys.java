package keystone.proxy.attempt;

import static keystone.model.read.ReadSpec.ANY_LABEL;
import static keystone.proxy.commit.ConflictKeys.ADDED_WITH;
import static keystone.proxy.commit.ConflictKeys.CREATED_WITH;
import static keystone.proxy.commit.ConflictKeys.CREATION;
import static keystone.proxy.commit.ConflictKeys.DELETION;
import static keystone.proxy.commit.ConflictKeys.EDGES;
import static keystone.proxy.commit.ConflictKeys.EXISTENCE;
import static keystone.proxy.commit.ConflictKeys.INCOMING;
import static keystone.proxy.commit.ConflictKeys.LABEL;
import static keystone.proxy.commit.ConflictKeys.OUTGOING;
import static keystone.proxy.commit.ConflictKeys.PAIR;
import static keystone.proxy.commit.ConflictKeys.REVISION;
import static keystone.proxy.commit.ConflictKeys.ROW;
import static keystone.proxy.commit.ConflictKeys.SET;
import static keystone.proxy.commit.ConflictKeys.SET_TO;
import static keystone.proxy.commit.ConflictKeys.TYPE;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import keystone.model.catalog.Catalog;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.EqualValues;
import keystone.model.read.Filter;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.ValueHash;
import keystone.proxy.commit.ConflictKeys;
import keystone.proxy.commit.KeySet;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Turns a serializable attempt's reads into {@link ConflictKeys}: one at least of every write that
 * could change an answer (W51). The keys come of what was asked, so hidden writes can meet them
 * (W54).
 */
final class ReadKeys {
  final KeySet keys = new KeySet();
  private final LongConsumer memory;
  private final boolean namesLabels;
  private long chargedBytes;

  /**
   * Charges the memory for its keys, each time that a read begins.
   *
   * @param namesLabels whether every writer's keys of properties name their labels and types
   */
  ReadKeys(LongConsumer memory, boolean namesLabels) {
    this.memory = memory;
    this.namesLabels = namesLabels;
  }

  /** Notes a read, and then opens it. */
  Read note(ReadSpec spec, ReadInput input, Catalog catalog, Supplier<Read> open) {
    memory.accept(keys.sizeBytes() - chargedBytes);
    chargedBytes = keys.sizeBytes();
    switch (spec) {
      case ReadSpec.Fetch fetch ->
          noteRows(fetch.testsOnlyExistence() ? EXISTENCE : ROW, input.vertices());
      case ReadSpec.Expand hop -> noteLists(hop, input);
      case ReadSpec.EdgeScan scan -> noteEdges(scan, catalog);
      case ReadSpec.Scan scan -> {
        return noteVertices(scan, catalog, open.get());
      }
    }
    return open.get();
  }

  private void noteRows(ConflictKeys aspect, VertexColumn vertices) {
    vertices.forEachLabel(label -> keys.addWide(LABEL.of(label)));
    for (int row = 0; row < vertices.size(); row++) {
      keys.add(aspect.of(vertices.hash(row)));
    }
  }

  private void noteLists(ReadSpec.Expand hop, ReadInput input) {
    for (int type : hop.types().length == 0 ? new int[] {ANY_LABEL} : hop.types()) {
      keys.addWide(TYPE.of(type));
    }
    VertexColumn partners = input.partners();
    for (int row = 0; row < input.size(); row++) {
      long vertex = input.vertices().hash(row);
      if (partners != null) {
        keys.add(PAIR.of(vertex + partners.hash(row)));
      } else if (hop.types().length == 0) {
        keys.add(EDGES.of(vertex));
      } else {
        noteTypes(hop, vertex);
      }
    }
  }

  private void noteTypes(ReadSpec.Expand hop, long vertex) {
    for (int type : hop.types()) {
      if (hop.outgoing()) {
        keys.add(OUTGOING.of(vertex, type));
      }
      if (hop.incoming()) {
        keys.add(INCOMING.of(vertex, type));
      }
    }
  }

  private void noteEdges(ReadSpec.EdgeScan scan, Catalog catalog) {
    keys.addWide(TYPE.of(scan.type()));
    Filter sought = narrowest(scan, true, scan.type(), catalog);
    if (sought == null || scan.type() == ANY_LABEL || isSearch(scan)) {
      keys.add(TYPE.of(scan.type()));
    } else {
      noteValues(ADDED_WITH, scan.type(), sought);
      keys.add(REVISION.of(scan.type()));
    }
  }

  /** A vertex may enter the answer, and one that is in it may change or leave. */
  private Read noteVertices(ReadSpec.Scan scan, Catalog catalog, Read read) {
    keys.addWide(LABEL.of(scan.label()));
    Projection columns = scan.projection();
    boolean namesItsRows = columns.vertices() && !columns.countOnly();
    if (isSearch(scan) || (columns.wholeRows() && !namesItsRows)) {
      keys.add(LABEL.of(scan.label()));
      return read;
    }
    noteEntering(scan, narrowest(scan, false, scan.label(), catalog));
    if (namesItsRows) {
      return new WatchedRead(read) {
        @Override
        void taken(@Nullable Rows chunk) {
          if (chunk != null) {
            noteRows(ROW, chunk.vertices());
          }
        }
      };
    }
    keys.add(DELETION.of(scan.label()));
    scan.filters().forEach(filter -> noteOfProperty(scan.label(), SET.of(filter.property())));
    for (int property : columns.properties()) {
      noteOfProperty(scan.label(), SET.of(property));
    }
    return read;
  }

  /** A new vertex must pass all tests, so any one will do. A patch need make only one pass. */
  private void noteEntering(ReadSpec.Scan scan, @Nullable Filter sought) {
    if (sought == null) {
      keys.add(CREATION.of(scan.label()));
    } else {
      noteValues(CREATED_WITH, scan.label(), sought);
    }
    for (Filter filter : scan.filters()) {
      if (listsValues(filter)) {
        noteValues(SET_TO, scan.label(), filter);
      } else {
        noteOfProperty(scan.label(), SET.of(filter.property()));
      }
    }
    if (scan.limit().orderBy() >= 0) {
      noteOfProperty(scan.label(), SET.of(scan.limit().orderBy()));
    }
  }

  private void noteValues(ConflictKeys event, int labelOrType, Filter filter) {
    for (Object value : Objects.requireNonNull(EqualValues.of(List.of(filter)))) {
      if (value != null && ValueHash.canHash(value)) {
        noteOfProperty(labelOrType, event.ofValue(filter.property(), value));
      }
    }
  }

  private void noteOfProperty(int labelOrType, long key) {
    keys.add(ConflictKeys.within(namesLabels ? labelOrType : ANY_LABEL, key));
  }

  /** The test of equality that fewest new rows are likely to pass, if there is any. */
  private static @Nullable Filter narrowest(
      ReadSpec scan, boolean onEdges, int labelOrType, Catalog catalog) {
    return scan.filters().stream()
        .filter(ReadKeys::listsValues)
        .min(
            Comparator.comparing((Filter filter) -> filter.operand() instanceof Boolean)
                .thenComparing(filter -> !isIndexed(filter, onEdges, labelOrType, catalog)))
        .orElse(null);
  }

  private static boolean isIndexed(
      Filter filter, boolean onEdges, int labelOrType, Catalog catalog) {
    return catalog.indexes().stream()
        .anyMatch(index ->
            index.onEdges() == onEdges
                && index.labelOrType() == labelOrType
                && index.properties().getFirst() == filter.property());
  }

  /** A key or an edge's id is not among a row's properties. */
  private static boolean listsValues(Filter filter) {
    return filter.property() >= 0
        && (filter.comparison() == Comparison.EQUAL || filter.comparison() == Comparison.IN);
  }

  /** Such a test proposes candidates, by more than one property's value. */
  private static boolean isSearch(ReadSpec scan) {
    return scan.filters().stream()
        .anyMatch(filter ->
            filter.comparison() == Comparison.MAY_MATCH
                || filter.comparison() == Comparison.MAY_DIFFER);
  }
}
