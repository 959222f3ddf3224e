package keystone.model.io;

/**
 * The table of format levels, numbered from 1. A release that changes any message or stored format
 * adds one at the end, and gates each change by it, as docs/formats.md shows.
 */
public enum Level {
  /** All formats of the first release that had levels, and the stored data of those before it. */
  FIRST,

  /** What the fixes of release 0.3.1 changed. */
  SECOND,

  /** What release 0.4.0 changed. */
  THIRD,

  /** What the fixes of release 0.4.1 changed. */
  FOURTH;

  /** The number of this build's own level. */
  public static final int NEWEST = values().length;

  /** Marks a reader or a writer whose bytes belong to no level, and so cannot be gated by one. */
  static final int NONE = -1;

  public int number() {
    return ordinal() + 1;
  }

  /** Whether what this level brought is in force at the level of that number. */
  public boolean isIn(int level) {
    return required(level) >= number();
  }

  static int required(int level) {
    if (level == NONE) {
      throw new IllegalStateException("these bytes show no format level: see docs/formats.md");
    }
    return level;
  }
}
