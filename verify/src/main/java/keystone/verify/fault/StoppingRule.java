package keystone.verify.fault;

import java.util.List;
import java.util.Set;

/**
 * When a member of the directory may outlast its SIGTERM (P9a).
 *
 * @param size how many members there are, running or not
 * @param cutLinks pairs of a member and one that its calls do not reach
 */
record StoppingRule(
    int size, List<String> running, List<String> stopping, Set<List<String>> cutLinks) {
  boolean letsStay(String member) {
    int quorum = size / 2 + 1;
    List<String> others =
        running.stream().filter(other -> !other.equals(member) && reaches(member, other)).toList();
    boolean quorumIsLost = 1 + others.size() < quorum;
    if (size < 3 || quorumIsLost || stopping.containsAll(others)) {
      return false;
    }
    // It can count only on those that it hears, and that will not go before it.
    List<String> staying =
        others.stream()
            .filter(other -> areLinked(member, other))
            .filter(other ->
                !stopping.contains(other) || running.indexOf(other) > running.indexOf(member))
            .toList();
    return staying.stream()
        .noneMatch(
            leader -> staying.stream().filter(other -> areLinked(leader, other)).count() >= quorum);
  }

  private boolean areLinked(String one, String other) {
    return reaches(one, other) && reaches(other, one);
  }

  private boolean reaches(String from, String to) {
    return from.equals(to) || !cutLinks.contains(List.of(from, to));
  }
}
