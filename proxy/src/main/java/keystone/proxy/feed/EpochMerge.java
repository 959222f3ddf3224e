package keystone.proxy.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.FeedBlock;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;
import org.jspecify.annotations.Nullable;

/**
 * Puts one epoch's feed records in order, within a bound on memory (D7). An epoch that follows a
 * stall can be of any size. Each round reads the earliest blocks of all its files that fit in a
 * window. Only if more blocks overlap than fit are their latest records dropped, and read again.
 */
final class EpochMerge {
  private static final int READS_AT_ONCE = 128;
  private static final int MIN_HEAD_BYTES = 16 << 10;
  private static final int INDEX_ENTRY_BYTES = 128;
  private static final int MIN_INDEX_ENTRIES = 8;

  private final FeedFile.Store store;
  private final FeedRange wanted;
  private final long windowBytes;
  private final LongConsumer onMemory;
  private final int headBytes;
  private final long indexEntries;
  private final List<Source> sources = new ArrayList<>();
  private final TreeMap<FeedKey, Held> window = new TreeMap<>();
  private long heldBytes;

  /** It doubles with each round, so that a query which stops early has read little. */
  private long roundBytes;

  /** The window has every record that is still to come before this. */
  private FeedKey horizon = FeedKey.endOf(0);

  private FeedKey given = FeedKey.endOf(0);

  private static final class Source {
    final ChangeFileRef file;

    /** Its records before this have been given, or are in the window, or are not wanted. */
    FeedKey rest;

    /** A stretch of its wanted blocks. */
    List<FeedBlock> known = List.of();

    Source(ChangeFileRef file, FeedKey rest) {
      this.file = file;
      this.rest = rest;
    }

    /** Null if the index must be read to tell. */
    @Nullable FeedBlock next() {
      return known.isEmpty() || rest.isBefore(known.getFirst().first())
          ? null
          : known.stream().filter(block -> rest.isBefore(block.end())).findFirst().orElse(null);
    }
  }

  private record Held(FeedRecord record, Source source) {}

  /** A read of adjacent blocks, or with null of the file's head. */
  private record Step(Source source, @Nullable FeedBlock blocks) {}

  /** The listener is told, before each read and after each round, how much memory is needed. */
  EpochMerge(
      List<ChangeFileRef> files,
      FeedFile.Store store,
      FeedRange wanted,
      long windowBytes,
      LongConsumer onMemory) {
    this.store = store;
    this.wanted = wanted;
    this.windowBytes = windowBytes;
    this.onMemory = onMemory;
    files.forEach(
        file -> sources.add(new Source(file, wanted.firstFrom(FeedKey.endOf(file.after())))));
    long shareBytes = windowBytes / 8 / Math.max(1, files.size());
    headBytes = Math.clamp(shareBytes, MIN_HEAD_BYTES, ArchiveReader.PIECE_BYTES);
    indexEntries = Math.max(MIN_INDEX_ENTRIES, shareBytes / INDEX_ENTRY_BYTES);
    roundBytes = windowBytes / 8;
  }

  /** Gives each key once, and then null. */
  @Nullable FeedRecord next() {
    while (horizon.isBefore(window.isEmpty() ? FeedKey.PAST_ALL : window.firstKey())) {
      runRound();
    }
    if (window.isEmpty()) {
      return null;
    }
    given = window.firstKey();
    return release(window.pollFirstEntry()).record;
  }

  long heldBytes() {
    return heldBytes;
  }

  private void runRound() {
    List<Step> steps =
        plan(Math.min(roundBytes, Math.max(windowBytes / 2, windowBytes - heldBytes)));
    roundBytes = Math.min(2 * roundBytes, windowBytes);
    long comingBytes = steps.stream().mapToLong(this::memoryFor).sum();
    ArrayDeque<FeedFile> started = new ArrayDeque<>();
    int unstarted = 0;
    for (Step step : steps) {
      onMemory.accept(heldBytes + comingBytes);
      while (unstarted < steps.size() && started.size() < READS_AT_ONCE) {
        started.add(start(steps.get(unstarted++)));
      }
      if (step.blocks == null) {
        open(step.source, started.remove());
      } else {
        started.remove().read(step.blocks, record -> offer(record, step.source));
      }
      comingBytes -= memoryFor(step);
    }
    onMemory.accept(heldBytes);
    horizon =
        sources.stream()
            .map(source -> source.rest)
            .min(Comparator.naturalOrder())
            .orElse(FeedKey.PAST_ALL);
  }

  /** Takes the earliest blocks that fit, and at least one. Their sources move past them. */
  private List<Step> plan(long roomBytes) {
    PriorityQueue<Source> earliest =
        new PriorityQueue<>(Comparator.comparing(source -> source.rest));
    earliest.addAll(sources);
    List<Step> steps = new ArrayList<>();
    Map<Source, Integer> latestSteps = new HashMap<>();
    while (!earliest.isEmpty() && earliest.element().rest.isBefore(FeedKey.PAST_ALL)) {
      Source source = earliest.remove();
      FeedBlock block = source.next();
      Step step = new Step(source, block);
      roomBytes -= memoryFor(step);
      if (roomBytes < 0 && !steps.isEmpty()) {
        break;
      }
      int latest = latestSteps.getOrDefault(source, -1);
      FeedBlock before = latest < 0 ? null : steps.get(latest).blocks;
      if (block != null
          && before != null
          && before.endOffset() == block.offset()
          && before.sizeBytes() + block.sizeBytes() <= ArchiveReader.PIECE_BYTES) {
        steps.set(latest, new Step(source, before.through(block)));
      } else {
        latestSteps.put(source, steps.size());
        steps.add(step);
      }
      if (block != null) {
        pass(source, block);
        earliest.add(source);
      }
    }
    return steps;
  }

  private int memoryFor(Step step) {
    return step.blocks == null
        ? Math.min(headBytes, step.source.file.sizeBytes())
        : step.blocks.heldBytes();
  }

  private FeedFile start(Step step) {
    FeedBlock blocks = step.blocks;
    return blocks == null
        ? new FeedFile(step.source.file, store, 0, memoryFor(step))
        : new FeedFile(
            step.source.file,
            store,
            blocks.offset(),
            Math.min(blocks.sizeBytes(), memoryFor(step)));
  }

  /** Reads the index, and the blocks that have come with it. Most files have no more. */
  private void open(Source source, FeedFile head) {
    List<FeedBlock> blocks =
        head.readIndex().stream()
            .filter(block ->
                source.rest.isBefore(block.end())
                    && block.first().version() <= source.file.through()
                    && wanted.firstFrom(block.first()).isBefore(block.end()))
            .limit(indexEntries)
            .toList();
    source.known = blocks;
    FeedKey first = blocks.isEmpty() ? FeedKey.PAST_ALL : blocks.getFirst().first();
    if (source.rest.isBefore(first)) {
      source.rest = wanted.firstFrom(first);
    }
    List<FeedBlock> fetched = blocks.stream().takeWhile(head::hasFetched).toList();
    fetched.forEach(block -> pass(source, block));
    fetched.forEach(block -> head.read(block, record -> offer(record, source)));
  }

  /** Call it before the block is read, since a record that is dropped takes the source back. */
  private void pass(Source source, FeedBlock block) {
    if (block.end().version() > source.file.through()) {
      source.rest = FeedKey.PAST_ALL;
      source.known = List.of();
    } else {
      source.rest = wanted.firstFrom(block.end());
    }
  }

  private void offer(FeedRecord record, Source source) {
    if (given.isBefore(record.key())
        && wanted.includes(record)
        && window.putIfAbsent(record.key(), new Held(record, source)) == null) {
      heldBytes += record.heldBytes();
      while (heldBytes > windowBytes && window.size() > 1) {
        Held last = release(window.pollLastEntry());
        if (last.record.key().isBefore(last.source.rest)) {
          last.source.rest = last.record.key();
        }
      }
    }
  }

  private Held release(Map.Entry<FeedKey, Held> entry) {
    heldBytes -= entry.getValue().record.heldBytes();
    return entry.getValue();
  }
}
