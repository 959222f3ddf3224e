package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.BitSet;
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
  private long nextProgressNanos;

  IndexBuilds(Loop loop, DirectoryState state, Rounds rounds) {
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    nextProgressNanos = loop.nowNanos();
  }

  void add(PartitionRequest.IndexBuilt report) {
    built.computeIfAbsent(report.index(), _ -> new BitSet()).set(report.partition());
  }

  void check() {
    if (built.isEmpty()) {
      return;
    }
    List<Index> building =
        state.image().catalog().indexes().stream().filter(index -> !index.ready()).toList();
    built.keySet().retainAll(building.stream().map(Index::id).toList());
    boolean due = loop.nowNanos() - nextProgressNanos >= 0;
    for (Index index : building) {
      int percent =
          100 * built.getOrDefault(index.id(), new BitSet()).cardinality() / state.partitions();
      if (percent > index.populationPercent() && (due || percent == 100)) {
        rounds.propose(new Command.IndexProgress(index.id(), percent));
        nextProgressNanos = loop.nowNanos() + PROGRESS_GAP_NANOS;
      }
    }
  }
}
