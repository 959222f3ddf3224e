package keystone.bulk.table;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import keystone.bulk.cell.NumberStyle;
import org.jspecify.annotations.Nullable;

/**
 * How text files are written.
 *
 * @param delimiter null to take it from the header line
 * @param quoting whether a quote at the start of a cell encloses it. Null if nobody has said: then
 *     it does, but a {@link DoubtfulRecord} is refused
 * @param nullTexts cells that stand for no value, as an empty one does: each {@code TEXT} or {@code
 *     COLUMN=TEXT}
 * @param skippedLines how many lines come before each header
 * @param exported export wrote them, so nothing is guessed: every line after the first is a row
 */
public record ReadOptions(
    Charset encoding,
    @Nullable Character delimiter,
    @Nullable Boolean quoting,
    NumberStyle numbers,
    Set<String> nullTexts,
    int skippedLines,
    Choices choices,
    boolean exported) {
  /**
   * Which reading is meant, where a file may have two. Null if nobody has said, and then such a
   * file is refused.
   *
   * @param annotations whether {@code rdfs:label} ends in a role, in a header without an id column
   * @param quotedNulls whether a null text in quotes stands for no value too
   * @param backslashEscapes within quotes, a backslash escapes a quote or itself
   */
  public record Choices(
      @Nullable Boolean annotations, @Nullable Boolean quotedNulls, boolean backslashEscapes) {
    public static final Choices NONE = new Choices(null, null, false);
  }

  public static final ReadOptions EXPORT =
      new ReadOptions(
          StandardCharsets.UTF_8, ',', true, NumberStyle.PLAIN, Set.of(), 0, Choices.NONE, true);

  public static final ReadOptions DEFAULT =
      new ReadOptions(
          StandardCharsets.UTF_8, null, null, NumberStyle.PLAIN, Set.of(), 0, Choices.NONE, false);

  /** A backslash escapes only within quotes, and without quoting there are none. */
  boolean hasBackslashEscapes() {
    return choices.backslashEscapes && !Boolean.FALSE.equals(quoting);
  }

  /** Without quoting, the second half of a character, with which no decoded cell can start. */
  char quote() {
    return Boolean.FALSE.equals(quoting) ? Character.MIN_LOW_SURROGATE : '"';
  }

  /** No row is longer. An export's must hold the largest vertex, which grows as text. */
  public int maxRowChars() {
    return exported ? 32 << 20 : 8 << 20;
  }
}
