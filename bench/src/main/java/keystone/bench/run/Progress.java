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

  /**
   * Judges a run.
   *
   * @param longestWithoutBuild the longest time without a completed build that ended in the run, or
   *     at its end
   */
  public List<String> stalls(
      Duration length, Duration longestWithoutBuild, Moves before, Moves after) {
    List<String> stalls = new ArrayList<>();
    if (longestWithoutBuild.compareTo(within) > 0) {
      stalls.add("no index was built for " + longestWithoutBuild.toSeconds() + " s");
    }
    long moves = after.completed - (after.completed < before.completed ? 0 : before.completed);
    if (moves < length.dividedBy(within)) {
      stalls.add(moves + " moves completed in " + length.toSeconds() + " s");
    } else if (after.oldest.compareTo(within) > 0) {
      stalls.add("a move has been under way for " + after.oldest.toSeconds() + " s");
    }
    return stalls;
  }
}
