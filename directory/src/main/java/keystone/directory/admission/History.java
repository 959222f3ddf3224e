package keystone.directory.admission;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import keystone.directory.state.DirectoryState;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Witness;
import org.jspecify.annotations.Nullable;

/** The state that a log leads to, set against what other processes know (T8). */
public final class History {
  private final DirectoryState state;
  private @Nullable Set<String> holders;

  public History(DirectoryState state) {
    this.state = state;
  }

  long clusterId() {
    return state.image().clusterId();
  }

  int level() {
    return state.image().level();
  }

  /** This history must not be used afterwards. */
  byte[] snapshotAfterSkip(int level, long version) {
    state.skipTo(level, version);
    return state.snapshot();
  }

  boolean isInherited() {
    return state.isInherited();
  }

  List<Long> finishedVersions() {
    return state.recentCommits().finishedVersions();
  }

  /** A cluster in which no node has registered holds nothing, and may be given up for another. */
  boolean hasNodes() {
    return !state.image().nodes().isEmpty();
  }

  /** The names of the nodes that hold copies, or of all before any does, as of the first call. */
  Set<String> holders() {
    if (holders == null) {
      holders =
          state.nodes().holdings().holders(state.image().nodes()).stream()
              .map(NodeInfo::name)
              .collect(Collectors.toCollection(TreeSet::new));
    }
    return holders;
  }

  /**
   * Whether the witness knows of something that this history lacks. A stray process of another
   * cluster shows nothing, unless it is a node and this history could be a lost cluster's new
   * start.
   */
  public boolean isRefutedBy(Witness witness) {
    if (witness.clusterId() == 0) {
      return false;
    }
    return witness.clusterId() == clusterId()
        ? witness.dataVersion() > state.version() || state.excludes(witness.mark())
        : !hasNodes() && !witness.name().isEmpty();
  }

  /** Tells an operator what a witness that refutes it has shown. */
  String explain(Witness witness) {
    String who = witness.name().isEmpty() ? "a proxy" : "'" + witness.name() + "'";
    if (witness.clusterId() != clusterId()) {
      return "its log is new, but " + who + " belongs to an existing cluster";
    }
    return witness.version() > state.version()
        ? "its log ends at version %d, but %s has seen version %d"
            .formatted(state.version(), who, witness.version())
        : "its log has gone another way than the one in which %s saw version %d"
            .formatted(who, witness.mark().version());
  }
}
