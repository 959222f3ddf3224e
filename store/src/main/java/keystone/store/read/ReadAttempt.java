package keystone.store.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import keystone.model.io.FormatException;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.tier.Fetches;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import keystone.wire.storage.ReadReply.Reason;
import keystone.wire.storage.ReadReply.Refusal;
import org.jspecify.annotations.Nullable;

/** One pass over a read's targets, or over those that missed in the last. It never waits. */
final class ReadAttempt {
  /** A read that is kept short still gets this far, however long the thread was stopped. */
  private static final int SHORT_ROWS = 1024;

  private static final int SHORT_FETCH_BYTES = 256 << 10;

  /** A cold long list takes a round each for footers, its record, its directory and its chunks. */
  private static final int HELD_ROUNDS = 4;

  /** Every row has a cell for each, and rows are appended hundreds at a time. */
  private static final int MAX_PROPERTIES = 4096;

  private final ReadTask task;
  private final Resumption earlier;
  private final Shortcut shortcut;
  private final Read request;
  private final Projection projection;
  private final boolean isScan;
  private final boolean isStableScan;
  private final ReadContext context;
  private final Fetches fetches;
  private final Rows rows;
  private final TargetReader reader;
  private final Prefetcher prefetcher;
  private final Function<Throwable, Reason> reasons;
  private final boolean sampled;
  private final int enoughRows;
  private final long enoughExamined;
  private final List<Refusal> refused = new ArrayList<>();
  private final IntList missed = new IntArrayList();
  private boolean progressed;
  private @Nullable ReadCursor next;

  /** Only a sampled one counts towards its partitions' heat. */
  ReadAttempt(
      ReadTask task,
      ReadContext context,
      ValueCache values,
      Prefetcher prefetcher,
      Function<Throwable, Reason> reasons,
      boolean sampled) {
    this.prefetcher = prefetcher;
    this.reasons = reasons;
    this.task = task;
    this.context = context;
    this.sampled = sampled;
    request = task.request;
    projection = request.spec().projection();
    isScan = request.spec().isScan();
    isStableScan = isScan && request.spec().isStableScan();
    fetches = context.fetches;
    rows = context.rows;
    earlier = Resumption.decode(request.cursor().within(), request.spec());
    shortcut = new Shortcut(context, earlier, task.shortcutLookups);
    Limit limit = request.spec().limit();
    long firstRows = limit.isBounded() ? limit.enoughRows() : Limit.FIRST_STABLE_ROWS;
    // Later partitions of a stable scan have only rows that come after these.
    long stableRows = limit.isBounded() ? firstRows : grown(firstRows);
    enoughRows = isStableScan ? Math.clamp(stableRows, 1, context.rowBudget) : context.rowBudget;
    boolean isAlone = !task.besideTeams && !task.besideWrites;
    int factor = context.attempt > 0 && isAlone ? ReadLimits.COLD_FACTOR : 1;
    enoughExamined = Math.min(context.limits.examinedRows(), Long.MAX_VALUE / factor) * factor;
    context.firstStepRows = isStableScan ? grown(firstRows) : context.rowBudget;
    if (isScan && limit.enoughRows() < Long.MAX_VALUE) {
      context.openingRows = grown(firstRows);
      context.earlierShortRounds = 2 * earlier.replies();
    }
    TargetReader byRows =
        switch (request.spec()) {
          case ReadSpec.Fetch fetch
              when CachedFetchReader.suits(fetch, request.input().vertices()) ->
              new CachedFetchReader(context, values, fetch, request.input());
          case ReadSpec.Fetch fetch -> new FetchReader(context, fetch, request.input());
          case ReadSpec.Expand expand -> new ExpandReader(context, expand, request.input());
          case ReadSpec.Scan scan -> new ScanReader(context, shortcut, scan);
          case ReadSpec.EdgeScan scan -> new EdgeScanReader(context, shortcut, scan);
        };
    Counted counted = isScan ? Counted.by(request.spec()) : null;
    reader = counted == null ? byRows : new CountReader(context, counted, byRows);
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
      // A scan learns from its first partition what the others will need.
      if ((target - first) % Prefetcher.BATCH == (isScan ? 1 : 0)) {
        @Nullable PartitionView[] views = Prefetcher.views(task.partitions, target);
        if (isScan) {
          reader.prefetch(views);
        } else {
          prefetcher.touch(request, views, target, reader.atHand(views, target), reader.onlyTag());
        }
      }
      readTarget(target);
    }
    return true;
  }

  /** What the next attempt can keep: the targets that lacked nothing, if it came to them all. */
  ReadTask.@Nullable Partial partial() {
    return missed.isEmpty() || next != null || isScan
        ? null
        : new ReadTask.Partial(context, refused, missed);
  }

  ReadReply reply(boolean holdsEverything) {
    task.replyBytes = context.replyBytes;
    return new ReadReply(
        request.requestId(),
        rows,
        // A scan's indexes and bounds pass over changes without meeting them.
        isScan ? request.version() : context.visibility.newestSeen(),
        context.visibility.undecided(),
        refused,
        next,
        holdsEverything,
        task.coldReads);
  }

  private void readTarget(int target) {
    if (projection.properties().length > MAX_PROPERTIES) {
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
    Position start = target == request.cursor().target() ? earlier.position() : null;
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
      task.failure = task.failure == null ? failure : task.failure;
      refused.add(new Refusal(target, reasons.apply(failure)));
    } else if (fetches.wantedCount() > wantedBefore && !isScan) {
      rows.truncate(groupsBefore);
      context.replyBytes = bytesBefore;
      missed.add(target);
    } else if (isStableScan) {
      rows.nameInput(groupsBefore, target);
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
        if (wantedBefore == 0 && progressed && context.attempt > 1 && holdsEnough()) {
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

  /** The next reply must fetch again whatever this one fetched for targets that it leaves. */
  private boolean holdsEnough() {
    long roundBytes = context.limits.fetchBytes();
    return fetches.heldBytes() / HELD_ROUNDS >= roundBytes || !fetches.hasRoomFor(roundBytes);
  }

  private boolean isFull() {
    int size = projection.countOnly() ? rows.groupCount() : rows.size();
    return size >= enoughRows
        || rows.size() >= CountReader.MOST_ROWS
        || context.examinedRows >= enoughExamined
        || context.isOutOfBytes()
        || shortcut.isWaiting()
        || (task.isTimeUp != null && hasHadItsTurn(task.isTimeUp));
  }

  /** A later attempt is not cut short, since what was fetched for it would be dropped. */
  private boolean hasHadItsTurn(BooleanSupplier isTimeUp) {
    if (fetches.wantedCount() > 0) {
      return task.besideTeams && fetches.wantedBytes() >= SHORT_FETCH_BYTES;
    }
    return progressed
        && context.attempt == 0
        && context.examinedRows + rows.size() >= SHORT_ROWS
        && isTimeUp.getAsBoolean();
  }

  /** What a scan that began by aiming for so many rows should aim for by now. */
  private int grown(long firstRows) {
    if (earlier.replies() == Resumption.GROWING_REPLIES || firstRows >= context.rowBudget) {
      return context.rowBudget;
    }
    long least = earlier.replies() == 0 ? 1 : Limit.FIRST_STABLE_ROWS;
    return Math.clamp(Math.max(firstRows, least) << 3 * earlier.replies(), 1, context.rowBudget);
  }

  private void endAt(int target, @Nullable Position position) {
    byte[] within =
        new Resumption(position, earlier.replies() + 1, shortcut.isStopped(), shortcut.bound())
            .encode(request.spec());
    next = new ReadCursor(target, within);
  }
}
