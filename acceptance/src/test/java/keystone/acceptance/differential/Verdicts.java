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
    /**
     * Neo4j gives Keystone's answer to writes when it is told to end each clause before the next.
     */
    EAGER,
    /** Neo4j gives Keystone's answer to the same read in other words. */
    RESTATED,
    /** Neo4j's other runtime gives Keystone's answer to the very same read. */
    OTHER_RUNTIME,
    DIFFERENT
  }

  private static final String EAGERLY = "updateStrategy=eager ";
  private static final String LEGACY = "runtime=legacy ";

  private final Map<Verdict, List<String>> found = new EnumMap<>(Verdict.class);

  /** Takes a statement that only reads, and the same in other words. */
  void judgeRead(String context, Servers.Reply ours, String statement, String restated) {
    ours.differenceFromNeo4j(statement)
        .ifPresent(difference -> add(verdict(ours, statement, restated), context, difference));
  }

  /** Takes a sequence of writes that is rolled back, since it may run twice. */
  void judgeSequence(String context, Servers.Reply ours, String statement) {
    ours.differenceFromNeo4j(statement)
        .ifPresent(difference -> {
          boolean agreed = ours.differenceFromNeo4j(EAGERLY + statement).isEmpty();
          add(agreed ? Verdict.EAGER : Verdict.DIFFERENT, context, difference);
        });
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
    if (!restated.equals(statement) && ours.differenceFromNeo4j(restated).isEmpty()) {
      return Verdict.RESTATED;
    }
    return ours.differenceFromNeo4j(LEGACY + statement).isEmpty()
        ? Verdict.OTHER_RUNTIME
        : Verdict.DIFFERENT;
  }

  private synchronized void add(Verdict verdict, String context, String difference) {
    String text = context + ": " + difference;
    System.out.println(verdict + " " + text);
    found.computeIfAbsent(verdict, none -> new ArrayList<>()).add(text);
  }
}
