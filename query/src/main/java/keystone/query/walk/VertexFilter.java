package keystone.query.walk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * What a walk does at a vertex.
 *
 * @param denied those that no path may hold
 * @param terminal those at which a path is given, and goes no further
 * @param ending those at which a path is given, and goes on
 * @param allowed those through which a path may pass, beside the last two kinds
 * @param namesEnds whether only terminal and ending vertices end a path
 */
public record VertexFilter<T>(
    Predicate<T> denied,
    Predicate<T> terminal,
    Predicate<T> ending,
    Predicate<T> allowed,
    boolean namesEnds) {

  /** Whether a path is given, and whether it goes on. */
  record Verdict(boolean gives, boolean goesOn) {
    Verdict and(Verdict other) {
      return new Verdict(gives && other.gives, goesOn && other.goesOn);
    }
  }

  /**
   * One for each step of a sequence, written as in {@code +Account|-Closed|/Mule|>Bank:Foreign}. A
   * label without a sign is allowed, and so is any if the step allows none by name.
   */
  public static List<VertexFilter<List<String>>> ofLabels(List<String> steps) {
    List<Map<Character, List<List<String>>>> parsed =
        steps.stream().map(VertexFilter::bySign).toList();
    boolean namesEnds =
        parsed.stream().anyMatch(step -> step.containsKey('/') || step.containsKey('>'));
    return parsed.stream()
        .map(step ->
            new VertexFilter<>(
                anyOf(step.get('-'), false),
                anyOf(step.get('/'), false),
                anyOf(step.get('>'), false),
                anyOf(step.get('+'), true),
                namesEnds))
        .toList();
  }

  /** An empty set of allowed vertices allows all. */
  public static VertexFilter<VertexId> ofVertices(
      Set<VertexId> denied, Set<VertexId> terminal, Set<VertexId> ending, Set<VertexId> allowed) {
    return new VertexFilter<>(
        denied::contains,
        terminal::contains,
        ending::contains,
        vertex -> allowed.isEmpty() || allowed.contains(vertex),
        !terminal.isEmpty() || !ending.isEmpty());
  }

  /** A terminal vertex stops a path only once that is long enough to be given. */
  Verdict judge(T vertex, boolean isLongEnough) {
    if (denied.test(vertex)) {
      return new Verdict(false, false);
    }
    if (terminal.test(vertex)) {
      return new Verdict(true, !isLongEnough);
    }
    boolean ends = ending.test(vertex);
    boolean passes = ends || allowed.test(vertex);
    return new Verdict(ends || (passes && !namesEnds), passes);
  }

  /** For a start that is not filtered. */
  Verdict unjudged() {
    return new Verdict(!namesEnds, true);
  }

  private static Map<Character, List<List<String>>> bySign(String step) {
    Map<Character, List<List<String>>> bySign = new HashMap<>();
    for (FilterText.LabelItem item : FilterText.labels(step)) {
      List<List<String>> choices = bySign.computeIfAbsent(item.sign(), _ -> new ArrayList<>());
      if (!item.labels().isEmpty()) {
        choices.add(item.labels());
      }
    }
    return bySign;
  }

  private static Predicate<List<String>> anyOf(
      @Nullable List<List<String>> choices, boolean ifNone) {
    return labels ->
        choices == null || choices.isEmpty()
            ? ifNone
            : choices.stream().anyMatch(labels::containsAll);
  }
}
