package keystone.directory.client;

import java.util.ArrayList;
import java.util.List;
import keystone.model.TransactionId;
import keystone.wire.directory.DecisionUpdate;
import keystone.wire.directory.Decisions;

/**
 * The decisions that a proxy holds as of one version: all that were unfinished then, and some that
 * had finished, which are as true as the rest (R5). Immutable. Successive versions share their
 * runs, so following the directory costs only the decoding of what is new.
 */
public final class KnownDecisions {
  public static final KnownDecisions NONE = new KnownDecisions(List.of());

  private record Run(long version, Decisions decisions) {}

  /** In rising order of version. */
  private final List<Run> runs;

  private KnownDecisions(List<Run> runs) {
    this.runs = runs;
  }

  /** The version at which a transaction committed, or 0 if it is not here. */
  public long commitVersion(TransactionId id) {
    long version = 0;
    for (int i = runs.size() - 1; i >= 0 && version == 0; i--) {
      version = runs.get(i).decisions.commitVersion(id);
    }
    return version;
  }

  public List<Decisions.Batch> batches() {
    return runs.stream().flatMap(run -> run.decisions.batches().stream()).toList();
  }

  int batchCount() {
    int count = 0;
    for (Run run : runs) {
      count += run.decisions.batches().size();
    }
    return count;
  }

  /** Takes an update of the same version or a later one. It may repeat runs that are here. */
  public KnownDecisions with(DecisionUpdate update) {
    List<Run> next = new ArrayList<>(runs.size() + update.runs().size());
    for (Run run : runs) {
      if (run.version >= update.oldestVersion()) {
        next.add(run);
      }
    }
    for (DecisionUpdate.Run run : update.runs()) {
      if (next.isEmpty() || run.version() > next.getLast().version) {
        next.add(new Run(run.version(), run.decode()));
      }
    }
    return new KnownDecisions(next);
  }
}
