package keystone.proxy.attempt;

import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import keystone.model.change.Change;
import keystone.model.change.KeyUse;
import keystone.model.change.UsedKeys;
import keystone.model.io.Level;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.commit.Committer;
import keystone.proxy.feed.Origin;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.records.LastLabels;
import keystone.proxy.records.StagedDelete;
import keystone.query.graph.Footprint;
import keystone.query.graph.WriteSet;
import org.jspecify.annotations.Nullable;

/** What an attempt sends to be committed: its writes, with the system's own records. */
public final class FinalChanges {
  private final Attempt attempt;
  private final GraphServices services;
  private final Caller caller;
  private @Nullable UsedKey used;

  private record UsedKey(IdempotencyKey key, KeyUse use) {}

  FinalChanges(Attempt attempt, GraphServices services, Caller caller) {
    this.attempt = attempt;
    this.services = services;
    this.caller = caller;
  }

  /** Everything that a client's transaction commits. Takes the key that it uses up. */
  public List<Change> all(@Nullable IdempotencyKey key) {
    return all(key, null);
  }

  /** The same, for one whose commit begins a build. */
  public List<Change> all(@Nullable IdempotencyKey key, KeyUse.@Nullable Build build) {
    used = null;
    WriteSet writes = attempt.writes();
    if (caller.clearance().testsLabelWithoutKey(attempt.catalog())) {
      writes.noteCatalogRead();
    }

    List<Change> changes = writes.changes();
    if (changes.isEmpty() && key == null) {
      return changes;
    }
    long sizeBytes = writes.sizeBytes();
    StagedDelete.cancelFor(changes, attempt);
    if (key != null) {
      used = new UsedKey(key, useBy(changes, build));
      key.markUsed(attempt, used.use);
    }
    List<Change> all = withLastLabels(writes.sizeBytes() == sizeBytes ? changes : writes.changes());
    OwnChanges.requireFitForCommit(all, writes, caller.lifeline());
    return all;
  }

  private KeyUse useBy(List<Change> changes, KeyUse.@Nullable Build build) {
    int partitionCount = attempt.snapshot().partitionCount();
    // No rebuild takes back a change of the catalog (Q6).
    List<Integer> written =
        attempt.isAt(Level.THIRD) && !attempt.changesCatalog()
            ? UsedKeys.partitionsWritten(changes, partitionCount)
            : List.of();
    return new KeyUse(services.directory().latestMillis(), partitionCount, written, build);
  }

  /** Adds the records of the labels with which these changes delete vertices (K13). */
  public List<Change> withLastLabels(List<Change> changes) {
    List<Change.PutVertex> records =
        new LastLabels(
                attempt::openCommitted,
                attempt.catalog(),
                attempt.snapshot().version(),
                attempt.snapshot().image())
            .recordsFor(changes);
    records.forEach(record -> attempt.charge(Footprint.of(record.properties())));
    return records.isEmpty() ? changes : Stream.concat(changes.stream(), records.stream()).toList();
  }

  /** What each partition is sent of these changes. */
  public SortedMap<Integer, List<Change>> sharesOf(List<Change> changes) {
    Snapshot snapshot = attempt.snapshot();
    var shares = Committer.byPartition(changes, snapshot.partitionCount(), caller.lifeline());
    if (used != null) {
      used.key.addWitnesses(used.use, shares.values());
    }
    return Origin.addTo(
        shares,
        snapshot
            .catalog()
            .withNamesOf(attempt.catalog())
            .withAccountsOf(services.directory().latestCatalog()),
        caller.author(),
        attempt.inputs().startMillis(),
        services.loop(),
        List.of());
  }
}
