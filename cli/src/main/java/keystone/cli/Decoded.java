package keystone.cli;

/** Guards text that the JVM has decoded by the locale, putting U+FFFD for what it could not. */
public final class Decoded {
  private Decoded() {}

  /** Returns the text, unless some of it was lost. */
  public static String require(String text, String what) {
    if (text.indexOf('\uFFFD') >= 0) {
      throw new BadFlags(
          "%s is not text in the locale's encoding, %s. Use UTF-8, with a locale for it in LC_ALL"
              .formatted(what, System.getProperty("native.encoding")));
    }
    return text;
  }
}
