package keystone.wire.directory;

import java.util.List;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.wire.locate.FingerprintLists;
import org.jspecify.annotations.Nullable;

/** Something that a storage node asks or tells about a partition, naming the epoch that it sees. */
public sealed interface PartitionRequest {
  int partition();

  long epoch();

  void write(ByteWriter out);

  private static void writeHead(ByteWriter out, int kind, PartitionRequest request) {
    out.writeByte(kind);
    out.writeVarInt(request.partition());
    out.writeVarLong(request.epoch());
  }

  /**
   * From the primary: a joiner has the whole log. It replaces its node's old id, and dead members
   * go once two live ones remain. If the epoch matches it always rises, even if the joiner has
   * died.
   */
  record AddCopy(int partition, long epoch, CopyId copy) implements PartitionRequest {
    @Override
    public void write(ByteWriter out) {
      writeHead(out, 0, this);
      copy.write(out);
    }
  }

  /** From the primary: a backup is slow. Ignored if fewer than two members would remain. */
  record RemoveCopy(int partition, long epoch, CopyId copy) implements PartitionRequest {
    @Override
    public void write(ByteWriter out) {
      writeHead(out, 1, this);
      copy.write(out);
    }
  }

  /**
   * From a node of the in-sync set whose current copy id is outside it: where its log ends. It
   * sends this while no member is alive, or while the set's id for it is a reset one of this
   * process.
   *
   * <p>The highest becomes primary. Reporters whose logs end at the very same record hold the same
   * log, and become its backups with no join. If nobody has a copy, nothing was ever written, and
   * the ids appointed stand for an empty partition, just as those of the first placement do.
   */
  record ReportCopy(
      int partition, long epoch, CopyId copy, boolean hasCopy, long lastEpoch, long lastIndex)
      implements PartitionRequest {
    @Override
    public void write(ByteWriter out) {
      writeHead(out, 2, this);
      copy.write(out);
      out.writeBoolean(hasCopy);
      out.writeVarLong(lastEpoch);
      out.writeVarLong(lastIndex);
    }
  }

  /**
   * Goes before the {@link ReportCopy} of a copy that an earlier release wrote. It is never logged.
   *
   * @param listedAfterVersion its manifest's, or a later one if it has too many commits to list
   * @param commitVersions those of all its commits after that, in order
   * @param baseIndex that of the manifest record in effect, or 0
   * @param hasManifest whether it has any, in effect or not
   * @param digests of the log's first records, which all members have alike
   * @param lastCommit the last transaction that the log shows as committed, if any
   * @param pending the transactions that it has with no outcome
   */
  record ReportHistory(
      int partition,
      long epoch,
      CopyId copy,
      long listedAfterVersion,
      List<Long> commitVersions,
      long baseIndex,
      long baseTerm,
      long lastIndex,
      long lastTerm,
      boolean hasManifest,
      List<Integer> digests,
      @Nullable TransactionId lastCommit,
      List<TransactionId> pending,
      List<FarHalf> farHalves)
      implements PartitionRequest {
    /** A commit in this log that added an edge, whose other half is in that partition. */
    public record FarHalf(int partition, TransactionId transaction, long version) {
      static FarHalf read(ByteReader in) {
        return new FarHalf(in.readVarInt(), TransactionId.read(in), in.readVarLong());
      }

      void write(ByteWriter out) {
        out.writeVarInt(partition);
        transaction.write(out);
        out.writeVarLong(version);
      }
    }

    /** The highest of any commit or manifest in the log. */
    public long version() {
      return commitVersions.isEmpty() ? listedAfterVersion : commitVersions.getLast();
    }

    @Override
    public void write(ByteWriter out) {
      writeHead(out, 31, this);
      copy.write(out);
      out.writeVarLong(listedAfterVersion);
      out.writeList(commitVersions, (version, to) -> to.writeVarLong(version));
      out.writeVarLong(baseIndex);
      out.writeVarLong(baseTerm);
      out.writeVarLong(lastIndex);
      out.writeVarLong(lastTerm);
      out.writeBoolean(hasManifest);
      out.writeList(digests, (digest, to) -> to.writeInt(digest));
      out.writeOptional(lastCommit, TransactionId::write);
      out.writeList(pending, TransactionId::write);
      out.writeList(farHalves, FarHalf::write);
    }
  }

  /**
   * From the primary: what became of an old pending transaction? It may have an open one aborted.
   */
  record Inquire(int partition, long epoch, TransactionId transaction, boolean abortIfOpen)
      implements PartitionRequest {
    @Override
    public void write(ByteWriter out) {
      writeHead(out, 3, this);
      transaction.write(out);
      out.writeBoolean(abortIfOpen);
    }
  }

  /** From the primary: its replicated log holds nothing pending of an expired session. */
  record ConfirmClean(int partition, long epoch, long session) implements PartitionRequest {
    @Override
    public void write(ByteWriter out) {
      writeHead(out, 4, this);
      out.writeVarLong(session);
    }
  }

  /** From the primary, now and then, for the balancer: stored bytes, and operations a second. */
  record ReportLoad(int partition, long epoch, long sizeBytes, long heat)
      implements PartitionRequest {
    /**
     * The share of each report in a partition's heat, so that a brief hot spot counts for little.
     */
    public static final double HEAT_SMOOTHING = 0.1;

    @Override
    public void write(ByteWriter out) {
      writeHead(out, 5, this);
      out.writeVarLong(sizeBytes);
      out.writeVarLong(heat);
    }
  }

  /** From the primary: it cannot do its job, so appoint another live member, if there is one. */
  record Resign(int partition, long epoch) implements PartitionRequest {
    @Override
    public void write(ByteWriter out) {
      writeHead(out, 6, this);
    }
  }

  /**
   * From the primary, until the index is ready: every segment of its manifest has the index's file.
   *
   * @param sample in the first few partitions, the index's least fingerprints (N6)
   */
  record IndexBuilt(int partition, long epoch, int index, long[] sample)
      implements PartitionRequest {
    public static final int SAMPLED_PARTITIONS = 8;
    public static final int SAMPLE_SIZE = 32;

    @Override
    public void write(ByteWriter out) {
      writeHead(out, 7, this);
      out.writeVarInt(index);
      FingerprintLists.write(sample, out);
    }
  }

  /** From the first target, while it is a backup: its caches are warm, so it may lead (P8c). */
  record OfferToLead(int partition, long epoch) implements PartitionRequest {
    @Override
    public void write(ByteWriter out) {
      writeHead(out, 12, this);
    }
  }

  /**
   * From a lease renewer of the bucket: its markers show this serial, so move on to the next (B3).
   */
  record RenewOwnerRecord(int partition, long epoch, long serial, long token)
      implements PartitionRequest {
    @Override
    public void write(ByteWriter out) {
      writeHead(out, 30, this);
      out.writeVarLong(serial);
      out.writeLong(token);
    }
  }

  static PartitionRequest read(ByteReader in) {
    int kind = in.readByte();
    int partition = in.readVarInt();
    long epoch = in.readVarLong();
    return switch (kind) {
      case 0 -> new AddCopy(partition, epoch, CopyId.read(in));
      case 1 -> new RemoveCopy(partition, epoch, CopyId.read(in));
      case 2 ->
          new ReportCopy(
              partition,
              epoch,
              CopyId.read(in),
              in.readBoolean(),
              in.readVarLong(),
              in.readVarLong());
      case 3 -> new Inquire(partition, epoch, TransactionId.read(in), in.readBoolean());
      case 4 -> new ConfirmClean(partition, epoch, in.readVarLong());
      case 5 -> new ReportLoad(partition, epoch, in.readVarLong(), in.readVarLong());
      case 6 -> new Resign(partition, epoch);
      case 7 -> new IndexBuilt(partition, epoch, in.readVarInt(), FingerprintLists.read(in));
      case 12 -> new OfferToLead(partition, epoch);
      case 30 -> new RenewOwnerRecord(partition, epoch, in.readVarLong(), in.readLong());
      case 31 ->
          new ReportHistory(
              partition,
              epoch,
              CopyId.read(in),
              in.readVarLong(),
              in.readList(ByteReader::readVarLong),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarLong(),
              in.readBoolean(),
              in.readList(ByteReader::readInt),
              in.readOptional(TransactionId::read),
              in.readList(TransactionId::read),
              in.readList(ReportHistory.FarHalf::read));
      default -> throw new FormatException("unknown partition request: " + kind);
    };
  }
}
