package keystone.wire.directory;

import java.util.ArrayList;
import java.util.List;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Transactions that have committed, with their versions.
 *
 * <p>A reader needs only those that had not yet finished at its version. A finished transaction's
 * outcome had reached every in-sync replica before the version was handed out, so none of them
 * lists it as pending.
 */
public final class Decisions {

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
