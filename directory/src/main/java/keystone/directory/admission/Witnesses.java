package keystone.directory.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import keystone.runtime.Loop;
import keystone.wire.directory.Witness;

/** What nodes and proxies have told a member since it last ran. */
final class Witnesses {
  /** Taking a stray process of another cluster away is enough to let a new one start. */
  private static final long STRAY_LIFE_NANOS = SECONDS.toNanos(5);

  /** A proxy that runs knows the very last commits, and speaks within this time even when idle. */
  private static final long HEARING_NANOS = MILLISECONDS.toNanos(400);

  private static final int NAMES_SHOWN = 5;

  private record Heard(Witness witness, long atNanos) {}

  private final Loop loop;

  /** By cluster and name. All proxies count as one. */
  private final Map<String, Map<Long, Heard>> byName = new TreeMap<>();

  private long heardAllNanos;

  Witnesses(Loop loop) {
    this.loop = loop;
  }

  /** A node's word stands until it knows more, or comes back with an empty folder. */
  void hear(Witness witness) {
    Map<Long, Heard> byCluster = byName.computeIfAbsent(witness.name(), _ -> new TreeMap<>());
    if (witness.clusterId() == 0 && !witness.name().isEmpty()) {
      byCluster.clear();
    }
    Heard last = byCluster.get(witness.clusterId());
    boolean knewMore = last != null && last.witness.version() > witness.version();
    byCluster.put(
        witness.clusterId(),
        new Heard(last != null && knewMore ? last.witness : witness, loop.nowNanos()));
  }

  /** Forgets all that was heard, and starts to listen. */
  void begin() {
    byName.clear();
    heardAllNanos = loop.nowNanos() + HEARING_NANOS;
  }

  /** Whether the process that said this has not taken it back. */
  boolean stands(Witness witness, History history) {
    return current(history)
        .anyMatch(other ->
            other.name().equals(witness.name()) && other.clusterId() == witness.clusterId());
  }

  Assessment assess(History history) {
    Witness against =
        current(history)
            .filter(history::isRefutedBy)
            .max(Comparator.comparingLong(Witness::version))
            .orElse(null);
    if (against != null) {
      return Assessment.of(history, Assessment.Verdict.REFUTED, history.explain(against));
    }
    Set<String> silent = new TreeSet<>(history.holders());
    current(history)
        .filter(witness -> witness.clusterId() == 0 || witness.clusterId() == history.clusterId())
        .forEach(witness -> silent.remove(witness.name()));
    int all = history.holders().size();
    if (silent.isEmpty() || 2 * silent.size() < all) {
      return history.clusterId() != 0 && loop.nowNanos() - heardAllNanos < 0
          ? Assessment.of(history, Assessment.Verdict.UNDECIDED, "it is starting")
          : Assessment.of(history, Assessment.Verdict.VOUCHED, "");
    }
    return Assessment.of(
        history,
        Assessment.Verdict.UNDECIDED,
        "it waits for %d of its %d storage nodes to start, and show that its log is not an old one. It has not heard from %s"
            .formatted(all / 2 + 1, all, silent.stream().limit(NAMES_SHOWN).toList()));
  }

  private Stream<Witness> current(History history) {
    long now = loop.nowNanos();
    return byName.values().stream()
        .flatMap(byCluster -> byCluster.values().stream())
        .filter(heard ->
            heard.witness.clusterId() == history.clusterId()
                || now - heard.atNanos < STRAY_LIFE_NANOS)
        .map(Heard::witness);
  }
}
