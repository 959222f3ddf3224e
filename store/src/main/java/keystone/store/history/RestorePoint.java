package keystone.store.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keystone.model.catalog.Catalog;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.Epoch;

/**
 * A version that the bucket alone can give: a checkpoint, and the epochs from there on (A9).
 *
 * @param layout that of the cluster which wrote them
 * @param files hold every commit after the checkpoint and through the version, each once
 */
public record RestorePoint(
    HistoryLayout layout,
    Description checkpoint,
    int level,
    long version,
    long timeMillis,
    long nextId,
    Catalog catalog,
    List<ChangeFileRef> files) {
  /** Takes epochs that leave no gap. They may overlap each other, and the checkpoint. */
  static RestorePoint of(HistoryLayout layout, Description base, List<Epoch> epochs) {
    if (epochs.isEmpty()) {
      return new RestorePoint(
          layout,
          base,
          base.level(),
          base.version(),
          base.timeMillis(),
          base.nextId(),
          base.catalog(),
          List.of());
    }
    List<ChangeFileRef> files = new ArrayList<>();
    Catalog catalog = base.catalog();
    long reached = base.version();
    for (Epoch epoch : epochs) {
      for (ChangeFileRef file : epoch.files()) {
        if (file.overlaps(reached, epoch.through())) {
          files.add(file.within(reached, epoch.through()));
        }
      }
      catalog = Objects.requireNonNullElse(epoch.catalog(), catalog);
      reached = epoch.through();
    }
    Epoch last = epochs.getLast();
    return new RestorePoint(
        layout,
        base,
        Math.max(base.level(), last.level()),
        reached,
        last.timeMillis(),
        last.nextId(),
        catalog,
        files);
  }
}
