package keystone.model.catalog;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * A unique constraint that is not its label's key. Each vertex that has the label and all of the
 * properties owns one of the constraint's {@link UniqueEntries entries}.
 *
 * @param id from the same series as those of indexes, and never reused
 * @param entryLabel the internal label of its entries. It is reused once they have all been deleted
 * @param percent the share of partitions that the build, or the deletion of entries, has passed
 * @param worker the session that does that work, or {@link #NO_WORKER}
 */
public record Unique(
    int id,
    String name,
    int label,
    List<Integer> properties,
    int entryLabel,
    State state,
    int percent,
    long worker) {
  /** The most that a catalog holds, those being dropped included. */
  public static final int MAX_COUNT = 1_024;

  public static final int FIRST_ENTRY_LABEL = Catalog.FIRST_INTERNAL_LABEL + 1_024;
  public static final long NO_WORKER = 0;

  private static final int FORMAT = 3;
  private static final State[] STATES = State.values();

  /** In each, an entry names a vertex that has its values. */
  public enum State {
    /** A vertex that has not been written since the declaration may lack its entry. */
    BUILDING,
    READY,
    /** No entry is added, and users no longer see the constraint. */
    DROPPING,
    /** As BUILDING, for a transaction that has yet to commit. Users do not see it (U8). */
    TENTATIVE
  }

  public boolean isReady() {
    return state == State.READY;
  }

  public boolean isDropped() {
    return state == State.DROPPING;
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
    return new Unique(id, name, label, properties, entryLabel, next, 0, NO_WORKER);
  }

  public Unique withPercent(int passed) {
    return new Unique(id, name, label, properties, entryLabel, state, passed, worker);
  }

  public Unique withWorker(long session) {
    return new Unique(id, name, label, properties, entryLabel, state, percent, session);
  }

  static Unique read(ByteReader in) {
    in.readFormat("a unique constraint", FORMAT);
    return new Unique(
        in.readVarInt(),
        in.readString(),
        in.readVarInt(),
        List.copyOf(in.readList(ByteReader::readVarInt)),
        in.readVarInt(),
        in.readEnum(STATES),
        in.readVarInt(),
        in.readVarLong());
  }

  void write(ByteWriter out) {
    out.writeByte(FORMAT);
    out.writeVarInt(id);
    out.writeString(name);
    out.writeVarInt(label);
    out.writeList(properties, (property, to) -> to.writeVarInt(property));
    out.writeVarInt(entryLabel);
    out.writeEnum(state);
    out.writeVarInt(percent);
    out.writeVarLong(worker);
  }
}
