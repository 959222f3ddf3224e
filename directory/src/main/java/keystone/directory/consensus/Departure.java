package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member that is told to stop until the others make a quorum without it (P9a). A quorum
 * that is lost comes back only once every member has started, so there is no limit: killing the
 * process is how an operator insists.
 */
public final class Departure implements RollCall.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Departure.class);
  private static final long ASK_NANOS = MILLISECONDS.toNanos(50);

  /** A member that has not answered for this many questions is taken to be down. */
  private static final int QUESTIONS_TO_ABSENCE = 20;

  private static final int QUESTIONS_BETWEEN_WARNINGS = 200;

  /** What a member is about to do. */
  public enum Intent {
    STAYING,
    WAITING_TO_GO,
    GONE
  }

  private final Loop loop;
  private final RollCall rollCall;
  private final ReplicatedLog log;
  private final CompletableFuture<Boolean> gone = new CompletableFuture<>();

  /** By position, how many questions have been asked since its last answer. */
  private final int[] unanswered;

  private Intent intent = Intent.STAYING;

  /** Only answers to this question and later ones show that a member can be counted on. */
  private long freshNumber = Long.MAX_VALUE;

  public Departure(Loop loop, RollCall rollCall, ReplicatedLog log) {
    this.loop = loop;
    this.rollCall = rollCall;
    this.log = log;
    unanswered = new int[rollCall.size()];
    rollCall.listen(this);
  }

  public Intent intent() {
    return intent;
  }

  /** Completes, with true, once the member may stop. */
  public CompletableFuture<Boolean> begin() {
    if (intent == Intent.STAYING) {
      intent = Intent.WAITING_TO_GO;
      ask(1);
    }
    return gone;
  }

  private void ask(int count) {
    decide();
    if (intent == Intent.GONE) {
      return;
    }
    if (count % QUESTIONS_BETWEEN_WARNINGS == 2 * QUESTIONS_TO_ABSENCE) {
      LOG.warn(
          "Not stopping yet: the other members would have no quorum. Start the missing one, or kill this process to stop it anyway");
    }
    rollCall.others().forEach(other -> unanswered[other.position]++);
    long number = rollCall.ask();
    // On a slow network an answer comes after the next question, and must still count.
    if (freshNumber == Long.MAX_VALUE || count % QUESTIONS_TO_ABSENCE == 0) {
      freshNumber = number;
    }
    loop.schedule(ASK_NANOS, () -> ask(count + 1));
  }

  @Override
  public void answered(RollCall.Member member) {
    unanswered[member.position] = 0;
    if (intent == Intent.WAITING_TO_GO) {
      decide();
    }
  }

  /** The asker may count on this member now, so answers from before it was leaving are void. */
  @Override
  public void askedBy(RollCall.Member member, RollCall.Report report) {
    if (report.intent() != Intent.STAYING && member.answer.intent() == Intent.STAYING) {
      freshNumber = Long.MAX_VALUE;
    }
  }

  @Override
  public void disconnected(RollCall.Member member) {
    member.answer = RollCall.Report.NONE;
  }

  private void decide() {
    // A group of one or two can never spare a member.
    if (rollCall.size() < 3 || log.term() == 0 || canBeSpared() || hasNoQuorumToKeep()) {
      intent = Intent.GONE;
      gone.complete(true);
    }
  }

  /** Of two that wait to go, the one at the lower position goes first. */
  private boolean canBeSpared() {
    long staying =
        rollCall.others().stream()
            .filter(other -> other.answeredNumber >= freshNumber && other.answer.fed())
            .filter(other ->
                other.answer.intent() == Intent.STAYING
                    || (other.answer.intent() == Intent.WAITING_TO_GO
                        && other.position > rollCall.self()))
            .count();
    return staying >= rollCall.quorum();
  }

  /** Whether the quorum is lost already, or every member that runs has been told to stop. */
  private boolean hasNoQuorumToKeep() {
    List<RollCall.Member> present =
        rollCall.others().stream()
            .filter(other -> unanswered[other.position] < QUESTIONS_TO_ABSENCE)
            .toList();
    long admitted =
        present.stream()
            .filter(other -> other.answeredNumber < freshNumber || other.answer.term() != 0)
            .count();
    return 1 + admitted < rollCall.quorum()
        || present.stream().allMatch(other -> other.answer.intent() != Intent.STAYING);
  }
}
