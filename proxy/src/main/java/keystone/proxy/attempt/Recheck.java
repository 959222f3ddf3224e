package keystone.proxy.attempt;

import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ReadSchema;
import keystone.model.change.Change;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.access.RawGraph;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.commit.Certification;
import keystone.proxy.commit.KeySet;
import keystone.proxy.retry.Conflict;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;

/**
 * Keeps hidden writes from deciding whether a limited user's serializable attempt commits (W54).
 * Reads that such a write could meet are <em>guarded</em>: they are asked again just before the
 * commit, and certified from that later version if the user would see no difference.
 */
final class Recheck {
  /** Those of the guarded reads. */
  final ReadKeys keys;

  final Questions guarded;

  /** All others, which are asked again only after a refusal. */
  final Questions open;

  private final GraphServices services;
  private final Caller caller;
  private final AttemptMemory memory;
  private long version;
  private boolean coversAll;

  Recheck(GraphServices services, Caller caller, AttemptMemory memory, ReadKeys keys) {
    this.services = services;
    this.caller = caller;
    this.memory = memory;
    this.keys = keys;
    long salt = services.loop().random().nextLong();
    this.guarded = new Questions(memory::charge, caller.lifeline()::checkpoint, salt);
    this.open = new Questions(memory::charge, caller.lifeline()::checkpoint, salt);
  }

  /** Takes the keys of the reads that are not guarded. */
  Certification certification(List<Change> changes, KeySet others) {
    return new Certification(changes, others, keys.keys, version, coversAll);
  }

  /**
   * Asks the questions at a new version.
   *
   * @param all whether to ask the open ones too, since nobody is told which keys were refused
   * @throws Conflict if an answer has changed
   */
  void run(Snapshot own, boolean all, long contested) {
    Snapshot latest = services.directory().awaitSnapshot(caller.lifeline());
    try (Stored later = new Stored(latest, true)) {
      own.hold();
      try (Stored then = new Stored(own, false)) {
        if (!ReadSchema.of(own.catalog()).equals(ReadSchema.of(latest.catalog()))
            || !guarded.holdAt(later, then)
            || (all && !open.holdAt(later, then))) {
          throw new Conflict(contested, List.of());
        }
      }
    }
    version = latest.version();
    coversAll = all;
  }

  private final class Stored implements Questions.Version, AutoCloseable {
    private final Catalog catalog;
    private final AttemptReads reads;
    private final EntryTable.Reader storage;

    /**
     * Takes over the hold on the snapshot. The later one's reads have keys too, since a hidden
     * vertex that has joined an answer may yet be revealed.
     */
    Stored(Snapshot snapshot, boolean hasKeys) {
      catalog = snapshot.catalog();
      reads =
          new AttemptReads(
              services,
              caller.lifeline(),
              memory.account,
              new AttemptCatalog(catalog, () -> snapshot),
              new Inputs(services),
              snapshot);
      EntryTable.Reader plain =
          (spec, input, guess) -> reads.open(spec, input, new WriteSet(), guess);
      storage =
          hasKeys
              ? (spec, input, guess) ->
                  keys.note(spec, input, catalog, () -> plain.open(spec, input, guess))
              : plain;
    }

    @Override
    public Read visible(ReadSpec spec, ReadInput input, int namesFound) {
      RawGraph raw =
          new RawGraph(
              catalog, storage, namesFound, new WriteSet(), null, caller.lifeline()::checkpoint);
      return caller.clearance().openAgain(raw, spec, input, Guess.NONE);
    }

    @Override
    public Read whole(ReadSpec spec, ReadInput input) {
      return storage.open(spec, input, Guess.NONE);
    }

    @Override
    public void close() {
      reads.view().close();
    }
  }
}
