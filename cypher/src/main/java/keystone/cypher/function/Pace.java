package keystone.cypher.function;

/** Counts the small steps of long work, and makes a checkpoint after each so many. */
public final class Pace {
  /** A step is about one comparison, so these take well under a millisecond. */
  static final int STEPS_PER_CHECKPOINT = 1 << 16;

  private final Environment environment;
  private long steps;

  public Pace(Environment environment) {
    this.environment = environment;
  }

  public void spend(long more) {
    steps += more;
    if (steps >= STEPS_PER_CHECKPOINT) {
      steps = 0;
      environment.checkpoint();
    }
  }

  /** For a library that cannot pause by itself: each character that it reads is a step. */
  CharSequence of(String text) {
    return new CharSequence() {
      @Override
      public char charAt(int index) {
        spend(1);
        return text.charAt(index);
      }

      @Override
      public int length() {
        return text.length();
      }

      @Override
      public CharSequence subSequence(int start, int end) {
        return of(text.substring(start, end));
      }

      @Override
      public String toString() {
        return text;
      }
    };
  }
}
