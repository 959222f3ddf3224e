package keystone.proxy.cluster;

import java.util.ArrayList;
import java.util.List;
import keystone.model.io.Level;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;

/**
 * One loop's supply of edge ids and generated keys. Blocks come from the directory, the next one
 * while half of the last is left, so that a write seldom waits for one.
 */
public final class IdLeases {
  private static final int BLOCK_SIZE = 1 << 16;
  private static final long NONE = 0;

  private final DirectoryAccess directory;
  private List<Lifeline> waiting = new ArrayList<>();
  private long next;
  private long end;
  private long spareBlock = NONE;
  private boolean leasing;
  private boolean locatesEdges;

  public IdLeases(DirectoryAccess directory) {
    this.directory = directory;
  }

  public long next(Lifeline lifeline) {
    if (!locatesEdges && Level.THIRD.isIn(directory.latestImage().level())) {
      // Edges with the numbers of earlier blocks could be found only by a scan (W31).
      locatesEdges = true;
      next = end;
      spareBlock = NONE;
    }
    while (next == end) {
      if (spareBlock == NONE) {
        lease();
        waiting.add(lifeline);
        List<Lifeline> mine = waiting;
        lifeline.awaitCluster(() -> !leasing || mine.isEmpty(), "the directory to lease ids");
      } else {
        next = spareBlock;
        end = spareBlock + BLOCK_SIZE;
        spareBlock = NONE;
      }
    }
    if (end - next == BLOCK_SIZE / 2) {
      lease();
    }
    return next++;
  }

  private void lease() {
    if (!leasing) {
      leasing = true;
      directory.submit(new SessionCommand.LeaseIds(BLOCK_SIZE), this::leased);
    }
  }

  private void leased(CommandResult result) {
    leasing = false;
    spareBlock = result.value();
    List<Lifeline> woken = List.copyOf(waiting);
    waiting.clear();
    waiting = new ArrayList<>();
    woken.forEach(Lifeline::wake);
  }
}
