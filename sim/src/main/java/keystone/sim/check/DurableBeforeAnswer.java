package keystone.sim.check;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.SessionTable;
import keystone.model.TransactionId;
import keystone.node.log.LogEntries;
import keystone.node.wal.CorruptLogException;
import keystone.node.wal.WalRecovery;
import keystone.wire.Message;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply;

/**
 * When a primary says "prepared", every in-sync replica would still have the transaction, unless it
 * has been aborted, if it lost power at that instant. A copy of each one's disk is recovered to
 * see.
 */
final class DurableBeforeAnswer {
  private final RunningNodes nodes;
  private final Set<TransactionId> aborted = new HashSet<>();

  DurableBeforeAnswer(RunningNodes nodes) {
    this.nodes = nodes;
  }

  void onSend(Message message, DirectoryState truth) {
    if (message instanceof Outcome outcome && outcome.version() == Outcome.ABORTED) {
      aborted.add(outcome.id());
    }
    if (message instanceof Prepare prepare && prepare.replaces() != null) {
      aborted.add(prepare.replaces());
    }
    if (message instanceof PrepareReply reply
        && !aborted.contains(reply.id())
        && reply.status() == PrepareReply.Status.PREPARED
        && truth.sessions().fate(reply.id()) == SessionTable.OPEN) {
      for (RunningNodes.Member member : nodes.members(truth.image(), reply.partition())) {
        LogEntries.Saved saved = recover(member).copies().get(reply.partition());
        if (saved == null || Holdings.of(saved.log()).partsOf(reply.id()) <= reply.part()) {
          throw new AssertionError(reply + " was sent before " + member + " had it on disk");
        }
      }
    }
  }

  private static LogEntries.Replay recover(RunningNodes.Member member) {
    LogEntries.Replay replay = new LogEntries.Replay();
    try {
      WalRecovery.replay(member.running().disk().copy(), replay);
      return replay;
    } catch (IOException | CorruptLogException e) {
      throw new AssertionError("the log of " + member + " would not recover", e);
    }
  }
}
