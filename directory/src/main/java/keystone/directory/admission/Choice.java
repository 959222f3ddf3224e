package keystone.directory.admission;

import java.util.Comparator;
import java.util.List;
import keystone.directory.admission.AdmissionMessages.Standing;
import keystone.wire.directory.Standstill;

/** Which log all members adopt, once they have compared theirs. */
sealed interface Choice {
  record Adopt(Standing owner) implements Choice {}

  record Wait(Standstill standstill) implements Choice {}

  /**
   * Takes the highest log that no witness refutes, once it is vouched for. Within the faults that
   * are covered, that is the highest of all, since it holds whatever anyone has been told.
   *
   * @param standings every member's. Of equal logs, the first is taken
   */
  static Choice among(List<Standing> standings) {
    List<Long> clusters =
        standings.stream()
            .map(Standing::assessment)
            .filter(Assessment::hasNodes)
            .map(Assessment::clusterId)
            .distinct()
            .toList();
    if (clusters.size() > 1) {
      return repair("its members' folders belong to different clusters. Empty the wrong ones");
    }
    Standing best =
        standings.stream()
            .filter(each -> clusters.isEmpty() || clusters.contains(each.assessment().clusterId()))
            .max(
                Comparator.comparing((Standing each) ->
                        each.assessment().verdict() != Assessment.Verdict.REFUTED)
                    .thenComparing(Standing::end))
            .orElseThrow();
    // No node can vouch for a log that names none, so it waits for those of the other logs.
    for (Standing other : best.assessment().hasNodes() ? List.<Standing>of() : standings) {
      if (other.assessment().verdict() == Assessment.Verdict.UNDECIDED) {
        return new Wait(new Standstill(other.assessment().reason(), false));
      }
    }
    String reason = best.assessment().reason();
    return switch (best.assessment().verdict()) {
      case VOUCHED -> new Adopt(best);
      case UNDECIDED -> new Wait(new Standstill(reason, false));
      case REFUTED ->
          repair(
              "it would go back in time: "
                  + reason
                  + ". Start a member on a folder that is up to date, or restore a backup into a new cluster");
    };
  }

  private static Choice repair(String reason) {
    return new Wait(new Standstill(reason, true));
  }
}
