package keystone.store.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import keystone.blob.BlobException;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.io.FormatException;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.store.column.Chunk;
import keystone.store.column.Shapes;
import keystone.store.memory.EntryEncoder;
import keystone.store.memory.MemoryTable;
import keystone.store.memory.Visibility;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.tier.Fetches;
import keystone.store.tier.Tiers;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import keystone.wire.storage.ReadReply.Reason;
import keystone.wire.storage.ReadReply.Refusal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers reads on one thread, without locks and without waiting. Each target is answered whole up
 * to the reply's cursor, or refused: a refusal is never an empty answer.
 */
public final class PartitionReader {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReader.class);
  private static final TransactionId OWN = new TransactionId(0, 0);
  private static final byte[] AT_START = {};

  /**
   * A read of given vertices or edges that lacks only this much goes ahead of a storm: it is most
   * likely a write, or a warm query that met a dormant vertex.
   */
  private static final int LOOKUP_PIECES = 4;

  /** An early deadline puts a lookup ahead of warm hops. */
  private static final int LOOKUP_MILLIS = 5000;

  /** A read that is kept short still gets this far, however long the thread was stopped. */
  private static final int SHORT_ROWS = 1024;

  private static final int SHORT_FETCH_BYTES = 256 << 10;
  private static final int READS_PER_HEAT_SAMPLE = 16;

  /** Fetched bytes are dropped with the reply, so a read that has some is let use more of them. */
  private static final int COLD_BUDGET_FACTOR = 8;

  /** Every row has a cell for each, and rows are appended hundreds at a time. */
  private static final int MAX_PROPERTIES = 4096;

  private final Tiers tiers;
  private final ValueCache values;
  private final Shapes shapes;
  private final ReadLimits limits;
  private final LongAdder readCount;

  private final Prefetcher prefetcher = new Prefetcher();
  private final int[] selection = new int[Chunk.MAX_ROWS];
  private long reads;
  private long failures;

  /** Adds the reads that it serves, several at a time, to {@code readCount}. */
  public PartitionReader(
      Tiers tiers, ValueCache values, Shapes shapes, ReadLimits limits, LongAdder readCount) {
    this.readCount = readCount;
    this.tiers = tiers;
    this.values = values;
    this.shapes = shapes;
    this.limits = limits;
  }

  /**
   * The reply, or null if bytes have to be fetched first. In that case run the same task again, on
   * any reader, once {@link ReadTask#loaded} completes.
   */
  public @Nullable ReadReply read(ReadTask task) {
    if (task.fetches == null) {
      task.fetches = new Fetches(tiers);
    }
    Fetches fetches = task.fetches;
    boolean sampled = ++reads % READS_PER_HEAT_SAMPLE == 0;
    if (sampled) {
      readCount.add(READS_PER_HEAT_SAMPLE);
    }
    Attempt attempt = new Attempt(task, newContext(task, fetches), sampled);
    if (!attempt.run()) {
      fetches.truncateWanted(0);
      task.partial = null;
      attempt = new Attempt(task, newContext(task, fetches), sampled);
      attempt.run();
    }
    task.attempts++;
    task.partial = attempt.partial();
    if (fetches.wantedCount() == 0) {
      return attempt.reply();
    }
    task.coldReads += fetches.wantedCount();
    task.wantedBytes += fetches.wantedBytes();
    task.loading = fetches.loadIfRoom(urgencyOf(task, fetches), task.partialBytes());
    return null;
  }

  /** It carries on from the task's partial reply, if there is one. */
  private ReadContext newContext(ReadTask task, Fetches fetches) {
    Read request = task.request;
    int rowBudget =
        Math.clamp(
            limits.replyBytes() / Math.max(1, RowEmitter.fixedBytes(request.spec().projection())),
            1,
            task.attempts == 0 ? limits.rows() : limits.rows() * COLD_BUDGET_FACTOR);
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
        limits,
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
    // A warm hop lacks its window after a failover, just when cold ones crowd the store.
    boolean isWarm = !request.spec().isScan() && fetches.wantsOnlyYoung();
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

  /**
   * One pass over the targets. After its first miss it goes on only to learn what else to fetch.
   */
  private final class Attempt {
    private final ReadTask task;
    private final Read request;
    private final ReadContext context;
    private final Fetches fetches;
    private final Rows rows;
    private final TargetReader reader;
    private final boolean sampled;
    private final List<Refusal> refused = new ArrayList<>();
    private final IntList missed = new IntArrayList();
    private boolean progressed;
    private @Nullable ReadCursor next;

    Attempt(ReadTask task, ReadContext context, boolean sampled) {
      this.task = task;
      this.context = context;
      this.sampled = sampled;
      request = task.request;
      fetches = context.fetches;
      rows = context.rows;
      reader =
          switch (request.spec()) {
            case ReadSpec.Fetch fetch
                when CachedFetchReader.suits(fetch, request.input().vertices()) ->
                new CachedFetchReader(context, values, fetch, request.input());
            case ReadSpec.Fetch fetch -> new FetchReader(context, fetch, request.input());
            case ReadSpec.Expand expand -> new ExpandReader(context, expand, request.input());
            case ReadSpec.Scan scan -> new ScanReader(context, scan);
            case ReadSpec.EdgeScan scan -> new EdgeScanReader(context, scan);
          };
    }

    /**
     * Returns false if it resumed a partial reply, and could not finish its targets in this one. A
     * cursor cannot name those that are left, so the read must then start again.
     */
    boolean run() {
      if (task.partial != null) {
        refused.addAll(task.partial.refused());
        IntList targets = task.partial.missed();
        for (int at = 0; at < targets.size() && next == null; at++) {
          readTarget(targets.getInt(at));
        }
        return next == null;
      }
      int first = request.cursor().target();
      for (int target = first; target < task.partitions.length && next == null; target++) {
        if ((target - first) % Prefetcher.BATCH == 0) {
          @Nullable PartitionView[] views = Prefetcher.views(task.partitions, target);
          if (request.spec().isScan()) {
            reader.prefetch(views);
          } else {
            prefetcher.touch(request, views, target, reader.atHand(views, target));
          }
        }
        readTarget(target);
      }
      return true;
    }

    /** What the next attempt can keep: the targets that lacked nothing, if it came to them all. */
    ReadTask.@Nullable Partial partial() {
      return missed.isEmpty() || next != null || request.spec().isScan()
          ? null
          : new ReadTask.Partial(context, refused, missed);
    }

    ReadReply reply() {
      return new ReadReply(
          request.requestId(),
          rows,
          // A scan's indexes and bounds pass over changes without meeting them.
          request.spec().isScan() ? request.version() : context.visibility.newestSeen(),
          context.visibility.undecided(),
          refused,
          next,
          tiers.holdsEverything(),
          task.coldReads);
    }

    private void readTarget(int target) {
      if (request.spec().projection().properties().length > MAX_PROPERTIES) {
        refused.add(new Refusal(target, Reason.TOO_LARGE));
        return;
      }
      Partition partition = task.partitions[target];
      PartitionView view = partition == null ? null : partition.viewAt(request.version());
      if (partition == null || view == null) {
        refused.add(new Refusal(target, partition == null ? Reason.WRONG_COPY : Reason.TOO_OLD));
        return;
      }
      if (sampled) {
        partition.heat().sample();
      }
      int groupsBefore = rows.groupCount();
      int wantedBefore = fetches.wantedCount();
      long bytesBefore = context.replyBytes;
      byte[] within = target == request.cursor().target() ? request.cursor().within() : AT_START;
      Position start = within.length > 0 ? Position.decode(within) : null;
      Throwable failure;
      try {
        failure = readSteps(partition, view.seenBy(context.visibility), target, start);
      } catch (FormatException corrupt) {
        failure = corrupt;
      }
      if (context.hiddenRows > 0) {
        partition.noteHiddenRows(context.hiddenRows);
        context.hiddenRows = 0;
      }
      if (failure != null) {
        rows.truncate(groupsBefore);
        fetches.truncateWanted(wantedBefore);
        refused.add(new Refusal(target, reasonFor(failure)));
      } else if (fetches.wantedCount() > wantedBefore && !request.spec().isScan()) {
        rows.truncate(groupsBefore);
        context.replyBytes = bytesBefore;
        missed.add(target);
      }
    }

    /**
     * Steps until the target ends or fails, or the reply or the round is full. Returns the failure.
     */
    private @Nullable Throwable readSteps(
        Partition partition, PartitionView view, int target, @Nullable Position start) {
      Position position = start;
      do {
        if (isFull()) {
          endAt(target, position);
          return null;
        }
        int groupsBefore = rows.groupCount();
        int wantedBefore = fetches.wantedCount();
        Position reached = reader.step(partition, view, target, position);
        Throwable failure = fetches.takeFailure();
        if (failure != null) {
          return failure;
        }
        if (fetches.wantedCount() > wantedBefore) {
          if (wantedBefore == 0 && progressed && context.attempt > 1) {
            // Hand over what has been read, rather than hold more and more fetched bytes.
            rows.truncate(groupsBefore);
            fetches.truncateWanted(0);
            endAt(target, position);
            return null;
          }
          // A reply ends in the first target that it cannot finish, so that one is fetched first.
          position = reader.ahead();
        } else {
          reader.confirm();
          progressed = true;
          position = reached;
        }
      } while (position != null);
      return null;
    }

    private boolean isFull() {
      int size = request.spec().projection().countOnly() ? rows.groupCount() : rows.size();
      return size >= context.rowBudget
          || context.examinedRows >= limits.examinedRows()
          || context.isOutOfBytes()
          || (task.isTimeUp != null && hasHadItsTurn(task.isTimeUp));
    }

    /** A later attempt is not cut short, since what was fetched for it would be dropped. */
    private boolean hasHadItsTurn(BooleanSupplier isTimeUp) {
      if (fetches.wantedCount() > 0) {
        return fetches.wantedBytes() >= SHORT_FETCH_BYTES;
      }
      return progressed
          && context.attempt == 0
          && context.examinedRows + rows.size() >= SHORT_ROWS
          && isTimeUp.getAsBoolean();
    }

    private void endAt(int target, @Nullable Position position) {
      next = new ReadCursor(target, position == null ? AT_START : position.encode());
    }
  }
}
