package keystone.model.catalog;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A constraint that is not its label's key. If it is of uniqueness, each vertex or edge that it
 * binds and that has all of the properties owns one of its {@link UniqueEntries entries}.
 *
 * @param label or the type, if it is on edges
 * @param id from the same series as those of indexes, and never reused
 * @param entryLabel the internal label of its entries. It is reused once they have all been deleted
 * @param slices how far the build, the deletion of entries, or the check of a ready one has come
 * @param worker the session whose client waits for the build, or {@link #NO_WORKER}
 * @param firstId its id before any rebuild at level 4 or later, by which an idempotency key knows
 *     it
 */
public record Unique(
    int id,
    String name,
    ConstraintType type,
    int label,
    List<Integer> properties,
    int entryLabel,
    State state,
    Slices slices,
    long worker,
    int firstId) {
  /** None is declared beyond this many, those being dropped included. */
  public static final int MAX_COUNT = 1_024;

  public static final int FIRST_ENTRY_LABEL = Catalog.FIRST_INTERNAL_LABEL + 1_024;
  public static final long NO_WORKER = 0;

  /** Only one whose first id is another has the latest. */
  private static final int FORMAT = 5;

  private static final State[] STATES = State.values();

  /** In each, an entry names a vertex that has its values. */
  public enum State {
    /** A vertex that has not been written since the declaration may lack its entry. */
    BUILDING,
    READY,
    /** No entry is added, and users no longer see the constraint. */
    DROPPING,
    /** As BUILDING, for a transaction that has yet to commit. Users do not see it (U8). */
    TENTATIVE,
    /** As BUILDING, for one that held until a rebuild. No write may take a value meanwhile (Q5). */
    RESTORING
  }

  /** One that has had no other id. */
  public Unique(
      int id,
      String name,
      ConstraintType type,
      int label,
      List<Integer> properties,
      int entryLabel,
      State state,
      Slices slices,
      long worker) {
    this(id, name, type, label, properties, entryLabel, state, slices, worker, id);
  }

  /** A key as the constraint that it was declared as. It has no id and no entries. */
  public static Unique of(Catalog.Key key) {
    ConstraintType.Kind kind = key.saysKey() ? ConstraintType.Kind.KEY : ConstraintType.Kind.UNIQUE;
    return new Unique(
        0,
        key.name(),
        new ConstraintType(kind, false, List.of()),
        key.label(),
        List.of(key.property()),
        Catalog.UNKNOWN,
        State.READY,
        Slices.UNTOUCHED,
        NO_WORKER);
  }

  /** One that makes vertices unique. */
  public Unique(
      int id,
      String name,
      int label,
      List<Integer> properties,
      int entryLabel,
      State state,
      int percent,
      long worker) {
    this(
        id,
        name,
        ConstraintType.UNIQUE_VERTICES,
        label,
        properties,
        entryLabel,
        state,
        Slices.doneBefore(percent),
        worker);
  }

  public int percent() {
    return slices.percent();
  }

  /** The name of its label or type. */
  public String subject(Catalog catalog) {
    return (type.onEdges() ? catalog.types() : catalog.labels()).name(label);
  }

  /** Whether each element that it binds is known to own its entry. Nothing else says so (U3). */
  public boolean isComplete() {
    return isReady() && percent() == 100;
  }

  /** Whether it has entries that a read may go by. */
  public boolean findsElements() {
    return type.hasEntries() && isComplete();
  }

  /** Whether those name vertices. */
  public boolean findsVertices() {
    return findsElements() && !type.onEdges();
  }

  /** Whether it leaves no room for such another. */
  public boolean isLike(ConstraintType otherType, int otherLabel, List<Integer> otherProperties) {
    return type.overlaps(otherType) && label == otherLabel && properties.equals(otherProperties);
  }

  /** How values for its properties break it by themselves, or null. */
  public @Nullable String breachBy(List<?> values, Catalog catalog) {
    for (int i = 0; i < values.size(); i++) {
      String objection = type.objectionTo(values.get(i));
      if (objection != null) {
        return "the property `%s` of a `%s` %s %s"
            .formatted(
                catalog.properties().name(properties.get(i)),
                subject(catalog),
                type.element(),
                objection);
      }
    }
    return null;
  }

  public boolean isReady() {
    return state == State.READY;
  }

  /** Whether it has been ready, so that users rely on it even if it is being built again. */
  public boolean hasHeld() {
    return isReady() || isRestoring();
  }

  /** Whether an earlier release built it, and no check has yet found it whole (U11). */
  public boolean needsCheck() {
    return isReady() && !isComplete();
  }

  public boolean isDropped() {
    return state == State.DROPPING;
  }

  public boolean isRestoring() {
    return state == State.RESTORING;
  }

  public boolean isTentative() {
    return state == State.TENTATIVE;
  }

  /** The work on it that is unfinished, in words for operators. */
  public String job() {
    return (isDropped() ? "The clean-up after the constraint " : "The build of the constraint ")
        + name;
  }

  public Unique entering(State next) {
    return new Unique(
        id, name, type, label, properties, entryLabel, next, Slices.UNTOUCHED, NO_WORKER, firstId);
  }

  /** A new id ends all work that is under way. */
  public Unique anew(int newId, int newEntryLabel, State first) {
    return new Unique(
        newId, name, type, label, properties, newEntryLabel, first, Slices.UNTOUCHED, NO_WORKER);
  }

  /** Itself, with the first id of the one that it was made anew from. From level 4. */
  public Unique continuing(Unique earlier) {
    return new Unique(
        id, name, type, label, properties, entryLabel, state, slices, worker, earlier.firstId);
  }

  public Unique withSlices(Slices passed) {
    return new Unique(
        id, name, type, label, properties, entryLabel, state, passed, worker, firstId);
  }

  public Unique withWorker(long session) {
    return new Unique(
        id, name, type, label, properties, entryLabel, state, slices, session, firstId);
  }

  public static Unique read(ByteReader in) {
    int format = in.readFormat("a constraint", FORMAT);
    int id = in.readVarInt();
    return new Unique(
        id,
        in.readString(),
        format < 4 ? ConstraintType.UNIQUE_VERTICES : ConstraintType.read(in),
        in.readVarInt(),
        List.copyOf(in.readList(ByteReader::readVarInt)),
        in.readVarInt(),
        in.readEnum(STATES),
        format < 4 ? Slices.doneBefore(in.readVarInt()) : Slices.read(in),
        in.readVarLong(),
        format < 5 ? id : in.readVarInt());
  }

  public void write(ByteWriter out) {
    out.writeByte(firstId == id ? 4 : FORMAT);
    out.writeVarInt(id);
    out.writeString(name);
    type.write(out);
    out.writeVarInt(label);
    out.writeList(properties, (property, to) -> to.writeVarInt(property));
    out.writeVarInt(entryLabel);
    out.writeEnum(state);
    slices.write(out);
    out.writeVarLong(worker);
    if (firstId != id) {
      out.writeVarInt(firstId);
    }
  }
}
