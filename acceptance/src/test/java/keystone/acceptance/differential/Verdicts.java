package keystone.acceptance.differential;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import keystone.acceptance.Servers;

/**
 * Judges Keystone's answers by Neo4j's, and prints each difference as it is found.
 *
 * <p>Neo4j is always asked the very statement first. Its answer is set aside only if Neo4j itself
 * then contradicts it, by giving exactly Keystone's.
 */
final class Verdicts {
  enum Verdict {
    /** Neo4j gives Keystone's answer when it is told to end each clause before the next. */
    EAGER,
    /** Neo4j gives Keystone's answer to the same question in other words. */
    RESTATED,
    /** Neo4j's other runtime gives Keystone's answer. */
    OTHER_RUNTIME,
    DIFFERENT
  }

  private static final String EAGERLY = "updateStrategy=eager ";
  private static final String LEGACY = "runtime=legacy ";

  private final Map<Verdict, List<String>> found = new EnumMap<>(Verdict.class);

  /** The statement must leave no change behind, since it may run several times. */
  void judge(String context, Servers.Reply ours, String statement, String restated) {
    ours.differenceFromNeo4j(statement)
        .ifPresent(difference -> add(verdict(ours, statement, restated), context, difference));
  }

  /** Notes a difference that nothing can excuse, if there is one. Returns whether there is none. */
  boolean agree(String context, Optional<String> difference) {
    difference.ifPresent(text -> add(Verdict.DIFFERENT, context, text));
    return difference.isEmpty();
  }

  synchronized List<String> of(Verdict verdict) {
    return List.copyOf(found.getOrDefault(verdict, List.of()));
  }

  private static Verdict verdict(Servers.Reply ours, String statement, String restated) {
    if (ours.differenceFromNeo4j(EAGERLY + statement).isEmpty()) {
      return Verdict.EAGER;
    }
    if (!restated.equals(statement) && ours.differenceFromNeo4j(EAGERLY + restated).isEmpty()) {
      return Verdict.RESTATED;
    }
    return ours.differenceFromNeo4j(LEGACY + EAGERLY + restated).isEmpty()
        ? Verdict.OTHER_RUNTIME
        : Verdict.DIFFERENT;
  }

  private synchronized void add(Verdict verdict, String context, String difference) {
    String text = context + ": " + difference;
    System.out.println(verdict + " " + text);
    found.computeIfAbsent(verdict, none -> new ArrayList<>()).add(text);
  }
}
