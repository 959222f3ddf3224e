package keystone.wire.storage;

import java.util.Optional;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * What a storage node holds and has done, for operators. It answers {@link Request} at its core
 * address. Counts run from the start of the process.
 *
 * @param build the version of Keystone that it runs
 */
public record NodeStatus(
    String build, Memory memory, Tiers tiers, Log log, Work work, Bucket bucket)
    implements Message {
  /** Asks a node for its status. */
  public record Request() implements Message {
    @Override
    public int tag() {
      return StorageTags.NODE_STATUS;
    }

    @Override
    public void write(ByteWriter out) {}
  }

  /**
   * The two budgets, and their use.
   *
   * @param storedBytes the size of the objects that the node serves, wherever they are
   */
  public record Memory(
      long storedBytes,
      long segmentBudgetBytes,
      long footerBytes,
      long residentBytes,
      long cacheBytes,
      long unflushedBudgetBytes,
      long unflushedBytes) {}

  /** How many of its partitions are wholly in memory, at least on its disk, and neither. */
  public record Tiers(
      long resident, long onDisk, long onDemand, long coldReads, long coldReadBytes) {}

  /** The write-ahead log. */
  public record Log(long sizeBytes, long writtenBytes, long syncs) {}

  /**
   * Background work. All but the first two are as things stand now.
   *
   * @param firstSetAside one of the jobs that have failed and been set aside, with its cause, or
   *     empty
   */
  public record Work(
      long flushes,
      long merges,
      long joinsRunning,
      long objectsToDelete,
      long jobsSetAside,
      String firstSetAside) {
    /** What an operator must look into, if anything. */
    public Optional<String> trouble() {
      return jobsSetAside == 0
          ? Optional.empty()
          : Optional.of(
              "jobs that failed and are set aside: %d, such as %s"
                  .formatted(jobsSetAside, firstSetAside));
    }
  }

  /**
   * How the node finds its bucket.
   *
   * @param proven whether it has lately found the bucket to be this cluster's, and so writes there
   * @param fault why it is not, or that an endpoint has not answered for a while. Otherwise empty
   * @param firstMissing the name of one of the objects that the bucket lacks, or empty
   */
  public record Bucket(boolean proven, String fault, long missingObjects, String firstMissing) {
    /** What an operator must put right, if anything. */
    public Optional<String> trouble() {
      if (!fault.isEmpty()) {
        return Optional.of(fault);
      }
      return missingObjects == 0
          ? Optional.empty()
          : Optional.of(
              "the bucket lacks %d of the objects that it needs, such as %s"
                  .formatted(missingObjects, firstMissing));
    }
  }

  public static NodeStatus read(ByteReader in) {
    return new NodeStatus(
        in.readString(),
        new Memory(
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong()),
        new Tiers(
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong()),
        new Log(in.readVarLong(), in.readVarLong(), in.readVarLong()),
        new Work(
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readString()),
        new Bucket(in.readBoolean(), in.readString(), in.readVarLong(), in.readString()));
  }

  @Override
  public int tag() {
    return StorageTags.NODE_STATUS_REPLY;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeString(build);
    writeAll(
        out,
        memory.storedBytes,
        memory.segmentBudgetBytes,
        memory.footerBytes,
        memory.residentBytes,
        memory.cacheBytes,
        memory.unflushedBudgetBytes,
        memory.unflushedBytes);
    writeAll(
        out, tiers.resident, tiers.onDisk, tiers.onDemand, tiers.coldReads, tiers.coldReadBytes);
    writeAll(out, log.sizeBytes, log.writtenBytes, log.syncs);
    writeAll(
        out, work.flushes, work.merges, work.joinsRunning, work.objectsToDelete, work.jobsSetAside);
    out.writeString(work.firstSetAside);
    out.writeBoolean(bucket.proven);
    out.writeString(bucket.fault);
    out.writeVarLong(bucket.missingObjects);
    out.writeString(bucket.firstMissing);
  }

  private static void writeAll(ByteWriter out, long... values) {
    for (long value : values) {
      out.writeVarLong(value);
    }
  }
}
