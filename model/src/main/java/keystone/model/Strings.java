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

  /**
   * For comparing any text with keywords. {@link String#toLowerCase} takes quadratic time in some
   * other letters, such as a sigma.
   */
  public static String lowerAscii(String text) {
    return shifted(text, 'A', 'a');
  }

  public static String upperAscii(String text) {
    return shifted(text, 'a', 'A');
  }

  private static String shifted(String text, char from, char to) {
    char[] chars = text.toCharArray();
    for (int i = 0; i < chars.length; i++) {
      int letter = chars[i] - from;
      chars[i] = letter >= 0 && letter <= 'z' - 'a' ? (char) (to + letter) : chars[i];
    }
    return new String(chars);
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
