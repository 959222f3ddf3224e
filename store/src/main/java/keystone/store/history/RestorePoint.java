package keystone.store.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.io.FormatException;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.Epoch;
import keystone.wire.history.Lineage;
import org.jspecify.annotations.Nullable;

/**
 * A version that the bucket alone can give: a checkpoint, and the epochs from there on (A9).
 *
 * @param layout that of the cluster which wrote them
 * @param doubtMillis how much earlier its time was by another clock (A14)
 * @param files hold every commit after the checkpoint and through the version, each once
 */
public record RestorePoint(
    HistoryLayout layout,
    Description checkpoint,
    int level,
    long version,
    long timeMillis,
    long doubtMillis,
    long nextId,
    Catalog catalog,
    List<ChangeFileRef> files) {
  static FormatException otherHistory(Description base, long timeMillis) {
    return new FormatException(
        "the checkpoint '%s' of %s does not lead to %s: the cluster was put back to an earlier state, and they are of two histories"
            .formatted(
                base.name(),
                Instant.ofEpochMilli(base.timeMillis()),
                Instant.ofEpochMilli(timeMillis)));
  }

  /** Keeps only the last epoch and the last catalog, since every epoch may have a whole one. */
  static final class Builder {
    private final HistoryLayout layout;
    private final Description base;
    private final List<ChangeFileRef> files = new ArrayList<>();
    private Catalog catalog;
    private @Nullable Epoch last;
    private long lastDoubtMillis;

    Builder(HistoryLayout layout, Description base) {
      this.layout = layout;
      this.base = base;
      catalog = base.catalog();
    }

    /**
     * Takes epochs that leave no gap. They may overlap each other, and the checkpoint. The later
     * one counts, since a rebuild may have taken back what the earlier has there (Q10).
     */
    void add(Epoch epoch, long doubtMillis) {
      Lineage before = last == null ? base.lineage() : last.lineage();
      long joint = Math.max(base.version(), epoch.after());
      if (epoch.lineage().hadPartedFrom(before, joint)) {
        throw otherHistory(base, epoch.timeMillis());
      }
      if (last != null) {
        files.addAll(last.filesWithin(base.version(), epoch.after()));
      }
      catalog = epoch.catalog() == null ? catalog : epoch.catalog().applyTo(catalog);
      last = epoch;
      lastDoubtMillis = doubtMillis;
    }

    /** Call it once. */
    RestorePoint build() {
      if (last != null) {
        files.addAll(last.filesWithin(base.version(), last.through()));
      }
      return last == null
          ? new RestorePoint(
              layout,
              base,
              base.level(),
              base.version(),
              base.timeMillis(),
              0,
              base.nextId(),
              catalog,
              List.of())
          : new RestorePoint(
              layout,
              base,
              Math.max(base.level(), last.level()),
              last.through(),
              last.timeMillis(),
              lastDoubtMillis,
              last.nextId(),
              catalog,
              files);
    }
  }
}
