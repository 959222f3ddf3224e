package keystone.query.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keystone.cypher.ast.Clause;
import keystone.query.procedure.Procedures;
import org.jspecify.annotations.Nullable;

/**
 * The writing calls that rows would reach from some clause without waiting, and the clauses that
 * they pass. It grows backwards.
 */
final class WayToCalls {
  // Last first.
  private final List<Clause> calls = new ArrayList<>();
  // In order, and independent of each other.
  private final List<Clause> clauses = new ArrayList<>();
  // The writes among those that could as well be made after all the calls.
  private final List<Clause> mayWait = new ArrayList<>();

  /** For a subquery that lies just before it, and cannot postpone the writes outside it. */
  WayToCalls copy() {
    WayToCalls copy = new WayToCalls();
    copy.calls.addAll(calls);
    copy.clauses.addAll(clauses);
    return copy;
  }

  void clear() {
    calls.clear();
    clauses.clear();
    mayWait.clear();
  }

  /** Whether it leads to no call that the clauses before it must see. */
  boolean isEmpty() {
    return calls.stream().noneMatch(WayToCalls::isSeen);
  }

  /** Takes writes off it that have been postponed since it was copied. */
  WayToCalls without(Predicate<Clause> isPostponed) {
    clauses.removeIf(isPostponed);
    return this;
  }

  void addCall(Clause call) {
    calls.add(call);
  }

  /**
   * Adds a clause, and returns whether rows may still pass all of them in turn. Where that takes a
   * write to be postponed, the write leaves the way and is given to the consumer.
   *
   * @param onlyWrites whether it binds nothing, and passes each row on as it is
   */
  boolean add(Builder builder, Clause clause, boolean onlyWrites, Consumer<Clause> postpone) {
    boolean canWait =
        onlyWrites
            && effects(builder, List.of(clause)).mayFollow(effects(builder, clauses).addAll(calls));
    postponeEach(write -> !areIndependent(builder, List.of(clause, write)), postpone);

    clauses.addFirst(clause);
    boolean independent = areIndependent(builder, clauses);
    if (canWait && independent) {
      mayWait.add(clause);
    } else if (canWait) {
      postpone.accept(clauses.removeFirst());
    }
    return independent || canWait;
  }

  /** Postpones the writes that these reads must not see, and returns whether none is left. */
  boolean hideWritesFrom(Builder builder, Effects reads, Consumer<Clause> postpone) {
    postponeEach(write -> effects(builder, List.of(write)).disturbs(reads), postpone);
    return !effects(builder, clauses).disturbs(reads);
  }

  private void postponeEach(Predicate<Clause> isInTheWay, Consumer<Clause> postpone) {
    for (Clause write : mayWait.stream().filter(isInTheWay).toList()) {
      mayWait.removeIf(each -> isSame(each, write));
      clauses.removeIf(each -> isSame(each, write));
      postpone.accept(write);
    }
  }

  /** The last call that the clauses before it must see, and that writes what is read. */
  @Nullable Clause lastToDisturb(Builder builder, Effects reads) {
    return calls.stream()
        .filter(call -> isSeen(call) && effects(builder, List.of(call)).disturbs(reads))
        .findFirst()
        .orElse(null);
  }

  boolean hasCall(Clause call) {
    return calls.stream().anyMatch(each -> isSame(each, call));
  }

  /** Only {@code apoc.atomic} is seen by more than its own arguments. */
  private static boolean isSeen(Clause call) {
    return Mentions.of(call).procedures.stream().anyMatch(Procedures::changesOneProperty);
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSame(Clause one, Clause other) {
    return one == other;
  }

  private static boolean areIndependent(Builder builder, List<Clause> some) {
    return Effects.areIndependent(builder.context, builder.scope, some);
  }

  private static Effects effects(Builder builder, List<Clause> some) {
    return new Effects(builder.context, builder.scope).addAll(some);
  }
}
