package keystone.model;

/**
 * Keeps strings well formed. UTF-8 cannot hold half of a surrogate pair, so a string with one would
 * be hashed and compared as one text, and stored as another.
 */
public final class Strings {
  private Strings() {}

  public static boolean isWellFormed(String text) {
    return text.codePoints().noneMatch(c -> Character.getType(c) == Character.SURROGATE);
  }

  /** Its start, of at most so many UTF-16 units, with no character cut in half. */
  public static String cut(CharSequence text, int maxChars) {
    return text.subSequence(0, boundaryAt(text, maxChars)).toString();
  }

  /** The last place between two characters that is not past an index. */
  public static int boundaryAt(CharSequence text, int index) {
    if (index >= text.length()) {
      return text.length();
    }
    return index > 0 && Character.isSurrogatePair(text.charAt(index - 1), text.charAt(index))
        ? index - 1
        : index;
  }
}
