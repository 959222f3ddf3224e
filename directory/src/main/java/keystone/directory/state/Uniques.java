package keystone.directory.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Slices;
import keystone.model.catalog.TimeProperty;
import keystone.model.catalog.Tokens;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.io.Level;
import keystone.wire.directory.UniqueCommand;

/** The unique constraints of a catalog that is being edited. */
final class Uniques {
  private final Catalog old;
  private final List<Unique> all;

  /** An earlier release may have left stray entries under so many labels. */
  private int avoidedLabels;

  Uniques(Catalog old) {
    this.old = old;
    this.all = new ArrayList<>(old.uniques());
  }

  List<Unique> result() {
    return List.copyOf(all);
  }

  /**
   * Whether a writer that planned with the old catalog could now leave an entry out, or one too
   * many (U4). A new mark for a constraint's label brings further vertices under it.
   */
  boolean outdatesWriters(Tokens properties) {
    List<String> names = properties.names();
    return !statesOf(all).equals(statesOf(old.uniques()))
        || names.subList(old.properties().names().size(), names.size()).stream()
            .filter(LabelMarks::isMark)
            .map(mark -> old.labels().token(LabelMarks.labelOf(mark)))
            .anyMatch(label ->
                all.stream()
                    .anyMatch(unique -> !unique.type().onEdges() && unique.label() == label));
  }

  void declare(int id, UniqueCommand.DeclareUnique declared, long session) {
    if (!declared.tentative()) {
      requireNoneLike(declared.type(), declared.label(), declared.properties());
    }
    addUnlessClosed(
        make(
            id,
            declared,
            declared.tentative() ? Unique.State.TENTATIVE : Unique.State.BUILDING,
            session));
  }

  /** It can meet no duplicates, so it needs no worker. */
  void declareSuccessor(int id, Catalog.Key key) {
    var declared =
        new UniqueCommand.DeclareUnique(
            key.name(), Unique.of(key).type(), key.label(), List.of(key.property()), false);
    addUnlessClosed(make(id, declared, Unique.State.BUILDING, Unique.NO_WORKER));
  }

  boolean isReady(int id) {
    return all.stream().anyMatch(unique -> unique.id() == id && unique.isReady());
  }

  private void addUnlessClosed(Unique unique) {
    // An import's segments would come without entries.
    if (UniqueCover.ofConstraint(unique, old).stream()
        .anyMatch(cover ->
            unique.type().onEdges()
                ? isClosedType(cover.carrier())
                : old.isClosed(cover.carrier()))) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE,
          "The label is closed by an import or a schema change. Nothing was applied; retry");
    }
    all.add(unique);
  }

  private boolean isClosedType(int type) {
    return old.fences().stream()
        .flatMapToInt(fence -> Arrays.stream(fence.types()))
        .anyMatch(closed -> closed == type);
  }

  /** An edge expires without a write, so its entry would stay, and keep its values taken. */
  void requireNoneOnExpiring(List<TimeProperty> times) {
    for (Unique unique : all) {
      if (unique.type().onEdges()
          && unique.type().hasEntries()
          && !unique.isDropped()
          && times.stream().anyMatch(time -> time.type() == unique.label() && time.expires())) {
        throw new KeystoneException(
            ErrorCode.UNSUPPORTED,
            "The relationships of `%s` cannot both expire and have the unique constraint `%s`"
                .formatted(unique.subject(old), unique.name()));
      }
    }
  }

  /** Adds one as it will be once its build has ended, for a preview. */
  void assume(int id, UniqueCommand.DeclareUnique declared) {
    if (!declared.tentative()) {
      requireNoneLike(declared.type(), declared.label(), declared.properties());
    }
    all.add(make(id, declared, Unique.State.READY, Unique.NO_WORKER));
  }

  /** Returns the constraint, which is now ready. */
  Unique publish(int id) {
    Unique unique = tentative(id, 100);
    change(id, _ -> unique.entering(Unique.State.READY));
    return unique;
  }

  /** Returns the constraint, whose build starts anew. */
  Unique reveal(int id) {
    Unique unique = tentative(id, 0);
    change(id, _ -> unique.entering(Unique.State.BUILDING).withWorker(unique.worker()));
    return unique;
  }

  /** Throws unless it has been built so far, and users may see it. */
  private Unique tentative(int id, int percent) {
    Unique unique = old.unique(id);
    if (unique == null || !unique.isTentative() || unique.percent() < percent) {
      throw new KeystoneException(
          ErrorCode.CONFLICT, "The constraint's build was lost with the proxy's session");
    }
    requireNoneLike(unique.type(), unique.label(), unique.properties());
    return unique;
  }

  void drop(UniqueCommand.DropUnique drop) {
    change(
        drop.id(),
        unique ->
            unique.isDropped() || (unique.isReady() && !drop.evenIfReady())
                ? unique
                : unique.entering(Unique.State.DROPPING));
  }

  void assign(UniqueCommand.AssignUnique turn, long session) {
    change(
        turn.id(),
        unique ->
            !unique.isReady() && unique.worker() == (turn.take() ? Unique.NO_WORKER : session)
                ? (turn.take() ? unique.withWorker(session) : released(unique))
                : unique);
  }

  void mark(UniqueCommand.MarkSlices range, long session) {
    Unique unique = old.unique(range.id());
    if (unique == null || unique.state() != range.state()) {
      return;
    }
    boolean available =
        unique.slices().marks().subList(range.from(), range.to()).stream()
            .allMatch(mark -> mark == Slices.FREE || mark == Slices.REFERRED);
    LongUnaryOperator change =
        switch (range.step()) {
          case TAKE -> mark -> available ? session : mark;
          case FINISH -> _ -> Slices.DONE;
          case REFER -> mark -> mark == session ? Slices.REFERRED : mark;
          case LEAVE -> mark -> mark == session ? Slices.FREE : mark;
        };
    advance(unique, unique.slices().with(range.from(), range.to(), change));
  }

  void advance(UniqueCommand.AdvanceUnique step) {
    Unique unique = old.unique(step.id());
    if (unique != null
        && !unique.isReady()
        && unique.isDropped() != step.building()
        && unique.percent() < step.percent()) {
      advance(unique, Slices.doneBefore(step.percent()));
    }
  }

  private void advance(Unique unique, Slices slices) {
    if (slices.percent() < 100 || unique.isTentative() || unique.isReady()) {
      change(unique.id(), _ -> unique.withSlices(slices));
    } else if (unique.isDropped()) {
      all.remove(unique);
    } else {
      change(unique.id(), _ -> unique.entering(Unique.State.READY));
    }
  }

  void avoidFirstLabels(int count) {
    avoidedLabels = count;
  }

  /** Spares those whose entries' label no earlier release can have written (U11). */
  void spareCheckAfter(int inheritedLabels) {
    all.replaceAll(unique ->
        unique.entryLabel() - Unique.FIRST_ENTRY_LABEL >= inheritedLabels && unique.needsCheck()
            ? unique.withSlices(Slices.ALL_DONE)
            : unique);
  }

  /** For a session that has ended. */
  void releaseAll(long session) {
    all.replaceAll(unique -> unique.withSlices(unique.slices().leftBy(other -> other == session)));
    all.replaceAll(unique -> unique.worker() == session ? released(unique) : unique);
  }

  /**
   * Drops every entry that there is, or may have come back, and builds the constraints anew. Each
   * takes two places meanwhile.
   */
  void rebuildAll(List<Unique> former, Predicate<Level> levels, IntSupplier newIds) {
    boolean isSecondLevel = levels.test(Level.SECOND);
    all.clear();
    Set<Integer> entryLabels = new HashSet<>();
    for (Unique unique : Stream.concat(old.uniques().stream(), former.stream()).toList()) {
      if (entryLabels.add(unique.entryLabel())) {
        all.add(unique.anew(newIds.getAsInt(), unique.entryLabel(), Unique.State.DROPPING));
      }
    }
    for (Unique unique : old.uniques()) {
      if (!unique.isDropped()
          && !unique.isTentative()
          && (isSecondLevel || all.size() < Unique.MAX_COUNT)) {
        boolean hasHeld = unique.state() != Unique.State.BUILDING;
        all.add(
            renumbered(
                unique,
                newIds.getAsInt(),
                freeEntryLabel(),
                isSecondLevel && hasHeld ? Unique.State.RESTORING : Unique.State.BUILDING,
                levels));
      }
    }
  }

  void renumberUnfinished(Predicate<Level> levels, IntSupplier newIds) {
    all.replaceAll(unique ->
        unique.isComplete()
            ? unique
            : renumbered(unique, newIds.getAsInt(), unique.entryLabel(), unique.state(), levels));
  }

  private static Unique renumbered(
      Unique unique, int id, int entryLabel, Unique.State state, Predicate<Level> levels) {
    Unique anew = unique.anew(id, entryLabel, state);
    return levels.test(Level.FOURTH) ? anew.continuing(unique) : anew;
  }

  void adopt(Catalog backup) {
    all.clear();
    backup.uniques().forEach(unique -> all.add(released(unique)));
  }

  /** Another proxy may take the work up, but none can commit for a transaction that has gone. */
  private static Unique released(Unique unique) {
    return unique.isTentative()
        ? unique.entering(Unique.State.DROPPING)
        : unique.withWorker(Unique.NO_WORKER);
  }

  private Unique make(
      int id, UniqueCommand.DeclareUnique declared, Unique.State state, long worker) {
    if (all.size() >= Unique.MAX_COUNT) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "A database may have at most " + Unique.MAX_COUNT + " unique constraints besides keys");
    }
    return new Unique(
        id,
        declared.name(),
        declared.type(),
        declared.label(),
        declared.properties(),
        freeEntryLabel(),
        state,
        Slices.UNTOUCHED,
        worker);
  }

  private void requireNoneLike(ConstraintType type, int label, List<Integer> properties) {
    for (Unique other : old.declaredUniques()) {
      if (other.isLike(type, label, properties)) {
        throw new KeystoneException(
            ErrorCode.SCHEMA_RULE_EXISTS,
            "An equivalent constraint, '" + other.name() + "', already exists");
      }
    }
  }

  private void change(int id, UnaryOperator<Unique> change) {
    all.replaceAll(unique -> unique.id() == id ? change.apply(unique) : unique);
  }

  private int freeEntryLabel() {
    BitSet taken = new BitSet();
    all.forEach(unique -> taken.set(unique.entryLabel() - Unique.FIRST_ENTRY_LABEL));
    return Unique.FIRST_ENTRY_LABEL + taken.nextClearBit(avoidedLabels);
  }

  private static Map<Integer, Unique.State> statesOf(List<Unique> uniques) {
    return uniques.stream().collect(Collectors.toMap(Unique::id, Unique::state));
  }
}
