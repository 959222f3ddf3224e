package keystone.directory.leader;

import java.util.HashMap;
import java.util.Map;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.wire.directory.KnownProxy;

/**
 * Writes a silent proxy off once it can no longer come back with its transactions (W18). A new
 * leader starts the count again.
 */
final class SilentProxies {
  private final DirectoryState state;
  private final Rounds rounds;
  private Map<Long, Long> seenAtNanos = Map.of();

  SilentProxies(DirectoryState state, Rounds rounds) {
    this.state = state;
    this.rounds = rounds;
  }

  void check(long nowNanos) {
    Map<Long, Long> stillSilent = new HashMap<>();
    for (KnownProxy proxy : state.image().knownProxies()) {
      if (proxy.standing() == KnownProxy.Standing.SILENT) {
        long sinceNanos = seenAtNanos.getOrDefault(proxy.session(), nowNanos);
        stillSilent.put(proxy.session(), sinceNanos);
        if (nowNanos - sinceNanos >= KnownProxy.RETURN_NANOS) {
          rounds.propose(new Command.WriteOffSession(proxy.session()));
        }
      }
    }
    seenAtNanos = stillSilent;
  }
}
