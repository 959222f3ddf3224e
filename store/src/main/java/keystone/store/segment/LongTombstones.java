package keystone.store.segment;

import java.util.Arrays;
import keystone.model.io.ByteReader;
import keystone.store.column.Chunk;
import keystone.store.page.Pages;
import org.jspecify.annotations.Nullable;

/**
 * Searches a long list of tombstones, which is sorted by id throughout. It unpacks the chunks that
 * it visits and keeps them, so it should live no longer than one bounded step of a read.
 */
public final class LongTombstones {
  private static final long[] NOT_AT_HAND = {};

  private final LongList list;
  private final Pages pages;
  private final @Nullable OpenGroup[] groups;

  private record OpenGroup(@Nullable GroupDirectory directory, long[] @Nullable [] chunks) {}

  public LongTombstones(LongList list, Pages pages) {
    this.list = list;
    this.pages = pages;
    groups = new OpenGroup[list.groups().size()];
  }

  /** Whether any of its groups overlaps a range of ids. It reads no page. */
  public boolean mayHave(long minId, long maxId) {
    int position = list.firstGroupReaching(minId);
    return position < groups.length && list.groups().get(position).minId() <= maxId;
  }

  /** Whether the id is listed. False, too, if a page that would tell is not at hand. */
  public boolean contains(long id) {
    int position = list.firstGroupReaching(id);
    if (position == groups.length || id < list.groups().get(position).minId()) {
      return false;
    }
    OpenGroup group = groups[position];
    if (group == null) {
      GroupDirectory opened = GroupDirectory.open(list.groups().get(position), pages);
      group = new OpenGroup(opened, new long[GroupDirectory.MAX_CHUNKS][]);
      groups[position] = group;
    }
    GroupDirectory directory = group.directory;
    if (directory == null) {
      return false;
    }
    int chunk = directory.firstChunkReaching(id);
    long[] ids = group.chunks[chunk];
    if (ids == null) {
      ids = unpack(directory.chunk(chunk));
      group.chunks[chunk] = ids;
    }
    return Arrays.binarySearch(ids, id) >= 0;
  }

  private static long[] unpack(@Nullable ByteReader page) {
    if (page == null) {
      return NOT_AT_HAND;
    }
    Chunk chunk = new Chunk().wrapFramed(page);
    long[] ids = new long[chunk.rows()];
    Arrays.setAll(ids, row -> chunk.bits(0, row));
    return ids;
  }
}
