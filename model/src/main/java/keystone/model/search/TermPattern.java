package keystone.model.search;

import java.util.Arrays;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.Transition;
import org.jspecify.annotations.Nullable;

/**
 * The terms that a deterministic automaton accepts: those within an edit distance, or that fit
 * wildcards, a regular expression or a range. It travels as its transitions, so that storage nodes
 * parse and compile nothing.
 */
public final class TermPattern implements TermSet {
  private static final int DEAD = -1;

  /** With more, the table is left out, so that a pattern's size goes by that of its message. */
  private static final int MOST_CELLS_PER_TRANSITION = 16;

  private final Automaton automaton;
  private final boolean readsBytes;
  private final @Nullable CharacterRunAutomaton table;

  /**
   * Takes an automaton without dead states.
   *
   * @param readsBytes whether its input is a term's bytes, and not the code points of their UTF-8
   */
  public TermPattern(Automaton automaton, boolean readsBytes) {
    this.automaton = automaton;
    this.readsBytes = readsBytes;
    long cells = (long) automaton.getNumStates() * automaton.getStartPoints().length;
    table =
        cells <= (long) MOST_CELLS_PER_TRANSITION * automaton.getNumTransitions()
            ? new CharacterRunAutomaton(automaton)
            : null;
  }

  public long sizeBytes() {
    return automaton.ramBytesUsed() + (table == null ? 0 : table.ramBytesUsed());
  }

  @Override
  public int match(byte[] term, int length) {
    return walk(term, 0, length, null);
  }

  /**
   * It keeps the state after each byte of the term before, and goes on from the last that they
   * share.
   */
  @Override
  public Cursor cursor() {
    int[] states = new int[TermDictionary.MAX_TERM_BYTES + 1];
    return (term, shared, length) -> {
      int from = shared;
      while (!readsBytes && from > 0 && (term[from] & 0xC0) == 0x80) {
        from--;
      }
      return walk(term, from, length, states);
    };
  }

  private int walk(byte[] term, int from, int length, int @Nullable [] states) {
    int state = states == null ? 0 : states[from];
    for (int at = from; at < length; ) {
      int symbol = Byte.toUnsignedInt(term[at++]);
      if (symbol >= 0x80 && !readsBytes) {
        int following = Integer.numberOfLeadingZeros(~symbol << 24) - 1;
        if (at + following > length) {
          return length + 1;
        }
        for (symbol &= 0x3F >> following; following > 0; following--) {
          symbol = symbol << 6 | (term[at++] & 0x3F);
        }
      }
      state = table == null ? automaton.step(state, symbol) : table.step(state, symbol);
      if (state == DEAD) {
        return at;
      }
      if (states != null) {
        states[at] = state;
      }
    }
    return automaton.isAccept(state) ? MATCH : length + 1;
  }

  /** Every term between the two starts with what they share, and then a byte between theirs. */
  @Override
  public boolean mayOverlap(byte[] first, byte[] last) {
    int shared = Arrays.mismatch(first, last);
    if (shared < 0 || shared == first.length) {
      return mayStartWith(first);
    }
    byte[] start = Arrays.copyOf(first, shared + 1);
    while (!mayStartWith(start)) {
      if (start[shared]++ == last[shared]) {
        return false;
      }
    }
    return true;
  }

  private boolean mayStartWith(byte[] start) {
    int ruledOutAt = match(start, start.length);
    return ruledOutAt == MATCH || ruledOutAt > start.length;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeByte(2);
    out.writeBoolean(readsBytes);
    out.writeVarInt(automaton.getNumStates());
    Transition transition = new Transition();
    for (int state = 0; state < automaton.getNumStates(); state++) {
      out.writeBoolean(automaton.isAccept(state));
      int count = automaton.initTransition(state, transition);
      out.writeVarInt(count);
      for (int i = 0; i < count; i++) {
        automaton.getNextTransition(transition);
        out.writeVarInt(transition.dest);
        out.writeVarInt(transition.min);
        out.writeVarInt(transition.max);
      }
    }
  }

  static TermPattern read(ByteReader in) {
    boolean readsBytes = in.readBoolean();
    Automaton automaton = new Automaton();
    for (int left = in.readCount(); left > 0; left--) {
      automaton.createState();
    }
    for (int state = 0; state < automaton.getNumStates(); state++) {
      automaton.setAccept(state, in.readBoolean());
      for (int left = in.readCount(); left > 0; left--) {
        automaton.addTransition(state, in.readVarInt(), in.readVarInt(), in.readVarInt());
      }
    }
    automaton.finishState();
    return new TermPattern(automaton, readsBytes);
  }
}
