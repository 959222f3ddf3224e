package keystone.blob.cache;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Gathers the reads that want the same pages, so that the disk is asked once for them all. When a
 * vertex turns hot, many queries miss the same lists before the first of them has filled the cache.
 * Each read still waits in its own turn, and the first whose turn comes starts the group. For one
 * thread.
 */
final class SharedReads {
  private final Map<Pages, Group> groups = new HashMap<>();

  private record Pages(long fileId, int first, int count) {}

  static final class Group {
    private final Pages pages;
    private final List<PageRead> reads = new ArrayList<>(1);
    private int waiting;
    private boolean started;

    private Group(Pages pages) {
      this.pages = pages;
    }
  }

  /** Returns whether the read must wait for a turn, which it need not if its pages are coming. */
  boolean join(PageRead read) {
    Pages pages = new Pages(read.fileId, read.span.firstPage(), read.span.pages());
    read.group = groups.computeIfAbsent(pages, Group::new);
    read.group.reads.add(read);
    read.group.waiting++;
    return !read.group.started;
  }

  boolean isStarted(PageRead read) {
    return groupOf(read).started;
  }

  void start(PageRead read) {
    groupOf(read).started = true;
  }

  /** Hears that a read has stopped waiting without starting its group. */
  void leave(PageRead read) {
    Group group = groupOf(read);
    if (--group.waiting == 0 && !group.started) {
      groups.remove(group.pages);
    }
  }

  /** Ends the group that a read started, and returns its reads. Some may have been withdrawn. */
  List<PageRead> end(PageRead starter) {
    Group group = groupOf(starter);
    groups.remove(group.pages);
    return group.reads;
  }

  private static Group groupOf(PageRead read) {
    return Objects.requireNonNull(read.group);
  }
}
