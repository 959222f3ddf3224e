package keystone.bulk.cell;

import keystone.model.Strings;

/** A value that its column cannot take. The reader adds the file, line and column. */
public final class BadCell extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_CHARS = 60;

  public BadCell(String message) {
    super(message, null, false, false);
  }

  /** A user's text, cut to size and on one line, for a message. */
  public static String quote(String text) {
    String start =
        text.length() > MAX_QUOTED_CHARS ? Strings.cut(text, MAX_QUOTED_CHARS) + "..." : text;
    return "'" + start.replaceAll("\\p{Cntrl}", "?") + "'";
  }
}
