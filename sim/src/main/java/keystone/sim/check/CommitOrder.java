package keystone.sim.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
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
  private final Map<TransactionId, Long> undecided = new TreeMap<>();
  private final Map<TransactionId, Commit> commits = new TreeMap<>();

  /** An operation's place in the order. */
  public record Commit(long version, TransactionId id, long operation) {}

  public void onSend(Message message) {
    if (message instanceof Prepare prepare && !commits.containsKey(prepare.id())) {
      for (Change change : prepare.changes()) {
        if (change instanceof Change.PutVertex put
            && put.vertex().label() < Catalog.FIRST_INTERNAL_LABEL
            && put.vertex().text() == null
            && put.vertex().key() >= Write.FIRST_NUMBER) {
          undecided.put(prepare.id(), put.vertex().key());
        }
      }
    }
  }

  /**
   * Call it after each entry of the directory's log, with a lookup that gives 0 for "not
   * committed".
   */
  void onEntry(ToLongFunction<TransactionId> commitVersion) {
    List<Commit> found = new ArrayList<>();
    undecided.forEach((id, operation) -> {
      long version = commitVersion.applyAsLong(id);
      if (version > 0) {
        found.add(new Commit(version, id, operation));
      }
    });
    for (Commit commit : found) {
      undecided.remove(commit.id);
      commits.put(commit.id, commit);
    }
  }

  /** An expiry takes effect where its cutoff, which gives away its number, enters the catalog. */
  void onCatalog(Catalog before, Catalog after) {
    for (Expiry expiry : after.expiries()) {
      if (!before.expiries().contains(expiry)
          && !after.types().name(expiry.type()).equals(Parcels.EXPIRING)) {
        long operation = expiry.integersBefore() + Write.KEPT_OPERATIONS;
        TransactionId id = new TransactionId(0, operation);
        commits.put(id, new Commit(after.version(), id, operation));
      }
    }
  }

  /** By version and then id, which is the order in which shared writes apply. */
  public List<Commit> commits() {
    List<Commit> sorted = new ArrayList<>(commits.values());
    sorted.sort(Comparator.comparingLong(Commit::version));
    return sorted;
  }
}
