package keystone.bench.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether index builds and moves kept completing through a run.
 *
 * @param within how long either may take
 */
public record Progress(Duration within) {
  /**
   * What the directory's leader says of moves.
   *
   * @param completed under this leader, so an election sets it back
   * @param oldest the age of the oldest one under way
   */
  public record Moves(long completed, Duration oldest) {}

  /** How long no move can become too old, given the age of the oldest one now. */
  public Duration untilNextLook(Duration oldest) {
    Duration left = within.minus(oldest);
    return (left.isNegative() ? within.dividedBy(2) : left).plusMillis(1);
  }

  /**
   * Judges a run.
   *
   * @param longestWithoutBuild the longest time without a completed build that ended in the run, or
   *     at its end
   * @param looks at the run's start, whenever {@link #untilNextLook} said so, and at its end
   */
  public List<String> stalls(Duration length, Duration longestWithoutBuild, List<Moves> looks) {
    List<String> stalls = new ArrayList<>();
    if (longestWithoutBuild.compareTo(within) > 0) {
      stalls.add("no index was built for " + longestWithoutBuild.toSeconds() + " s");
    }
    long moves = 0;
    Duration oldest = Duration.ZERO;
    for (int i = 1; i < looks.size(); i++) {
      long before = looks.get(i - 1).completed;
      Moves now = looks.get(i);
      moves += now.completed - (now.completed < before ? 0 : before);
      oldest = now.oldest.compareTo(oldest) > 0 ? now.oldest : oldest;
    }
    if (moves < length.dividedBy(within)) {
      stalls.add(moves + " moves completed in " + length.toSeconds() + " s");
    } else if (oldest.compareTo(within) > 0) {
      stalls.add("a move was under way for " + oldest.toSeconds() + " s");
    }
    return stalls;
  }
}
