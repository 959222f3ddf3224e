package keystone.sim.check;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.FormerKey;
import keystone.model.change.Change;
import keystone.sim.workload.Parcels;
import keystone.sim.workload.Write;
import keystone.wire.Message;
import keystone.wire.storage.Prepare;

/**
 * The truth about which operations committed, and when. It learns each attempt's id from the
 * prepare that carries the operation's number, and its fate from the directory's log.
 */
public final class CommitOrder {
  private final Map<TransactionId, Map<Long, Double>> undecided = new TreeMap<>();
  private final Map<TransactionId, List<Commit>> commits = new TreeMap<>();

  /** An operation's place in the order. */
  public record Commit(long version, TransactionId id, long operation) {}

  public void onSend(Message message) {
    if (message instanceof Prepare prepare && !commits.containsKey(prepare.id())) {
      for (Change change : prepare.changes()) {
        if (change instanceof Change.PutVertex put
            && put.vertex().label() < Catalog.FIRST_INTERNAL_LABEL
            && put.vertex().text() == null
            && put.vertex().key() >= Write.FIRST_NUMBER
            && put.vertex().key() < FormerKey.FIRST_GENERATED) {
          undecided
              .computeIfAbsent(prepare.id(), _ -> new TreeMap<>())
              .put(put.vertex().key(), runOf(put.properties()));
        }
      }
    }
  }

  /** The row's only float, which orders the operations of a group (W40). */
  private static double runOf(PropertyMap row) {
    for (int at = 0; at < row.size(); at++) {
      if (row.valueAt(at) instanceof Double run) {
        return run;
      }
    }
    return 0;
  }

  /**
   * Call it after each entry of the directory's log, with a lookup that gives 0 for "not
   * committed".
   */
  void onEntry(ToLongFunction<TransactionId> commitVersion) {
    undecided
        .entrySet()
        .removeIf(transaction -> {
          TransactionId id = transaction.getKey();
          long version = commitVersion.applyAsLong(id);
          if (version > 0) {
            commits.put(
                id,
                transaction.getValue().entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .map(run -> new Commit(version, id, run.getKey()))
                    .toList());
          }
          return version > 0;
        });
  }

  /** An expiry takes effect where its cutoff, which gives away its number, enters the catalog. */
  void onCatalog(Catalog before, Catalog after) {
    for (Expiry expiry : after.expiries()) {
      if (!before.expiries().contains(expiry)
          && !after.types().name(expiry.type()).equals(Parcels.EXPIRING)) {
        long operation = expiry.integersBefore() + Write.KEPT_OPERATIONS;
        TransactionId id = new TransactionId(0, operation);
        commits.put(id, List.of(new Commit(after.version(), id, operation)));
      }
    }
  }

  /** By version and then id, which is the order in which shared writes apply. */
  public List<Commit> commits() {
    return commits.values().stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingLong(Commit::version))
        .toList();
  }
}
