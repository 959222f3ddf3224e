package keystone.proxy.attempt;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.change.RowChanges;
import keystone.model.change.UsedKeys;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.RowLimit;
import keystone.proxy.records.FetchedRows;
import keystone.query.graph.Footprint;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a group's statements run against: those of one snapshot, with the changes of the
 * statements so far (W40). No statement reads anything else, so none waits for storage.
 */
public final class SharedRows {
  private final Set<VertexId> known;

  /** Those of the known vertices that exist. */
  private final Map<VertexId, PropertyMap> rows;

  /** The net change of each row, which holds it exclusively. */
  private final Map<VertexId, Change> sum = new LinkedHashMap<>();

  /** For each row that has been changed, at least its encoded size. */
  private final Map<VertexId, Long> boundBytes = new HashMap<>();

  /** The ends of new edges. */
  private final Set<VertexId> guarded = new HashSet<>();

  /** Fetches the vertices through an attempt, which pays for their memory. */
  public SharedRows(Attempt reader, Set<VertexId> vertices) {
    this.known = vertices;
    this.rows =
        FetchedRows.whole(
            (spec, input, guess) ->
                new WatchedRead(reader.openCommitted(spec, input, guess)) {
                  @Override
                  void taken(@Nullable Rows chunk) {
                    reader.charge(chunk == null ? 0 : Footprint.ofChunk(chunk));
                  }
                },
            vertices);
  }

  /**
   * Whether a statement with this change can be in a group. It may write rows and add edges. What
   * else it could do needs reads that are not of rows.
   */
  public static boolean canTake(Change change) {
    return change instanceof Change.PutVertex
        || change instanceof Change.PatchVertex
        || change instanceof Change.AddEdge
        || change instanceof Change.HoldPair;
  }

  /** The failure of a statement that needs more than a group can give. No client sees it. */
  static KeystoneException doesNotFit() {
    return new KeystoneException(ErrorCode.CONFLICT, "The statement must run alone");
  }

  /**
   * Whether a statement's changes leave each row within the {@link RowLimit}. If so, they must be
   * added. Storage sees only the sum, in which a later statement may have shrunk the row again.
   */
  public boolean tryToMakeRoom(List<Change> changes) {
    Map<VertexId, Long> after = new HashMap<>();
    for (Change change : changes) {
      if (RowChanges.isOne(change)) {
        after.put(change.vertex(), boundAfter(change));
      }
    }
    boolean fits = after.values().stream().allMatch(bytes -> bytes <= RowLimit.BYTES);
    if (fits) {
      boundBytes.putAll(after);
    }
    return fits;
  }

  /** Encodes the whole row only at its first change, and when it may be over the limit. */
  private long boundAfter(Change change) {
    Long before = boundBytes.get(change.vertex());
    if (before != null && change instanceof Change.PatchVertex patch) {
      long bound = before + RowLimit.sizeOf(patch.patch());
      if (bound <= RowLimit.BYTES) {
        return bound;
      }
    }
    PropertyMap row = RowChanges.apply(change, rows.get(change.vertex()));
    return row == null ? 0 : RowLimit.sizeOf(row);
  }

  /** Lays a statement's changes over the rows, for those that follow it. */
  public void add(List<Change> changes) {
    for (Change change : changes) {
      VertexId vertex = change.vertex();
      if (RowChanges.isOne(change)) {
        sum.merge(vertex, change, RowChanges::combine);
        rows.compute(vertex, (_, row) -> RowChanges.apply(change, row));
      } else if (change instanceof Change.AddEdge) {
        guarded.add(vertex);
      }
    }
  }

  /** One change for each row that has been written or held. */
  public Collection<Change> sum() {
    return sum.values();
  }

  /** One statement's reads. */
  public final class Reads implements ReadSource {
    /** For each vertex that it has fetched, whether it asked for more than its existence. */
    private final Map<VertexId, Boolean> fetched = new LinkedHashMap<>();

    @Override
    public Read open(ReadSpec planned, ReadInput input, WriteSet overlay, Guess guess) {
      if (!(planned instanceof ReadSpec.Fetch fetch)) {
        throw doesNotFit();
      }
      Rows answer = new Rows(fetch.projection(), input.size());
      for (int at = 0; at < input.size(); at++) {
        VertexId vertex = input.vertices().get(at);
        if (!known.contains(vertex)) {
          throw doesNotFit();
        }
        fetched.merge(vertex, !fetch.testsOnlyExistence(), Boolean::logicalOr);
        PropertyMap row = rows.get(vertex);
        for (Change own : overlay.visibleTo(fetch, VertexColumn.of(vertex))) {
          row = RowChanges.apply(own, row);
        }
        if (row != null && passes(fetch.filters(), vertex, row)) {
          project(fetch.projection(), vertex, row, answer);
          answer.endGroup(at, 1);
        }
      }
      return Read.of(answer.size() == 0 ? null : answer);
    }

    /**
     * What the group must hold besides the statement's changes (W41). A statement that sees writes
     * of the commit version must not miss a rival's from before it. An idempotency key needs no
     * hold, since only those who use it up conflict over it. It throws if the statement must run
     * alone.
     */
    public WriteSet holdsBeside(List<Change> changes) {
      if (!changes.stream().allMatch(SharedRows::canTake)) {
        throw doesNotFit();
      }
      WriteSet holds = new WriteSet();
      holds.noteLock();
      if (sum.isEmpty()) {
        return holds;
      }
      Map<VertexId, Boolean> open = new LinkedHashMap<>(fetched);
      for (Change change : changes) {
        if (RowChanges.isOne(change)) {
          open.remove(change.vertex());
        } else if (change instanceof Change.AddEdge) {
          open.remove(change.vertex(), false);
        }
      }
      open.forEach((vertex, readsRow) -> {
        if (sum.containsKey(vertex)
            || (!readsRow && guarded.contains(vertex))
            || vertex.label() == UsedKeys.LABEL) {
          return;
        }
        if (!rows.containsKey(vertex)) {
          throw doesNotFit();
        }
        holds.patchVertex(vertex, PropertyMap.EMPTY);
      });
      return holds;
    }
  }

  private static boolean passes(List<Filter> filters, VertexId vertex, PropertyMap row) {
    for (Filter filter : filters) {
      Object value =
          filter.property() == Filter.KEY ? vertex.keyValue() : row.get(filter.property());
      if (!filter.comparison().test(value, filter.operand())) {
        return false;
      }
    }
    return true;
  }

  private static void project(Projection columns, VertexId vertex, PropertyMap row, Rows answer) {
    if (columns.countOnly()) {
      return;
    }
    if (columns.vertices()) {
      answer.vertices().add(vertex);
    }
    for (int i = 0; i < columns.properties().length; i++) {
      answer.property(i).add(row.get(columns.properties()[i]));
    }
    if (columns.wholeRows()) {
      answer.wholeRows().add(row);
    }
  }
}
