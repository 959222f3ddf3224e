package keystone.proxy.feed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;
import org.jspecify.annotations.Nullable;

/**
 * Puts one epoch's feed records in order, within a bound on memory. An epoch that follows a stall
 * can be of any size. Each pass keeps the earliest records that fit, and notes where the rest of
 * each file begins, so that a later pass reads only the files that it needs.
 */
final class EpochMerge {
  private static final int RECORD_OVERHEAD_BYTES = 160;

  private final Files store;
  private final Predicate<FeedRecord> wanted;
  private final long windowBytes;
  private final List<Source> sources = new ArrayList<>();
  private final TreeMap<FeedKey, Held> window = new TreeMap<>();
  private long heldBytes;

  /** No record before this is wanted. */
  private FeedKey from;

  /** The earliest record that this pass has had no room for. */
  private @Nullable FeedKey limit;

  /** Gives the records of files. */
  interface Files {
    /** The next files may be asked for afterwards. */
    void read(ChangeFileRef file, List<ChangeFileRef> next, Consumer<FeedRecord> sink);
  }

  private static final class Source {
    final ChangeFileRef file;

    /** None of its records that are still to come is earlier. Null if there is none. */
    @Nullable FeedKey rest;

    Source(ChangeFileRef file) {
      this.file = file;
      this.rest = FeedKey.endOf(file.after());
    }
  }

  private record Held(FeedRecord record, Source source) {}

  EpochMerge(
      List<ChangeFileRef> files,
      Files store,
      FeedKey from,
      Predicate<FeedRecord> wanted,
      long windowBytes) {
    this.store = store;
    this.from = from;
    this.wanted = wanted;
    this.windowBytes = windowBytes;
    files.forEach(file -> sources.add(new Source(file)));
  }

  /** Gives each key once, and then null. */
  @Nullable FeedRecord next() {
    if (window.isEmpty() && !sources.isEmpty()) {
      fill();
    }
    return window.isEmpty() ? null : release(window.pollFirstEntry()).record;
  }

  long heldBytes() {
    return heldBytes;
  }

  private void fill() {
    sources.sort(Comparator.comparing(source -> requireNonNull(source.rest)));
    List<ChangeFileRef> files = sources.stream().map(source -> source.file).toList();
    limit = null;
    for (int at = 0; at < sources.size() && fits(requireNonNull(sources.get(at).rest)); at++) {
      Source source = sources.get(at);
      source.rest = null;
      store.read(source.file, files.subList(at + 1, files.size()), record -> offer(record, source));
    }
    sources.removeIf(source -> source.rest == null);
    from = Objects.requireNonNullElse(limit, from);
  }

  private void offer(FeedRecord record, Source source) {
    if (record.key().compareTo(from) < 0 || !wanted.test(record)) {
      return;
    }
    if (!fits(record.key())) {
      defer(record.key(), source);
    } else if (window.putIfAbsent(record.key(), new Held(record, source)) == null) {
      heldBytes += sizeOf(record);
      while (heldBytes > windowBytes && window.size() > 1) {
        Held last = release(window.pollLastEntry());
        limit = last.record.key();
        defer(limit, last.source);
      }
    }
  }

  private boolean fits(FeedKey key) {
    return limit == null || key.compareTo(limit) < 0;
  }

  private static void defer(FeedKey key, Source source) {
    if (source.rest == null || key.compareTo(source.rest) < 0) {
      source.rest = key;
    }
  }

  private Held release(Map.Entry<FeedKey, Held> entry) {
    heldBytes -= sizeOf(entry.getValue().record);
    return entry.getValue();
  }

  private static long sizeOf(FeedRecord record) {
    return RECORD_OVERHEAD_BYTES + (long) record.body().length;
  }
}
