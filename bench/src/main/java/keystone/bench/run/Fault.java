package keystone.bench.run;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Something to do to a Keystone cluster during the measured run.
 *
 * @param untilSeconds when it is undone; the same as its start if it is done once and left
 * @param subject a process's name, {@code leader}, {@code follower} or {@code all}; two of them and
 *     a slash for {@code CUT}; a shell command for {@code RUN}; or a number
 */
public record Fault(double atSeconds, double untilSeconds, Action action, String subject) {
  private static final Pattern ONCE =
      Pattern.compile("(\\d+(?:\\.\\d+)?):(?:(kill|pause|resume|run):(.+)|up)", Pattern.DOTALL);
  private static final Pattern HELD =
      Pattern.compile(
          "(\\d+)-(\\d+):(late|lossy|slow_disk|stall|pause|kill|cut(?=:[^/]+/[^/]+$)"
              + "|throttle(?=:(?:100|\\d\\d?)$)|(?:scans|idle)(?=:\\d{1,4}$)):(.+)");

  /** {@code UP} starts whichever processes are missing. The last four are {@code Slowdown}s. */
  public enum Action {
    KILL,
    PAUSE,
    RESUME,
    UP,
    RUN,
    CUT,
    /** The blob service answers 503 to this percentage of requests. */
    THROTTLE,
    /** So many clients each scan the whole graph, again and again. */
    SCANS,
    /** So many transactions stay open, and do nothing. */
    IDLE,
    LATE,
    LOSSY,
    SLOW_DISK,
    STALL
  }

  public Fault(double atSeconds, Action action, String subject) {
    this(atSeconds, atSeconds, action, subject);
  }

  /** Reads the value of {@code --at}. */
  public static Fault parse(String text) {
    Matcher held = HELD.matcher(text);
    if (held.matches() && Double.parseDouble(held.group(1)) < Double.parseDouble(held.group(2))) {
      return new Fault(
          Double.parseDouble(held.group(1)),
          Double.parseDouble(held.group(2)),
          action(held.group(3)),
          held.group(4));
    }
    Matcher once = ONCE.matcher(text);
    if (!once.matches()) {
      throw new IllegalArgumentException(
          "expected SECOND:kill|pause|resume:NAME, SECOND:up, SECOND:run:COMMAND,"
              + " FROM-TO:late|lossy|slow_disk|stall|pause|kill:NAME, FROM-TO:cut:NAME/NAME,"
              + " FROM-TO:throttle:PERCENT or FROM-TO:scans|idle:COUNT");
    }
    double atSeconds = Double.parseDouble(once.group(1));
    return once.group(2) == null
        ? new Fault(atSeconds, Action.UP, "")
        : new Fault(atSeconds, action(once.group(2)), once.group(3));
  }

  private static Action action(String word) {
    return Action.valueOf(word.toUpperCase(Locale.ROOT));
  }

  /** Whether it lasts for a span of seconds, and is then undone. */
  public boolean isHeld() {
    return untilSeconds > atSeconds;
  }

  public String label() {
    return (action.name().toLowerCase(Locale.ROOT) + " " + subject).strip();
  }

  boolean namesProcesses() {
    return switch (action) {
      case UP, RUN, THROTTLE, SCANS, IDLE -> false;
      case KILL, PAUSE, RESUME, CUT, LATE, LOSSY, SLOW_DISK, STALL -> true;
    };
  }

  boolean needsAgent() {
    return switch (action) {
      case CUT, LATE, LOSSY, SLOW_DISK -> true;
      case KILL, PAUSE, RESUME, UP, RUN, STALL, THROTTLE, SCANS, IDLE -> false;
    };
  }
}
