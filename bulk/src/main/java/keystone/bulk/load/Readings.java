package keystone.bulk.load;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.ImportSchema;
import keystone.bulk.ImportSummary;
import keystone.bulk.ImportTarget;
import keystone.bulk.Progress;
import keystone.bulk.crew.Crew;
import keystone.bulk.crew.Polling;
import keystone.bulk.table.BadRows;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.io.ByteReader;

/**
 * Reads an import's files until the rules that judged their rows are those that hold, as a write is
 * replayed (U7). The members of a crew decide that together.
 */
final class Readings {
  /** Each may take hours, and a schema that keeps changing would never let one end. */
  private static final int MAX_READINGS = 5;

  /** One try at the whole import, which leaves nothing behind if it fails. */
  interface Reading {
    ImportSummary run() throws IOException;
  }

  private static final class Outdated extends RuntimeException {
    private static final long serialVersionUID = 1;

    Outdated(String change) {
      super(change);
    }
  }

  private final ImportTarget target;
  private final ImportSchema schema;
  private final Crew crew;
  private final Progress progress;
  private final Set<Integer> brokenIds = ConcurrentHashMap.newKeySet();

  Readings(ImportTarget target, ImportSchema schema, Crew crew, Progress progress) {
    this.target = target;
    this.schema = schema;
    this.crew = crew;
    this.progress = progress;
  }

  ImportSummary run(Reading reading) throws IOException {
    for (int count = 1; ; count++) {
      try {
        return once(reading);
      } catch (Outdated e) {
        if (count == MAX_READINGS) {
          throw new BulkException(
              "the schema changed during each of %d readings of the files. In the last, %s. Run the import again."
                  .formatted(count, e.getMessage()),
              e);
        }
        progress.note("Reading the files again, since " + e.getMessage() + ".");
      }
    }
  }

  /** Notes that a row is refused on account of a constraint. Any worker may call. */
  void noteBroken(Unique constraint) {
    brokenIds.add(constraint.id());
  }

  /** Every member calls. If any has seen a change, all of them start again. */
  void restartIfAny(Optional<String> change) {
    for (ByteReader member : crew.exchange(out -> out.writeString(change.orElse("")))) {
      String seen = member.readString();
      if (!seen.isEmpty()) {
        throw new Outdated(seen);
      }
    }
  }

  /**
   * Waits until the constraints on these labels and types have all their entries, after a rebuild
   * (Q5), an upgrade (U11) or a key's release (U12). A fence would stop that work. A later rebuild
   * gives them new ids, and so outdates the reading.
   *
   * @param ofEnds those by which ends are found, for which it waits during their first build too
   */
  void awaitRestored(int[] carriers, int[] types, List<Unique> ofEnds) {
    awaitNone(
        "Waiting for the constraint %s, which is being built, built again or checked. `status` tells if stored data breaks it.",
        catalog ->
            Entries.covering(catalog.enforcedUniques(), carriers, types, catalog)
                .filter(constraint ->
                    (constraint.hasHeld()
                            || catalog.isSuccessor(constraint)
                            || ofEnds.stream().anyMatch(end -> end.id() == constraint.id()))
                        && constraint.type().hasEntries()
                        && !constraint.isComplete())
                .findFirst());
  }

  private ImportSummary once(Reading reading) throws IOException {
    brokenIds.clear();
    try {
      return withSchema(reading);
    } catch (BadRows e) {
      Set<Integer> ids = new HashSet<>(brokenIds);
      crew.pool(
          out -> out.writeList(brokenIds, (id, to) -> to.writeVarInt(id)),
          in -> ids.addAll(in.readList(ByteReader::readVarInt)));
      restartIfAny(
          crew.leads() && !ids.isEmpty() && !awaitAnyReady(ids)
              ? Optional.of("a constraint that some rows broke has gone")
              : Optional.empty());
      throw e;
    }
  }

  private ImportSummary withSchema(Reading reading) throws IOException {
    try {
      if (crew.leads()) {
        schema.prepare();
      }
      // No member reads the catalog before it has those constraints.
      crew.exchange(new byte[0]);
      return reading.run();
    } finally {
      schema.release();
    }
  }

  /**
   * A constraint that is still being built may never exist, and so refuses nothing yet (U2). The
   * import holds no fence and no constraint of its own by now, so nothing waits for it in turn.
   */
  private boolean awaitAnyReady(Set<Integer> ids) {
    if (ids.stream().anyMatch(schema::includes)) {
      return true;
    }
    Catalog settled =
        awaitNone(
            "Some rows break the constraint %s, which is unfinished. Waiting to see whether it holds.",
            catalog ->
                among(ids, catalog).anyMatch(Unique::isReady)
                    ? Optional.empty()
                    : among(ids, catalog).findFirst());
    return among(ids, settled).findAny().isPresent();
  }

  private static Stream<Unique> among(Set<Integer> ids, Catalog catalog) {
    return catalog.enforcedUniques().stream().filter(constraint -> ids.contains(constraint.id()));
  }

  /** Returns the first catalog in which there is no constraint to wait for. */
  private Catalog awaitNone(String note, Function<Catalog, Optional<Unique>> awaited) {
    boolean told = false;
    for (Polling polling = new Polling(); ; polling.pause()) {
      Catalog catalog = target.catalog();
      Optional<Unique> constraint = awaited.apply(catalog);
      if (constraint.isEmpty()) {
        return catalog;
      }
      if (!told) {
        told = true;
        progress.note(note.formatted(constraint.get().name()));
      }
      crew.checkAlive();
    }
  }
}
