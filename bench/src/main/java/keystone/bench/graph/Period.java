package keystone.bench.graph;

/** A span of time in seconds since 1970, from inclusive to exclusive. */
public record Period(int fromSeconds, int toSeconds) {
  private static final int DAY_SECONDS = 86_400;

  /** When the generated history ends (2026-01-01). The benchmark's own writes come after it. */
  public static final int END_SECONDS = 1_767_225_600;

  public static final Period YEAR = lastDays(365);
  public static final Period HALF_YEAR = lastDays(180);
  public static final Period RECENT = lastDays(18);
  static final Period BEFORE_RECENT = new Period(YEAR.fromSeconds, RECENT.fromSeconds);

  private static Period lastDays(int days) {
    return new Period(END_SECONDS - days * DAY_SECONDS, END_SECONDS);
  }

  public int lengthSeconds() {
    return toSeconds - fromSeconds;
  }

  double shareOfYear() {
    return (double) lengthSeconds() / YEAR.lengthSeconds();
  }
}
