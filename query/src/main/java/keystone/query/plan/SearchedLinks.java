package keystone.query.plan;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the links of a selector's pattern that are searched by length, so that their paths are
 * never all listed.
 *
 * <p>Once the rest of the pattern is matched, a path that is not among a link's first cannot be
 * part of a whole path that is. That holds for several links too, if no choice in one limits
 * another.
 */
final class SearchedLinks {
  /** Up to this many repetitions, listing costs less than a search for each pair of ends. */
  private static final int MOST_LISTED = 6;

  private final Builder builder;
  private final PathPattern pattern;
  private final List<Mentions> terms;

  private SearchedLinks(Builder builder, PathPattern pattern, @Nullable Expression where) {
    this.builder = builder;
    this.pattern = pattern;
    this.terms = Expressions.conjuncts(where).stream().map(Mentions::of).toList();
  }

  /** Their positions, in a pattern all of whose parts have names. */
  static BitSet of(Builder builder, PathPattern pattern, @Nullable Expression where) {
    return new SearchedLinks(builder, pattern, where).choose();
  }

  /** Whether a long link would be listed, or searched for each vertex that another reaches. */
  static boolean areNotEnough(PathPattern pattern, BitSet searched) {
    return pattern.links().stream().filter(SearchedLinks::isLong).count()
        > Math.min(1, searched.cardinality());
  }

  static boolean isLong(PathPattern.Link link) {
    return mostRepeats(link) > MOST_LISTED;
  }

  private BitSet choose() {
    BitSet chosen = new BitSet();
    if (!builder.context.uses(Optimisation.MEETING_SEARCHES)
        || terms.stream().anyMatch(term -> term.unrepeatable)) {
      return chosen;
    }
    List<Integer> longestFirst =
        positions()
            .boxed()
            .sorted(Comparator.<Integer>comparingInt(link -> mostRepeats(link)).reversed())
            .toList();
    for (int link : longestFirst) {
      if (canBeSearched(link) && chosen.stream().allMatch(other -> areIndependent(link, other))) {
        chosen.set(link);
      }
    }
    return chosen;
  }

  private boolean canBeSearched(int link) {
    Set<String> own = variablesOf(link);
    // Only a link of one edge can have its far end bound by what it reaches.
    return mostRepeats(link) > MOST_LISTED
        && !(pattern.links().get(link) instanceof PathPattern.Group group
            && group.body().links().size() > 1)
        && own.stream().noneMatch(builder.scope::has)
        && positions()
            .allMatch(other ->
                other == link
                    || Collections.disjoint(
                        own, new Mentions().add(pattern.links().get(other)).variables));
  }

  private boolean areIndependent(int one, int other) {
    return !typesOf(one).intersects(typesOf(other))
        && terms.stream()
            .noneMatch(term ->
                term.variables.contains(pattern.variable())
                    || (!Collections.disjoint(term.variables, variablesOf(one))
                        && !Collections.disjoint(term.variables, variablesOf(other))));
  }

  private IntStream positions() {
    return IntStream.range(0, pattern.links().size());
  }

  private int mostRepeats(int link) {
    return mostRepeats(pattern.links().get(link));
  }

  private static int mostRepeats(PathPattern.Link link) {
    return switch (link) {
      case PathPattern.Relationship edge -> edge.repeat() == null ? 1 : edge.repeat().max();
      case PathPattern.Group group -> group.repeat().max();
    };
  }

  private Set<String> variablesOf(int link) {
    return MatchPattern.variablesOf(pattern.links().get(link));
  }

  private BitSet typesOf(int link) {
    PathPattern.Link syntax = pattern.links().get(link);
    BitSet types = new BitSet();
    for (PathPattern.Link step :
        syntax instanceof PathPattern.Group group ? group.body().links() : List.of(syntax)) {
      LabelExpression test = ((PathPattern.Relationship) step).types();
      types.or(builder.context.matchingTypes(test == null ? new LabelExpression.Wildcard() : test));
    }
    return types;
  }
}
