package keystone.model.value;

import keystone.model.KeystoneException;

/** The largest values that operators and functions will build. */
public final class ValueLimits {
  public static final int LIST_ELEMENTS = 1 << 24;
  public static final int STRING_CHARS = 1 << 26;

  private static final long SEARCH_STEPS = 1L << 31;

  private ValueLimits() {}

  /** Returns the size of a list that is about to be built, unless it is too long. */
  public static int listSize(long elements) {
    if (elements > LIST_ELEMENTS) {
      throw listTooLong();
    }
    return (int) elements;
  }

  /** Refuses a string that is about to be built, if it is too long. */
  public static void checkString(long chars) {
    if (chars > STRING_CHARS) {
      throw new ValueTooLarge("A string cannot exceed " + STRING_CHARS + " characters");
    }
  }

  /** Refuses to search a text for a part when the worst case would hold the thread for long. */
  public static void checkSearch(long textChars, long partChars) {
    if (textChars * partChars > SEARCH_STEPS) {
      throw new ValueTooLarge("The text and the part that is sought in it are both too long");
    }
  }

  static KeystoneException listTooLong() {
    return new ValueTooLarge("A list cannot exceed " + LIST_ELEMENTS + " elements");
  }
}
