package keystone.bulk.cell;

import java.util.regex.Pattern;

/**
 * Finds the places in a cell of CSV at which a spreadsheet may see a formula start. One that splits
 * at semicolons or tabs takes no notice of the quotes around a cell, so those marks and line breaks
 * count as well as the cell's start.
 */
public final class Formulas {
  private static final String SIGNS = "-=+@－＝＋＠";
  private static final String SEPARATORS = ";\t\r\n";
  private static final Pattern NOTHING_TO_RUN = Pattern.compile("[-+][0-9. ]*+");

  private Formulas() {}

  /** Whether a spreadsheet could do more with the text than show it, or take it for a number. */
  public static boolean mayRun(String text) {
    return nextStart(text, 0, true) >= 0 && !NOTHING_TO_RUN.matcher(text).matches();
  }

  /**
   * The text with an apostrophe at each such place, which makes a spreadsheet show what follows.
   *
   * @param atStart false if a sign at its start is a number's or a date's
   */
  public static String guarded(String text, boolean atStart) {
    StringBuilder guarded = new StringBuilder();
    int copied = 0;
    for (int at = nextStart(text, 0, atStart); at >= 0; at = nextStart(text, at, false)) {
      guarded.append(text, copied, at).append('\'');
      copied = at;
    }
    return guarded.append(text, copied, text.length()).toString();
  }

  /** Where the next piece begins that has only spaces and quotes before a sign, or -1. */
  private static int nextStart(String text, int from, boolean fromIsAStart) {
    int start = fromIsAStart ? from : -1;
    for (int at = from; at < text.length(); at++) {
      char c = text.charAt(at);
      if (c <= ';' && SEPARATORS.indexOf(c) >= 0) {
        start = at + 1;
      } else if (start >= 0 && SIGNS.indexOf(c) >= 0) {
        return start;
      } else if (start >= 0 && c > ' ' && c != '"' && c != '\u0085' && !Character.isSpaceChar(c)) {
        start = -1;
      }
    }
    return -1;
  }
}
