package keystone.store.read;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import keystone.blob.BlobException;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.store.column.Chunk;
import keystone.store.column.Shapes;
import keystone.store.memory.EntryEncoder;
import keystone.store.memory.MemoryTable;
import keystone.store.memory.Visibility;
import keystone.store.partition.Partition;
import keystone.store.segment.ListMask;
import keystone.store.tier.Fetches;
import keystone.store.tier.Tiers;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadReply;
import keystone.wire.storage.ReadReply.Reason;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers reads on one thread, without waiting for the writer or for cold data. Each target is
 * answered whole up to the reply's cursor, or refused: a refusal is never an empty answer.
 */
public final class PartitionReader {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReader.class);
  private static final TransactionId OWN = new TransactionId(0, 0);

  /**
   * A read of given vertices or edges that lacks only this much goes ahead of a storm: it is most
   * likely a write, or a warm query that met a dormant vertex.
   */
  static final int LOOKUP_PIECES = 4;

  /** An early deadline puts a lookup ahead of warm hops. */
  static final int LOOKUP_MILLIS = 5000;

  private static final int READS_PER_HEAT_SAMPLE = 16;

  private final Tiers tiers;
  private final ValueCache values;
  private final Shapes shapes;
  private final ReadLimits usualLimits;
  private final ReadLimits limitsBesideWrites;
  private final LongAdder readCount;

  private final Prefetcher prefetcher = new Prefetcher();
  private final int[] selection = new int[Chunk.MAX_ROWS];
  private final Function<Throwable, Reason> reasons = this::reasonFor;
  private long reads;
  private long firstAttempts;
  private long failures;

  /** Adds the reads that it serves, several at a time, to {@code readCount}. */
  public PartitionReader(
      Tiers tiers, ValueCache values, Shapes shapes, ReadLimits limits, LongAdder readCount) {
    this.readCount = readCount;
    this.tiers = tiers;
    this.values = values;
    this.shapes = shapes;
    this.usualLimits = limits;
    this.limitsBesideWrites = limits.besideWrites();
  }

  /**
   * The reply, or null if bytes have to be fetched first. In that case run the same task again, on
   * any reader, once {@link ReadTask#loaded} completes.
   */
  public @Nullable ReadReply read(ReadTask task) {
    if (task.fetches == null) {
      task.fetches = new Fetches(tiers);
    }
    task.forgetClosedCopies();
    Fetches fetches = task.fetches;
    boolean sampled = countRead();
    ReadAttempt attempt = newAttempt(task, fetches, sampled);
    if (!attempt.run()) {
      fetches.truncateWanted(0);
      task.partial = null;
      attempt = newAttempt(task, fetches, sampled);
      attempt.run();
    }
    task.youngPages = fetches.youngPages();
    if (task.attempts++ == 0 && ++firstAttempts % READS_PER_HEAT_SAMPLE == 0) {
      sampleLists(task);
    }
    task.partial = attempt.partial();
    if (fetches.wantedCount() == 0) {
      fetches.releaseRoom();
      task.fetches = null;
      return attempt.reply(tiers.holdsEverything());
    }
    task.coldReads += fetches.wantedCount();
    task.wantedBytes += fetches.wantedBytes();
    task.loading = fetches.loadIfRoom(urgencyOf(task, fetches), task.partialBytes(), task.charge);
    return null;
  }

  /** Makes a lookup, which counts as a read. */
  public ExistenceLookup lookUp(Partition partition, long version, VertexColumn vertices) {
    if (countRead()) {
      partition.heat().sample();
    }
    return new ExistenceLookup(new Fetches(tiers), partition, version, vertices);
  }

  /** Returns whether this read is one that counts towards heat. */
  private boolean countRead() {
    boolean sampled = ++reads % READS_PER_HEAT_SAMPLE == 0;
    if (sampled) {
      readCount.add(READS_PER_HEAT_SAMPLE);
    }
    return sampled;
  }

  private void sampleLists(ReadTask task) {
    ReadSpec spec = task.request.spec();
    if (!spec.isScan()) {
      long lists = spec instanceof ReadSpec.Expand hop ? ListChoice.of(hop).mask() : ListMask.ROWS;
      tiers.listHeat().sample(lists, task.partitions.length, task.youngPages);
    }
  }

  private ReadAttempt newAttempt(ReadTask task, Fetches fetches, boolean sampled) {
    return new ReadAttempt(task, newContext(task, fetches), values, prefetcher, reasons, sampled);
  }

  /** It carries on from the task's partial reply, if there is one. */
  private ReadContext newContext(ReadTask task, Fetches fetches) {
    Read request = task.request;
    ReadLimits limits = task.besideWrites ? limitsBesideWrites : usualLimits;
    int rowBudget =
        Math.clamp(
            limits.replyBytes() / Math.max(1, RowEmitter.fixedBytes(request.spec().projection())),
            1,
            task.attempts == 0 ? limits.rows() : limits.rows() * ReadLimits.COLD_FACTOR);
    if (task.partial != null) {
      return task.partial.context().resumed(selection, rowBudget, task.attempts);
    }
    int rowsPerTarget = request.spec() instanceof ReadSpec.Fetch ? 1 : 8;
    return new ReadContext(
        new Visibility(request.version(), request.verdicts()),
        fetches,
        shapes,
        ownChanges(request.ownChanges()),
        selection,
        new Rows(
            request.spec().projection(),
            Math.min(rowBudget, Math.min(task.partitions.length, 512) * rowsPerTarget)),
        task.besideTeams && !task.besideWrites ? limits.besideOthers() : limits,
        rowBudget,
        task.attempts);
  }

  /** Whether the node keeps all its data in memory. */
  public boolean holdsEverything() {
    return tiers.holdsEverything();
  }

  private static Urgency urgencyOf(ReadTask task, Fetches fetches) {
    Read request = task.request;
    long timeoutMillis = request.timeoutMillis();
    if (request.background()) {
      return new Urgency(Priority.BACKGROUND, timeoutMillis);
    }
    boolean isLookup =
        request.spec() instanceof ReadSpec.Fetch || request.input().partners() != null;
    if (isLookup && fetches.wantedCount() <= LOOKUP_PIECES) {
      return new Urgency(Priority.LOOKUP, Math.min(timeoutMillis, LOOKUP_MILLIS), request.team());
    }
    // A warm hop lacks something after a failover, just when cold ones crowd the store.
    boolean isWarm = !request.spec().isScan() && fetches.isUsuallyWarm();
    return new Urgency(isWarm ? Priority.LOOKUP : Priority.QUERY, timeoutMillis, request.team());
  }

  /** The reader's uncommitted changes, as a table in which all are committed. */
  private @Nullable MemoryTable ownChanges(List<Change> changes) {
    if (changes.isEmpty()) {
      return null;
    }
    MemoryTable table = new MemoryTable();
    EntryEncoder encoder = new EntryEncoder(shapes);
    int from = table.end();
    changes.forEach(change -> encoder.append(table, OWN, change));
    table.commit(from, table.end(), 0);
    return table;
  }

  private Reason reasonFor(Throwable failure) {
    if (failure instanceof BlobException blob
        && (blob.kind() == BlobException.Kind.THROTTLED
            || blob.kind() == BlobException.Kind.TIMED_OUT)) {
      return Reason.OVERLOADED;
    }
    if (Long.bitCount(++failures) == 1) {
      LOG.warn("refusing a read ({} so far): {}", failures, failure.toString());
    }
    return Reason.UNAVAILABLE;
  }
}
