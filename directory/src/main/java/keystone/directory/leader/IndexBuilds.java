package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.model.catalog.Index;
import keystone.runtime.Loop;
import keystone.wire.directory.PartitionRequest;

/** Counts the partitions that have built each index, and publishes the share in the catalog. */
final class IndexBuilds {
  /** Each step makes a new catalog, which is sent to every process. */
  private static final long PROGRESS_GAP_NANOS = MILLISECONDS.toNanos(900);

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;
  private final Map<Integer, BitSet> built = new TreeMap<>();
  private final Map<Integer, Map<Integer, long[]>> samples = new TreeMap<>();
  private long nextProgressNanos;

  IndexBuilds(Loop loop, DirectoryState state, Rounds rounds) {
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    nextProgressNanos = loop.nowNanos();
  }

  void add(PartitionRequest.IndexBuilt report) {
    built.computeIfAbsent(report.index(), _ -> new BitSet()).set(report.partition());
    if (report.sample().length > 0) {
      samples
          .computeIfAbsent(report.index(), _ -> new TreeMap<>())
          .put(report.partition(), report.sample());
    }
  }

  void check() {
    if (built.isEmpty()) {
      return;
    }
    List<Index> building =
        state.image().catalog().indexes().stream().filter(index -> !index.ready()).toList();
    built.keySet().retainAll(building.stream().map(Index::id).toList());
    samples.keySet().retainAll(built.keySet());
    boolean due = loop.nowNanos() - nextProgressNanos >= 0;
    for (Index index : building) {
      int percent =
          100 * built.getOrDefault(index.id(), new BitSet()).cardinality() / state.partitions();
      if (percent > index.populationPercent() && (due || percent == 100)) {
        if (percent == 100 && isSelective(index)) {
          rounds.propose(new Command.DeclareSelective(index.id()));
        }
        rounds.propose(new Command.IndexProgress(index.id(), percent));
        nextProgressNanos = loop.nowNanos() + PROGRESS_GAP_NANOS;
      }
    }
  }

  /**
   * Whether a quarter of the values are in only one of the sampled partitions (N6). Each sample
   * that has one of the least fingerprints of them all shows it, so their counts are exact.
   */
  private boolean isSelective(Index index) {
    Map<Long, Integer> counts = new TreeMap<>();
    for (long[] sample : samples.getOrDefault(index.id(), Map.of()).values()) {
      Arrays.stream(sample).forEach(fingerprint -> counts.merge(fingerprint, 1, Integer::sum));
    }
    List<Integer> least =
        counts.values().stream().limit(PartitionRequest.IndexBuilt.SAMPLE_SIZE).toList();
    return 4 * Collections.frequency(least, 1) >= least.size();
  }
}
