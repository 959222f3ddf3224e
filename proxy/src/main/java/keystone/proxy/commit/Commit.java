package keystone.proxy.commit;

import java.util.List;
import keystone.directory.client.CommitOutcome;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.Outliers;
import keystone.wire.storage.Prepare;
import org.jspecify.annotations.Nullable;

/** One attempt to commit, from its prepares until every participant knows the outcome. */
public final class Commit {
  enum Phase {
    PREPARING,
    /** Its id has gone to the directory, whose log alone now decides. */
    DECIDING,
    COMMITTED,
    ABORTED
  }

  final TransactionId id;
  final long fenceVersion;
  final List<Outliers> outliers;
  final Lifeline lifeline;
  final Participant[] participants;
  Phase phase = Phase.PREPARING;
  int unanswered;
  boolean metFullNode;
  long decidedAtNanos;
  @Nullable KeystoneException refusal;
  @Nullable CommitOutcome outcome;

  /** The prepares must be in the order of their partitions. */
  Commit(
      TransactionId id,
      long fenceVersion,
      List<Outliers> outliers,
      List<Prepare> prepares,
      Lifeline lifeline) {
    this.id = id;
    this.fenceVersion = fenceVersion;
    this.outliers = outliers;
    this.lifeline = lifeline;
    this.participants = new Participant[prepares.size()];
    for (int i = 0; i < participants.length; i++) {
      participants[i] = new Participant(prepares.get(i).partition(), prepares.get(i));
    }
    this.unanswered = participants.length;
  }

  boolean isDecided() {
    return phase == Phase.COMMITTED || phase == Phase.ABORTED;
  }

  /** The partition's participant, unless it has answered this phase's message already. */
  @Nullable Participant awaited(int partition) {
    int low = 0;
    int high = participants.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (participants[middle].partition < partition) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    Participant found = participants[low];
    return found.partition == partition && !found.answered ? found : null;
  }

  /** Returns whether that was the last. */
  boolean noteAnswer(Participant participant) {
    participant.answered = true;
    return --unanswered == 0;
  }
}
