package keystone.wire.directory;

import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Unique;
import keystone.model.io.ByteWriter;

/** A step in the life of a constraint. */
public sealed interface UniqueCommand extends SessionCommand.OfCatalogPart {
  /**
   * Starts the build of a unique constraint, with this session as its worker. The result's value is
   * its id.
   *
   * @param tentative it stays hidden until {@link PublishUnique}, and goes when its worker does
   */
  record DeclareUnique(
      String name, ConstraintType type, int label, List<Integer> properties, boolean tentative)
      implements UniqueCommand {
    public DeclareUnique(String name, int label, List<Integer> properties) {
      this(name, ConstraintType.UNIQUE_VERTICES, label, properties, false);
    }

    public DeclareUnique asTentative() {
      return new DeclareUnique(name, type, label, properties, true);
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(tentative ? 79 : 78);
      out.writeString(name);
      type.write(out);
      out.writeVarInt(label);
      out.writeList(properties, (property, to) -> to.writeVarInt(property));
    }
  }

  /** Makes a tentative constraint ready, if its build has ended and nothing like it exists. */
  record PublishUnique(int id) implements UniqueCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(75);
      out.writeVarInt(id);
    }
  }

  /**
   * Makes a tentative constraint one whose build users see, and that outlasts its worker, if
   * nothing like it exists. From level 3.
   */
  record RevealUnique(int id) implements UniqueCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(97);
      out.writeVarInt(id);
    }
  }

  /**
   * Starts the build of a constraint that takes a key's place once it is ready (U12), unless that
   * has been started, or the key has gone. The result's value is its id, or else 0. From level 3.
   */
  record ReleaseKey(Catalog.Key key) implements UniqueCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(76);
      out.writeString(key.name());
      out.writeVarInt(key.label());
      out.writeVarInt(key.property());
      key.origin().write(out);
    }
  }

  /** Drops a unique constraint. A build that has failed drops it only if it is not ready. */
  record DropUnique(int id, boolean evenIfReady) implements UniqueCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(71);
      out.writeVarInt(id);
      out.writeBoolean(evenIfReady);
    }
  }

  /**
   * Makes this session the worker of a unique constraint that needs one, or ends its turn. The
   * result's value is 1 if that changed anything.
   */
  record AssignUnique(int id, boolean take) implements UniqueCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(72);
      out.writeVarInt(id);
      out.writeBoolean(take);
    }
  }

  /**
   * Marks a range of a constraint's slices, unless it has left the state (U5). Once all are done,
   * the work is over. The result's value is 1 if that changed anything.
   */
  record MarkSlices(int id, Unique.State state, int from, int to, Step step)
      implements UniqueCommand {
    /** What the session does with them. It takes all of them or none. */
    public enum Step {
      TAKE,
      FINISH,
      REFER,
      LEAVE
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(53);
      out.writeVarInt(id);
      out.writeEnum(state);
      out.writeVarInt(from);
      out.writeVarInt(to);
      out.writeEnum(step);
    }
  }

  /** Finishes the first so many slices. Only the logs of earlier releases hold it. */
  record AdvanceUnique(int id, boolean building, int percent) implements UniqueCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(73);
      out.writeVarInt(id);
      out.writeBoolean(building);
      out.writeVarInt(percent);
    }
  }
}
