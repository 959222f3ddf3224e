package keystone.directory.leader;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.Session;
import keystone.wire.directory.PartitionRequest;

/**
 * Retires an expired session once every partition's primary has confirmed that nothing of it is
 * pending.
 */
final class ExpiredSessions {
  private final DirectoryState state;
  private final Rounds rounds;
  private final Map<Long, BitSet> confirmed = new TreeMap<>();

  ExpiredSessions(DirectoryState state, Rounds rounds) {
    this.state = state;
    this.rounds = rounds;
  }

  /** Takes a confirmation that names the current epoch. It stays true whatever happens later. */
  void confirm(PartitionRequest.ConfirmClean confirmation) {
    Session session = state.sessions().get(confirmation.session());
    if (session != null && session.phase() == Session.Phase.EXPIRED) {
      confirmed
          .computeIfAbsent(confirmation.session(), _ -> new BitSet())
          .set(confirmation.partition());
    }
  }

  void check() {
    confirmed.keySet().retainAll(state.image().expiredSessions());
    confirmed.forEach((session, partitions) -> {
      if (partitions.cardinality() == state.partitions()) {
        rounds.propose(new Command.RetireSession(session));
      }
    });
  }
}
