package keystone.proxy.attempt;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.KeystoneException;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * All that an attempt has asked of storage, with a digest of all that it was given. If a later
 * snapshot gives the same answers, the attempt would have run in the same way there (I5).
 */
final class ReadLog {
  private static final long MOST_BYTES = 16 << 20;
  private static final int ENTRY_BYTES = 512;
  private static final Read CLOSED = Read.of(null);

  // No question waits for another's answer, so they are asked together, within these bounds.
  private static final int MOST_OPEN_READS = 64;
  private static final long MOST_OPEN_ROWS = 4_096;

  /** Reads at one snapshot. */
  interface Storage {
    Read open(ReadSpec planned, ReadInput input, List<Change> own);
  }

  private final MemoryBudget.Account memory;
  private final Lifeline lifeline;
  private final List<Entry> entries = new ArrayList<>();
  private long chargedBytes;
  private boolean isLost;

  ReadLog(MemoryBudget.Account memory, Lifeline lifeline) {
    this.memory = memory;
    this.lifeline = lifeline;
  }

  boolean isWhole() {
    return !isLost;
  }

  /** The attempt has learnt something that cannot be asked again. */
  void lose() {
    isLost = true;
    entries.clear();
    memory.release(chargedBytes);
    chargedBytes = 0;
  }

  /** The same read, which notes what is taken from it. */
  Read note(ReadSpec planned, ReadInput input, List<Change> own, Read read) {
    if (isLost) {
      return read;
    }
    Entry entry = new Entry(planned, input, own, read);
    if (!tryToCharge(ENTRY_BYTES + entry.question.sizeBytes() + entry.own.remaining())) {
      lose();
      return read;
    }
    entries.add(entry);
    return entry;
  }

  /**
   * Asks everything again, and returns the first read whose answer differs. If there is none, the
   * reads that are still open go on in this storage.
   */
  @Nullable ChangedRead moveTo(Storage storage) {
    ArrayDeque<Read> unchecked = new ArrayDeque<>();
    Map<Entry, Read> resumed = new LinkedHashMap<>();
    try {
      int asked = 0;
      long openRows = 0;
      for (Entry entry : entries) {
        while (asked < entries.size()
            && unchecked.size() < MOST_OPEN_READS
            && openRows < MOST_OPEN_ROWS) {
          Entry next = entries.get(asked++);
          unchecked.add(next.askAgain(storage));
          openRows += next.answer.rows();
        }
        if (!givesTheSame(unchecked.element(), entry)) {
          return new ChangedRead(entry.question, lifeline.loop().nowNanos() - entry.openedNanos);
        }
        if (entry.isOpen) {
          resumed.put(entry, unchecked.remove());
        } else {
          unchecked.remove().close();
        }
        openRows -= entry.answer.rows();
      }
      resumed.forEach(Entry::goOnWith);
      resumed.clear();
      return null;
    } finally {
      unchecked.forEach(Read::close);
      resumed.values().forEach(Read::close);
    }
  }

  /** Takes no more rows than the attempt has, unless they differ. */
  private boolean givesTheSame(Read read, Entry entry) {
    RowDigest answer = entry.answer.another();
    long enoughRows = entry.answer.rows() + (entry.isWhole ? 1 : 0);
    answer.addFrom(read, enoughRows, _ -> lifeline.checkpoint());
    return answer.isSameAs(entry.answer);
  }

  /** A transaction that fits in memory must not fail for its log. */
  private boolean tryToCharge(long bytes) {
    if (chargedBytes + bytes > MOST_BYTES) {
      return false;
    }
    try {
      memory.charge(bytes);
    } catch (KeystoneException noRoom) {
      return false;
    }
    chargedBytes += bytes;
    return true;
  }

  private final class Entry extends WatchedRead {
    final Question question;
    final ByteBuffer own;
    final RowDigest answer;
    final long openedNanos = lifeline.loop().nowNanos();
    boolean isOpen = true;

    /** False if the executor has not waited for the end. */
    boolean isWhole;

    Entry(ReadSpec planned, ReadInput input, List<Change> own, Read read) {
      super(read);
      this.question = new Question(planned, input);
      this.own = Question.encode(out -> ChangeCodec.writeAll(out, own));
      this.answer = new RowDigest(planned, lifeline.loop().random().nextLong());
    }

    Read askAgain(Storage storage) {
      return storage.open(
          question.spec(), question.input(), ChangeCodec.readAll(Question.decoder(own)));
    }

    void goOnWith(Read rest) {
      source.close();
      source = rest;
    }

    @Override
    public void close() {
      isOpen = false;
      goOnWith(CLOSED);
    }

    @Override
    void taken(@Nullable Rows chunk) {
      if (chunk == null) {
        isWhole = true;
      } else if (!isLost) {
        answer.add(chunk);
      }
    }
  }
}
