package keystone.store.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.Span;
import keystone.store.page.Pages;
import keystone.store.partition.Layer;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.partition.Tallies;
import keystone.store.partition.Tallies.Tally;
import keystone.store.scan.Source;
import keystone.store.segment.KeyList;
import keystone.store.segment.KeyRange;
import keystone.store.segment.ListCounts;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.tier.Fetches;
import org.jspecify.annotations.Nullable;

/**
 * Counts a partition's vertices or edges without reading them, as the sum of what each layer adds
 * to those below it.
 *
 * <p>An edge's tombstone hides exactly one row, so a footer's counts say what its segment adds. A
 * vertex's row may also replace an older one, so the keys of a segment above others are looked up
 * in those. Such work is done once, a step at a time, and kept in the view's {@link Tallies}.
 * Nothing is given until all are complete, so any replica can take over at any step.
 */
final class CountReader implements TargetReader {
  /**
   * A reply's rows are counted in an int. It ends at this many, and no partition gives more at
   * once.
   */
  static final int MOST_ROWS = 1 << 30;

  private static final int KEY_PAGES_PER_STEP = 32;
  private static final Position NOTHING_GIVEN = Position.atHash(0, 0);

  private final ReadContext context;
  private final Fetches fetches;
  private final Counted counted;
  private final TargetReader scan;
  private final RowResolver resolver;
  private final UnflushedCount unflushed;
  private final VertexKey vertex = new VertexKey();
  private boolean scanned;
  private boolean advanced;

  /** Takes the reader that counts row by row, for partitions that cannot be tallied. */
  CountReader(ReadContext context, Counted counted, TargetReader scan) {
    this.context = context;
    this.counted = counted;
    this.scan = scan;
    fetches = context.fetches;
    resolver = new RowResolver(context.visibility, fetches, null, 0);
    unflushed = new UnflushedCount(context, counted, resolver);
  }

  @Override
  public @Nullable Position ahead() {
    return scanned ? scan.ahead() : null;
  }

  @Override
  public @Nullable Position step(
      Partition partition, PartitionView view, int target, @Nullable Position from) {
    int wantedBefore = fetches.wantedCount();
    scanned = (from != null && !from.equals(NOTHING_GIVEN)) || !canTally(view);
    if (scanned) {
      return scan.step(partition, view, target, from);
    }
    if (fetches.wantedCount() > wantedBefore) {
      return null;
    }
    advanced = false;
    boolean complete = true;
    long count = 0;
    for (int position = 0; position < view.layers().size(); position++) {
      Tally tally = ofLayer(view, position);
      complete &= tally.isComplete();
      count += tally.count();
      if (!complete && context.isOutOfBytes()) {
        break;
      }
    }
    count += complete ? unflushed.in(partition, view) : 0;
    if ((advanced && wantedBefore == 0 && context.withdrawsMiss()) || !complete) {
      return NOTHING_GIVEN;
    }
    scanned = count >= MOST_ROWS;
    if (scanned) {
      return scan.step(partition, view, target, from);
    }
    context.rows.endGroup(0, Math.max(0, counted.type()), Direction.OUT, (int) count);
    return null;
  }

  /**
   * Vertices cannot be if a segment does not list all its keys, or if an import that is newer than
   * changes in memory may have brought back what they deleted. No tally is kept for an unflushed
   * import, so its footer must be enough.
   */
  private boolean canTally(PartitionView view) {
    boolean possible = true;
    for (int position = 0; position < view.layers().size(); position++) {
      Layer layer = view.layers().get(position);
      SegmentFooter footer = fetches.footer(layer.segment());
      if (footer != null && hasRows(footer)) {
        possible &=
            isUnflushedImport(view, layer)
                ? footer.counts() != null
                    && addsAllItsRows(view, position)
                    && !(counted.isOfVertices() && view.memory().hasVertexDeletes())
                : footer.counts() != null || !counted.isOfVertices();
      }
    }
    return possible;
  }

  private Tally ofLayer(PartitionView view, int position) {
    Layer layer = view.layers().get(position);
    HashRange live = layer.ref().live();
    SegmentFooter footer = fetches.footer(layer.segment());
    if (footer == null) {
      return Tally.NONE;
    }
    if (live == null || !hasRows(footer)) {
      return new Tally(Tally.END, 0, 0);
    }
    ListCounts counts = footer.counts();
    if (counts != null && addsAllItsRows(view, position)) {
      return new Tally(Tally.END, counts.sum(counted::addedByEach), 0);
    }
    Tallies tallies = view.tallies(position);
    Tally known = tallies.of(counted.subject());
    if (known.isComplete()) {
      return known;
    }
    Tally reached =
        counted.isOfVertices()
            ? countKeys(view, position, footer, live, known)
            : countRecords(layer, footer, live, known);
    advanced |= !reached.equals(known);
    tallies.advance(counted.subject(), reached);
    return reached;
  }

  private boolean addsAllItsRows(PartitionView view, int position) {
    Span span = view.layers().get(position).ref().span();
    return span.written().equals(span.live())
        && !(counted.isOfVertices() && mayReplaceRows(view, position, span.written()));
  }

  private boolean mayReplaceRows(PartitionView view, int position, HashRange live) {
    Layer layer = view.layers().get(position);
    for (Layer below : view.layers().subList(0, position)) {
      if (isUnflushedImport(view, layer) && below.ref().version() < layer.ref().version()) {
        continue;
      }
      SegmentFooter footer = fetches.footer(below.segment());
      if (below.ref().span().written().and(live) != null && (footer == null || hasRows(footer))) {
        return true;
      }
    }
    return false;
  }

  /**
   * It replaces nothing of an earlier version. But a restore attaches a whole stack of segments in
   * one version, and those may replace each other's rows.
   */
  private static boolean isUnflushedImport(PartitionView view, Layer layer) {
    return layer.ref().version() > view.snapshotVersion();
  }

  private boolean hasRows(SegmentFooter footer) {
    return !counted.isOfVertices() || footer.hasRowsOf(counted.label());
  }

  /** Its positions number the pages of the label's keys. */
  private Tally countKeys(
      PartitionView view, int position, SegmentFooter footer, HashRange live, Tally known) {
    Pages pages = view.layers().get(position).segment().keyPages(footer, fetches);
    int wantedBefore = fetches.wantedCount();
    List<VertexId> keys = new ArrayList<>();
    Tally reached = known;
    long first = 0;
    for (KeyList list : footer.keys().of(counted.label())) {
      for (long page = Math.max(first, known.position()); page < first + list.pageCount(); page++) {
        if (page == known.position() + KEY_PAGES_PER_STEP
            || (fetches.wantedCount() > wantedBefore && context.isOutOfBytes())) {
          return reached;
        }
        keys.clear();
        list.collect((int) (page - first), KeyRange.ALL, pages, keys);
        context.examinedRows += (long) keys.size() * ScanReader.COST_OF_A_RECORD;
        long count = reached.count();
        for (VertexId key : keys) {
          if (live.contains(vertex.set(key).hash())) {
            count +=
                (list.tag() == ListTag.ROW ? 1 : 0)
                    - (resolver.existsBelow(view, position, vertex) ? 1 : 0);
          }
        }
        reached = fetches.wantedCount() > wantedBefore ? reached : new Tally(page + 1, count, 0);
      }
      first += list.pageCount();
    }
    return fetches.wantedCount() > wantedBefore
        ? reached
        : new Tally(Tally.END, reached.count(), 0);
  }

  /**
   * For the edges of a segment that a merge has partly replaced, or that has no counts. Its
   * positions are hashes.
   */
  private Tally countRecords(Layer layer, SegmentFooter footer, HashRange live, Tally known) {
    HashRange left = Objects.requireNonNull(live.startingAt(known.position()));
    Source.Blocks blocks = new Source.Blocks(left, footer, fetches.pages(layer.segment(), false));
    long end = blocks.endOfRange(context.rowBudget);
    HashRange range =
        left.contains(end + 1) && end + 1 != Tally.END && end != left.to()
            ? new HashRange(left.from(), end)
            : left;
    int wantedBefore = fetches.wantedCount();
    long[] count = {known.count()};
    blocks.forEachRecord(
        range,
        record -> {
          context.examinedRows += ScanReader.COST_OF_A_RECORD;
          for (record.rewind(); record.next(); ) {
            count[0] += counted.weightOf(record.label(), record.tag()) * record.rows();
          }
        });
    return fetches.wantedCount() > wantedBefore
        ? known
        : new Tally(range.equals(left) ? Tally.END : end + 1, count[0], 0);
  }
}
