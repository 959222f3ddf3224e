package keystone.sim.check;

import java.util.stream.Stream;
import keystone.directory.state.DirectoryState;
import keystone.runtime.ActiveLevel;
import keystone.wire.directory.NodeInfo;

/**
 * No process writes a format level before the directory has logged it, so any may still go back;
 * and every node and live session supports the level that it has logged.
 */
final class SoundLevels {
  private SoundLevels() {}

  static void check(DirectoryState truth, Stream<ActiveLevel> running) {
    int active = truth.image().level();
    running.forEach(own -> {
      if (own.number() > Math.max(active, own.supported().oldest())) {
        throw new AssertionError("a process writes level " + own.number() + " at level " + active);
      }
    });
    for (NodeInfo node : truth.image().nodes()) {
      if (node.alive() && !node.levels().contains(active)) {
        throw new AssertionError(node + " is alive at level " + active);
      }
    }
    for (var session : truth.sessions().current()) {
      if (session.isLive() && !session.levels().contains(active)) {
        throw new AssertionError("the old session " + session.id() + " lives at level " + active);
      }
    }
  }
}
