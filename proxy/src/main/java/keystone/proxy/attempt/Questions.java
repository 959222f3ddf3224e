package keystone.proxy.attempt;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * What a limited user's serializable attempt has asked, so that a {@link Recheck} can tell whether
 * the answers have changed. Unlike a {@link ReadLog}, it may lie above the filter of rights.
 */
final class Questions {
  private static final int ENTRY_BYTES = 512;

  /** The stored graph at one version, without the attempt's own changes. */
  interface Version {
    /** The part that the user sees, in a statement that found so many names. */
    Read visible(ReadSpec spec, ReadInput input, int namesFound);

    Read whole(ReadSpec spec, ReadInput input);
  }

  /** Asks a question as the attempt did, with or without the filter of rights. */
  interface Asking {
    Read at(Version version, ReadSpec spec, ReadInput input);
  }

  /** A read of hidden data too, which has only told where to look for a scan's answer. */
  private record ShortCut(Question taken, Question scan, Asking asking) {}

  private final LongConsumer memory;
  private final Runnable checkpoint;
  private final long salt;
  private final List<Entry> entries = new ArrayList<>();
  private final List<ShortCut> shortCuts = new ArrayList<>(0);

  Questions(LongConsumer memory, Runnable checkpoint, long salt) {
    this.memory = memory;
    this.checkpoint = checkpoint;
    this.salt = salt;
  }

  static Asking visible(int namesFound) {
    return (version, spec, input) -> version.visible(spec, input, namesFound);
  }

  /**
   * Returns the same read, which notes what is taken from it.
   *
   * @param showsOwnChanges whether the attempt's writes may be part of its answer
   */
  Read note(ReadSpec spec, ReadInput input, Asking asking, boolean showsOwnChanges, Read read) {
    Entry entry = new Entry(spec, input, asking, showsOwnChanges, read);
    memory.accept(ENTRY_BYTES + entry.question.sizeBytes());
    entries.add(entry);
    return entry;
  }

  /** If that read's answer changes, the scan is asked in its place. */
  void noteShortCut(ReadSpec spec, ReadInput input, ReadSpec scan, Asking asking) {
    ShortCut cut =
        new ShortCut(new Question(spec, input), new Question(scan, ReadInput.NONE), asking);
    memory.accept(ENTRY_BYTES + cut.taken.sizeBytes() + cut.scan.sizeBytes());
    shortCuts.add(cut);
  }

  /** Whether every question has the same answer in the later version as in the attempt's own. */
  boolean holdAt(Version later, Version own) {
    return entries.stream().allMatch(entry -> entry.holdsAt(later, own))
        && shortCuts.stream()
            .allMatch(cut ->
                isSameWhole(cut.taken, Version::whole, later, own)
                    || isSameWhole(cut.scan, cut.asking, later, own));
  }

  /** Which rows a limit or an early end leaves is chance, so this compares them all. */
  private boolean isSameWhole(Question question, Asking asking, Version later, Version own) {
    ReadSpec spec = question.spec();
    ReadSpec all = spec.with(spec.filters(), spec.limit().unbounded(), withOrder(spec));
    RowDigest then =
        digest(asking.at(own, all, question.input()), new RowDigest(all, salt), Long.MAX_VALUE);
    return digest(asking.at(later, all, question.input()), then.another(), then.rows() + 1)
        .isSameAs(then);
  }

  private RowDigest digest(Read read, RowDigest empty, long enoughRows) {
    try (read) {
      empty.addFrom(read, enoughRows, _ -> checkpoint.run());
      return empty;
    }
  }

  private final class Entry extends WatchedRead {
    private static final Read CLOSED = Read.of(null);

    final Question question;
    private final Asking asking;

    /** Of the rows that were taken. Null if those were not the stored ones alone. */
    private final @Nullable RowDigest answer;

    /** Null unless any of the answer's rows would have done. */
    private final @Nullable TakenRows taken;

    private boolean hasEnded;

    Entry(ReadSpec spec, ReadInput input, Asking asking, boolean showsOwnChanges, Read read) {
      super(read);
      this.question = new Question(spec, input);
      this.asking = asking;
      this.answer = showsOwnChanges ? null : new RowDigest(spec, salt);
      Limit limit = spec.limit();
      this.taken = limit.orderBy() == Limit.ANY_ORDER && !limit.stable() ? new TakenRows() : null;
    }

    boolean holdsAt(Version later, Version own) {
      ReadSpec spec = question.spec();
      if (answer != null) {
        Read again = asking.at(later, spec, question.input());
        if (digest(again, answer.another(), answer.rows() + (hasEnded ? 1 : 0)).isSameAs(answer)) {
          return true;
        }
        if (hasEnded && !spec.limit().isBounded()) {
          return false;
        }
        if (taken != null && taken.areAllKept()) {
          ReadInput input = question.input();
          ReadSpec all = spec.with(spec.filters(), Limit.NONE, spec.projection());
          return taken.areAmong(
              asking.at(later, all, input),
              answer.another(),
              spec.isScan() ? 1 : input.size(),
              hasEnded ? spec.limit().rows() : 0,
              checkpoint);
        }
      }
      return isSameWhole(question, asking, later, own);
    }

    @Override
    public void close() {
      source.close();
      source = CLOSED;
    }

    @Override
    void taken(@Nullable Rows chunk) {
      if (chunk == null) {
        hasEnded = true;
      } else if (answer != null && taken != null) {
        long before = taken.sizeBytes();
        answer.add(chunk, taken);
        memory.accept(taken.sizeBytes() - before);
      } else if (answer != null) {
        answer.add(chunk);
      }
    }
  }

  /** A read's columns, with the property that decides which rows its limit leaves. */
  private static Projection withOrder(ReadSpec spec) {
    Projection columns = spec.projection();
    int orderBy = spec.limit().orderBy();
    return orderBy < 0 || columns.countOnly()
        ? columns
        : new Projection(
            columns.vertices(),
            columns.edgeIds(),
            IntStream.concat(IntStream.of(columns.properties()), IntStream.of(orderBy)).toArray(),
            columns.wholeRows(),
            false);
  }
}
