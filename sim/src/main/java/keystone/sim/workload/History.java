package keystone.sim.workload;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What every client asked and was told. */
public final class History {
  private final Map<Long, Write> writes = new TreeMap<>();
  private final List<Write> payments = new ArrayList<>();
  private final Map<Long, Long> acknowledgedAt = new TreeMap<>();
  private final Map<Long, String> deniedWith = new TreeMap<>();
  private final List<Answer> answers = new ArrayList<>();
  private final List<Reply> replies = new ArrayList<>();
  private final List<Clash> clashes = new ArrayList<>();
  private final List<Long> readyVersions = new ArrayList<>();
  private final Set<Long> foundApplied = new HashSet<>();
  private long runs;
  private long newestVersionSeen;
  private long claims;
  private boolean serializesSome;

  /** The rows, as sorted text, that a question got at a version. */
  public record Answer(Question question, long version, List<String> rows) {}

  /** What a write's client was told, which must be true of some version between two. */
  public record Reply(Write write, long floor, long ceiling, boolean changed, String saw) {}

  /**
   * An error that reported two members in one seat, which must be true of some version between two.
   *
   * @param write the write that was refused, or null for a build that failed
   */
  public record Clash(@Nullable Write write, long floor, long ceiling) {}

  public List<Clash> clashes() {
    return clashes;
  }

  /** Versions at which a client has seen the unique constraint to be ready. */
  public List<Long> readyVersions() {
    return readyVersions;
  }

  public List<Reply> replies() {
    return replies;
  }

  public Map<Long, Write> writes() {
    return writes;
  }

  /** The commit version of each write whose client was told that it changed something. */
  public Map<Long, Long> acknowledged() {
    return acknowledgedAt;
  }

  /** What the client was told, for each write that must not have been applied. */
  public Map<Long, String> denied() {
    return deniedWith;
  }

  /** The writes of which a repeat was told that they had been applied. */
  public Set<Long> foundApplied() {
    return foundApplied;
  }

  /** From now on every second write is serializable. */
  public void serializeSome() {
    serializesSome = true;
  }

  boolean isSerializable(Write write) {
    return serializesSome && write.number() % 2 == 0;
  }

  long nextRun() {
    return ++runs;
  }

  public List<Answer> answers() {
    return answers;
  }

  /** Whatever begins now must read at this version or a later one. */
  long newestVersionSeen() {
    return newestVersionSeen;
  }

  public void sawVersion(long version) {
    newestVersionSeen = Math.max(newestVersionSeen, version);
  }

  /** Only the cutoff of tips refuses late edges, and only one that somebody has asked for. */
  boolean mayBeRefusedAsLate(Write write) {
    return write.kind() == Write.Kind.TIP
        && writes.values().stream()
            .anyMatch(other ->
                other.kind() == Write.Kind.EXPIRE_TIPS
                    && other.number() - Write.KEPT_OPERATIONS > write.number());
  }

  Write drawWrite(RandomGenerator random) {
    return began(
        random.nextInt(5) == 0
            ? Write.claim(nextNumber(), Claim.draw(claims++, random))
            : Write.draw(nextNumber(), payments, random));
  }

  Write drawForRush(RandomGenerator random) {
    return began(Write.drawForRush(nextNumber(), random));
  }

  Write drawExpiry(RandomGenerator random) {
    return began(Write.expiry(nextNumber(), random.nextBoolean()));
  }

  Write openAccounts() {
    return began(Write.openAccounts(nextNumber()));
  }

  private long nextNumber() {
    return Write.FIRST_NUMBER + writes.size();
  }

  private Write began(Write write) {
    writes.put(write.number(), write);
    if (write.isPayment()) {
      payments.add(write);
    }
    return write;
  }
}
