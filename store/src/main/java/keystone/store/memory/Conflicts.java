package keystone.store.memory;

import static java.util.Objects.requireNonNull;

import keystone.model.Direction;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.change.ReadSetEntry;
import keystone.store.column.Chunk;
import keystone.store.column.Shapes;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/**
 * The protocol's conflict table, checked from memory alone by the table's writer.
 *
 * <p>An entry is <em>concurrent</em> with a transaction if it is pending, or committed after the
 * transaction's snapshot. Every such entry is still in the table, or else among the {@link
 * FlushedChanges}, because any older transaction is refused before it gets here.
 */
public final class Conflicts {
  private final VertexKey vertex = new VertexKey();
  private final Entry entry = new Entry();
  private final Chunk edge = new Chunk();
  private final Shapes shapes;
  private @Nullable TransactionId own;
  private FlushedChanges flushed = new FlushedChanges();

  public Conflicts(Shapes shapes) {
    this.shapes = shapes;
  }

  /** Why a change cannot be prepared, or null if it can. Its own transaction is not in its way. */
  public @Nullable String check(
      MemoryTable table,
      FlushedChanges gone,
      @Nullable TransactionId transaction,
      long snapshot,
      Change change) {
    flushed = gone;
    own = transaction;
    vertex.set(change.vertex());
    boolean conflicts =
        switch (change) {
          case Change.AddEdge _ -> isDeleted(table, snapshot);
          case Change.EdgeChange edge ->
              isDeleted(table, snapshot) || isHeld(table, snapshot, Holds.ofEdge(edge));
          case Change.PatchVertex patch when patch.shared() ->
              isDeleted(table, snapshot) || hasPendingExclusiveWrite(table);
          case Change.PatchVertex _, Change.PutVertex _ ->
              isWritten(table, snapshot, MemoryTable.rowChain(vertex.hash()));
          case Change.DeleteVertex _ ->
              isWritten(table, snapshot, MemoryTable.rowChain(vertex.hash()))
                  || isWritten(table, snapshot, MemoryTable.edgeChain(vertex.hash(), Direction.OUT))
                  || isWritten(table, snapshot, MemoryTable.edgeChain(vertex.hash(), Direction.IN));
          case Change.HoldPair pair ->
              isDeleted(table, snapshot)
                  || isHeld(table, snapshot, Holds.ofPair(pair, false))
                  || (!pair.shared() && isHeld(table, snapshot, Holds.ofPair(pair, true), true));
          case Change.HoldName name -> isHeld(table, snapshot, Holds.ofName(name));
          case Change.AttachSegment _, Change.Capture _ -> false;
        };
    return conflicts
        ? "another transaction changed " + subject(change) + " at the same time"
        : null;
  }

  /** Whether a concurrent entry touches what a read-set entry is about. */
  public boolean disturbs(MemoryTable table, long snapshot, ReadSetEntry entry) {
    own = null;
    vertex.set(entry.vertex());
    return switch (entry.kind()) {
      case EXISTS, ABSENT, SAME_EXISTENCE -> isRowChanged(table, snapshot, 0);
      case SAME_ROW -> isRowChanged(table, snapshot, -1);
      case SAME_EDGES ->
          isPairChanged(table, snapshot, Direction.OUT, requireNonNull(entry.far()))
              || isPairChanged(table, snapshot, Direction.IN, entry.far());
    };
  }

  private boolean isRowChanged(MemoryTable table, long snapshot, int tokenMask) {
    if (!table.mayChangeRows(vertex.label(), tokenMask)) {
      return false;
    }
    table.newest(MemoryTable.rowChain(vertex.hash()), entry);
    for (; mayMeetConcurrent(snapshot); entry.moveBack()) {
      if (isConcurrent(snapshot) && entry.touches(tokenMask) && entry.isOf(vertex)) {
        return true;
      }
    }
    return false;
  }

  /** A deleted edge's entry does not name its far end, so it counts for every pair. */
  private boolean isPairChanged(
      MemoryTable table, long snapshot, Direction direction, VertexId far) {
    table.newest(MemoryTable.edgeChain(vertex.hash(), direction), entry);
    for (; entry.exists(); entry.moveBack()) {
      if (isConcurrent(snapshot)
          && entry.isEdge()
          && entry.isOf(vertex)
          && (entry.kind() == Entry.DELETE_EDGE || endsAt(entry.edge(shapes, edge), far))) {
        return true;
      }
    }
    return false;
  }

  private static boolean endsAt(Chunk edge, VertexId far) {
    String text = edge.farText(0);
    return edge.farLabel(0) == far.label()
        && (text == null ? edge.farInteger(0) == far.key() : text.equals(far.text()));
  }

  private boolean isDeleted(MemoryTable table, long snapshot) {
    if (flushed.hasDelete(vertex.hash(), snapshot)) {
      return true;
    }
    if (!table.hasVertexDeletes()) {
      return false;
    }
    table.newest(MemoryTable.rowChain(vertex.hash()), entry);
    for (; mayMeetConcurrent(snapshot); entry.moveBack()) {
      if (entry.kind() == Entry.DELETE && isConcurrent(snapshot) && entry.isOf(vertex)) {
        return true;
      }
    }
    return false;
  }

  /** No write of a row is let in behind a pending exclusive one, so none lies behind a commit. */
  private boolean hasPendingExclusiveWrite(MemoryTable table) {
    table.newest(MemoryTable.rowChain(vertex.hash()), entry);
    for (; entry.exists() && !isCommittedRow(); entry.moveBack()) {
      if (isPendingForAnother()
          && entry.isRow()
          && entry.kind() != Entry.SHARED_PATCH
          && entry.isOf(vertex)) {
        return true;
      }
    }
    return false;
  }

  private boolean isWritten(MemoryTable table, long snapshot, int chain) {
    for (table.newest(chain, entry); mayMeetConcurrent(snapshot); entry.moveBack()) {
      if (isConcurrent(snapshot) && entry.kind() != Entry.HOLD && entry.isOf(vertex)) {
        return true;
      }
    }
    return flushed.has(chain, snapshot);
  }

  private boolean isHeld(MemoryTable table, long snapshot, long digest) {
    return isHeld(table, snapshot, digest, false);
  }

  private boolean isHeld(MemoryTable table, long snapshot, long digest, boolean shared) {
    for (table.newest(MemoryTable.holdChain(digest), entry); entry.exists(); entry.moveBack()) {
      if (entry.kind() == Entry.HOLD && entry.key() == digest) {
        if (isConcurrent(snapshot)) {
          return true;
        }
        // Exclusive holds commit in turn, so the earlier ones are older still.
        if (!shared && entry.state() == Entry.COMMITTED) {
          break;
        }
      }
    }
    return flushed.has(MemoryTable.holdChain(digest), snapshot);
  }

  /**
   * Whether the entry in hand, or any before it on its chain, may be the vertex's and concurrent.
   */
  private boolean mayMeetConcurrent(long snapshot) {
    return entry.exists()
        && !(entry.isExclusiveRow() && isCommittedRow() && entry.version() <= snapshot);
  }

  private boolean isCommittedRow() {
    return entry.isRow() && entry.state() == Entry.COMMITTED && entry.isOf(vertex);
  }

  private boolean isConcurrent(long snapshot) {
    return isPendingForAnother()
        || (entry.state() == Entry.COMMITTED && entry.version() > snapshot);
  }

  private boolean isPendingForAnother() {
    return entry.state() == Entry.PENDING && (own == null || !own.equals(entry.transaction()));
  }

  private static String subject(Change change) {
    return switch (change) {
      case Change.AddEdge _ -> "an end of a new relationship";
      case Change.EdgeChange _, Change.HoldPair _ -> "the same relationship or one of its ends";
      default -> "the same node";
    };
  }
}
