package keystone.wire.directory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * The transactions that, as of one version, had committed and not yet finished. Immutable.
 *
 * <p>That is all that a reader at this version needs. A finished transaction's outcome had reached
 * every in-sync replica before the version was handed out, so none of them lists it as pending.
 * Each reader holds the set of its own version, so decisions live just as long as some reader needs
 * them. A reader's set may still hold some that have finished, which are as true as the rest.
 */
public final class Decisions {
  public static final Decisions NONE = new Decisions(List.of());

  /** Transactions of one session that committed at one version. */
  public record Batch(long session, long version, SequenceSet sequences) {}

  private final List<Batch> batches;

  /** Takes batches in rising order of session. */
  public Decisions(List<Batch> batches) {
    this.batches = batches;
  }

  public List<Batch> batches() {
    return batches;
  }

  /** The version at which a transaction committed, or 0 if it is not here. */
  public long commitVersion(TransactionId id) {
    int low = 0;
    for (int high = batches.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (batches.get(middle).session < id.session()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (int i = low; i < batches.size() && batches.get(i).session == id.session(); i++) {
      if (batches.get(i).sequences.contains(id.sequence())) {
        return batches.get(i).version;
      }
    }
    return 0;
  }

  /** Those that were made after a version. */
  public Decisions after(long version) {
    List<Batch> later = new ArrayList<>();
    for (Batch batch : batches) {
      if (batch.version > version) {
        later.add(batch);
      }
    }
    return new Decisions(later);
  }

  /** Adds some that were made later than any of these. */
  public Decisions plus(Decisions later) {
    List<Batch> both = new ArrayList<>(batches);
    both.addAll(later.batches);
    both.sort(Comparator.comparingLong(Batch::session));
    return new Decisions(both);
  }

  public static Decisions read(ByteReader in) {
    int count = in.readCount();
    List<Batch> batches = new ArrayList<>(count);
    long session = 0;
    long version = 0;
    for (int i = 0; i < count; i++) {
      session += in.readVarLong();
      version += in.readSignedVarLong();
      batches.add(new Batch(session, version, SequenceSet.read(in)));
    }
    return new Decisions(batches);
  }

  public void write(ByteWriter out) {
    out.writeVarInt(batches.size());
    long session = 0;
    long version = 0;
    for (Batch batch : batches) {
      out.writeVarLong(batch.session - session);
      out.writeSignedVarLong(batch.version - version);
      batch.sequences.write(out);
      session = batch.session;
      version = batch.version;
    }
  }
}
