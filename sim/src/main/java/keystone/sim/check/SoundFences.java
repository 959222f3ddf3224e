package keystone.sim.check;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.Unique;
import keystone.model.change.Change;
import keystone.wire.Message;
import keystone.wire.storage.Prepare;

/**
 * No write commits across a change of the catalog that it had to know of (C1, C5). It compares
 * catalogs entry by entry, and makes no use of their own account of the rises.
 */
final class SoundFences {
  private final Map<TransactionId, Planned> undecided = new TreeMap<>();
  private final Set<TransactionId> decided = new HashSet<>();
  private final Map<Subject, Long> changedAt = new HashMap<>();

  private record Subject(boolean isType, int token) {}

  private record Planned(long version, Set<Subject> subjects) {}

  void onSend(Message message) {
    if (message instanceof Prepare prepare && !decided.contains(prepare.id())) {
      Planned planned =
          undecided.computeIfAbsent(
              prepare.id(), _ -> new Planned(prepare.snapshot(), new HashSet<>()));
      for (Change change : prepare.changes()) {
        planned.subjects.add(
            change instanceof Change.EdgeChange edge
                ? new Subject(true, edge.type())
                : new Subject(false, change.vertex().label()));
      }
    }
  }

  /** A commit may come before a change within one entry, so it is judged by the earlier entries. */
  void onEntry(Catalog before, Catalog after, ToLongFunction<TransactionId> commitVersion) {
    undecided
        .entrySet()
        .removeIf(write -> {
          boolean committed = commitVersion.applyAsLong(write.getKey()) > 0;
          if (committed) {
            decided.add(write.getKey());
            requireUpToDate(write.getKey(), write.getValue());
          }
          return committed;
        });
    if (after.version() != before.version()) {
      Set<Rule> known = rulesOf(before);
      rulesOf(after).stream()
          .filter(rule -> !known.contains(rule))
          .forEach(rule -> changedAt.put(rule.subject, after.version()));
    }
  }

  private void requireUpToDate(TransactionId id, Planned planned) {
    for (Subject subject : planned.subjects) {
      long changed = changedAt.getOrDefault(subject, 0L);
      if (changed > planned.version) {
        throw new AssertionError(
            "%s was planned at %d, and committed though the rules for %s changed at %d"
                .formatted(id, planned.version, subject, changed));
      }
    }
  }

  /** Something that every writer of the subject must follow. */
  private record Rule(Subject subject, List<?> what) {}

  private static Set<Rule> rulesOf(Catalog catalog) {
    Set<Rule> rules = new HashSet<>();
    for (Catalog.Fence fence : catalog.fences()) {
      List<?> closed = List.of("closed", fence.session());
      Arrays.stream(fence.labels())
          .forEach(label -> rules.add(new Rule(new Subject(false, label), closed)));
      Arrays.stream(fence.types())
          .forEach(type -> rules.add(new Rule(new Subject(true, type), closed)));
    }
    for (Index index : catalog.indexes()) {
      Subject subject = new Subject(index.onEdges(), index.labelOrType());
      if (index.selective()) {
        rules.add(new Rule(subject, List.of("selective", index.id())));
      }
      if (index.common() != null) {
        rules.add(new Rule(subject, List.of("common", index.id())));
      }
    }
    for (Unique unique : catalog.enforcedUniques()) {
      rules.add(
          new Rule(
              new Subject(unique.type().onEdges(), unique.label()),
              List.of("constraint", unique.id())));
    }
    return rules;
  }
}
