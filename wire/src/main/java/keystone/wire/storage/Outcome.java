package keystone.wire.storage;

import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Tells a partition's primary how a transaction ended. It may be sent any number of times. If an
 * abort overtakes its prepare, the primary later learns from the directory that it is dead.
 *
 * @param process the one that may take it, as {@code ClusterImage.process} names it
 * @param version the commit version, or {@link #ABORTED}
 */
public record Outcome(long process, int partition, TransactionId id, long version)
    implements ForPrimary {
  public static final long ABORTED = 0;

  /** One that names no receiver yet. */
  public Outcome(int partition, TransactionId id, long version) {
    this(0, partition, id, version);
  }

  @Override
  public Outcome addressedTo(long receiver) {
    return new Outcome(receiver, partition, id, version);
  }

  public static Outcome read(ByteReader in) {
    return new Outcome(in.readLong(), in.readVarInt(), TransactionId.read(in), in.readVarLong());
  }

  @Override
  public int tag() {
    return StorageTags.OUTCOME;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(process);
    out.writeVarInt(partition);
    id.write(out);
    out.writeVarLong(version);
  }
}
