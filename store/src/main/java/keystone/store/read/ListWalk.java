package keystone.store.read;

import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import keystone.model.io.ByteReader;
import keystone.store.column.Chunk;
import keystone.store.filter.RowFilter;
import keystone.store.memory.Entry;
import keystone.store.memory.MemoryTable;
import keystone.store.memory.Visibility;
import keystone.store.page.Pages;
import keystone.store.partition.PartitionView;
import keystone.store.segment.GroupDirectory;
import keystone.store.segment.ListTag;
import keystone.store.segment.LongList;
import keystone.store.segment.LongTombstones;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;

/**
 * Walks one list through its layers, newest first, and gives a sink the edges that are alive and
 * pass the filter. A layer's tombstones hide rows of older layers only, so a replaced edge is a
 * tombstone and a row in the same layer.
 */
final class ListWalk {
  /** Opening a chunk of a long list costs about as much as testing this many rows. */
  private static final int COST_OF_A_PAGE = 128;

  private final ReadContext context;
  private final EdgeFilter filter;
  private final VertexLayers layers;
  private final VertexKey vertex;
  private final boolean backwards;
  private final Tombstones tombstones = new Tombstones();
  private final Entry entry = new Entry();
  private final Chunk chunk = new Chunk();

  /**
   * Creates a walk over whichever vertex the key and the layers are at.
   *
   * @param backwards visits a long list's chunks from the highest to the lowest
   */
  ListWalk(
      ReadContext context,
      EdgeFilter filter,
      VertexLayers layers,
      VertexKey vertex,
      boolean backwards) {
    this.context = context;
    this.filter = filter;
    this.layers = layers;
    this.vertex = vertex;
    this.backwards = backwards;
  }

  void walk(PartitionView view, int tag, EdgeSink sink) {
    walkMemory(view, tag, sink);
    int count = layers.count();
    for (int index = 0; index < count && !sink.isSatisfied(); index++) {
      VertexLayers.Found layer = layers.get(index);
      VertexRecord record = layer.record;
      if (record.isAt(tag) || record.seek(tag)) {
        if (record.isLong()) {
          walkLong(record.longList(), pagesOf(layer), sink);
        } else if (record.isFramed()) {
          for (ByteReader in = record.payload(); in.remaining() > 0 && !sink.isSatisfied(); ) {
            visit(chunk.wrapFramed(in), sink);
          }
        } else {
          visit(record.firstChunk(chunk), sink);
        }
      }
      if (layer.mayHaveTombstones && index < count - 1 && record.seek(ListTag.tombstonesOf(tag))) {
        addTombstones(layer);
      }
    }
  }

  /** Walks only the changes in memory, and returns how many stored rows they hide. */
  int walkMemory(PartitionView view, int tag, EdgeSink sink) {
    tombstones.clear();
    filter.moveToList(tag);
    int chain = MemoryTable.edgeChain(vertex.hash(), ListTag.direction(tag));
    if (context.ownChanges != null) {
      walkChain(context.ownChanges, chain, tag, sink);
    }
    walkChain(view.memory(), chain, tag, sink);
    return tombstones.unconsumed();
  }

  /** Writes to one edge exclude each other, so its entries are in the order of their versions. */
  private void walkChain(MemoryTable table, int chain, int tag, EdgeSink sink) {
    int walked = 0;
    for (table.newest(chain, entry); entry.exists() && !sink.isSatisfied(); entry.moveBack()) {
      walked++;
      if (entry.tag() != tag
          || !entry.isEdge()
          || !entry.isOf(vertex)
          || context.visibility.of(entry) == Visibility.HIDDEN) {
        continue;
      }
      if (entry.kind() == Entry.DELETE_EDGE) {
        tombstones.add(entry.deletedEdgeId());
        continue;
      }
      if (!tombstones.consume(entry.edge(context.shapes, chunk))
          && filter.select(chunk, context.selection) > 0) {
        sink.accept(chunk, 1);
      }
      if (entry.kind() == Entry.REPLACE_EDGE) {
        tombstones.add(chunk.bits(Chunk.ID_COLUMN, 0));
      }
    }
    table.noteWalk(walked);
  }

  private void visit(Chunk rows, EdgeSink sink) {
    context.examinedRows += rows.rows();
    int passing = filter.select(rows, context.selection);
    int count = tombstones.narrow(rows, context.selection, passing);
    context.hiddenRows += passing - count;
    if (count > 0) {
      sink.accept(rows, count);
    }
  }

  private void addTombstones(VertexLayers.Found layer) {
    VertexRecord record = layer.record;
    if (record.isLong()) {
      tombstones.add(new LongTombstones(record.longList(), pagesOf(layer)));
    } else {
      record.forEachChunk(chunk, tombstones::addAll);
    }
  }

  private void walkLong(LongList list, Pages pages, EdgeSink sink) {
    long[] farHashes = filter.farHashes();
    List<LongList.Group> groups = backwards ? list.groups().reversed() : list.groups();
    for (LongList.Group group : groups) {
      if (sink.isSatisfied()) {
        return;
      }
      if (sink.onlyCounts() && countWithoutWalk(group, pages, sink)) {
        continue;
      }
      GroupDirectory directory = filter.excludes(group) ? null : GroupDirectory.open(group, pages);
      if (directory != null) {
        BitSet chunks = new BitSet();
        if (farHashes == null) {
          chunks.set(0, directory.chunkCount());
        } else {
          for (long hash : farHashes) {
            directory.markChunksOf(hash, chunks);
          }
        }
        walkGroup(directory, group.orderToken(), chunks, sink);
      }
    }
  }

  /** Takes a group's size, less its expired rows, unless any other row may fail or be hidden. */
  private boolean countWithoutWalk(LongList.Group group, Pages pages, EdgeSink sink) {
    if (!filter.includesUnexpired(group)
        || filter.excludes(group)
        || tombstones.mayHide(group.minId(), group.maxId())) {
      return false;
    }
    if (filter.includes(group)) {
      sink.acceptCount(group.rows());
      return true;
    }
    OptionalLong firstLive = filter.firstLiveInOrder(group);
    if (firstLive.isPresent()) {
      sink.acceptCount(group.rows() - countExpired(group, pages, firstLive.getAsLong()));
    }
    return firstLive.isPresent();
  }

  /** They lie in the group's first chunks. */
  private int countExpired(LongList.Group group, Pages pages, long firstLive) {
    GroupDirectory directory = GroupDirectory.open(group, pages);
    int expired = 0;
    for (int position = 0;
        directory != null
            && position < directory.chunkCount()
            && directory.min(position) < firstLive;
        position++) {
      ByteReader page = directory.chunk(position);
      context.examinedRows += COST_OF_A_PAGE;
      if (page != null) {
        context.examinedRows += chunk.wrapFramed(page).rows();
        expired += chunk.rows() - filter.select(chunk, context.selection);
      }
    }
    return expired;
  }

  private void walkGroup(GroupDirectory directory, int orderToken, BitSet chunks, EdgeSink sink) {
    RowFilter conditions = filter.conditions();
    long high = conditions.high(orderToken);
    int position =
        backwards
            ? chunks.previousSetBit(
                high == Long.MAX_VALUE
                    ? directory.chunkCount()
                    : directory.firstChunkReaching(high + 1))
            : chunks.nextSetBit(directory.firstChunkReaching(conditions.low(orderToken)));
    while (position >= 0 && !sink.isSatisfied()) {
      // A sink may tighten the conditions as it goes, so they are asked again for each chunk.
      boolean below = directory.max(position) < conditions.low(orderToken);
      boolean above = directory.min(position) > conditions.high(orderToken);
      if (backwards ? below : above) {
        return;
      }
      ByteReader page = below || above ? null : directory.chunk(position);
      context.examinedRows += COST_OF_A_PAGE;
      if (page != null && !conditions.excludes(chunk.wrapFramed(page).shape())) {
        visit(chunk, sink);
      }
      position = backwards ? chunks.previousSetBit(position - 1) : chunks.nextSetBit(position + 1);
    }
  }

  private Pages pagesOf(VertexLayers.Found layer) {
    return context.fetches.pages(layers.segmentOf(layer), true);
  }
}
