package keystone.wire.history;

import java.util.List;
import keystone.model.catalog.Unique;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.io.Level;
import keystone.wire.directory.Mark;
import keystone.wire.settings.ClusterSettings;
import org.jspecify.annotations.Nullable;

/**
 * A change of the {@link HistoryState}. Repeating one does no harm, and its sender looks at the
 * state to see what it did.
 */
public sealed interface HistoryCommand {
  void write(ByteWriter out);

  /** Sets {@link HistoryState#maxKeepSeconds}, unless the cluster's settings say otherwise. */
  record Limit(long maxKeepSeconds) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(0);
      out.writeVarLong(maxKeepSeconds);
    }
  }

  /**
   * Begins a checkpoint, unless the name is taken, there are too many, or it would live too long.
   *
   * @param takerKey see {@link Checkpoint#takerKey}
   */
  record Take(String name, long keepSeconds, long takerKey) implements HistoryCommand {
    public Take(String name, long keepSeconds) {
      this(name, keepSeconds, 0);
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(1);
      out.writeString(name);
      out.writeVarLong(keepSeconds);
      if (out.has(Level.THIRD)) {
        out.writeLong(takerKey);
      }
    }
  }

  /** Begins a scheduled checkpoint, unless there is one after this version. */
  record Schedule(long afterVersion, long keepSeconds, boolean prompt) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(2);
      out.writeVarLong(afterVersion);
      out.writeVarLong(keepSeconds);
      out.writeBoolean(prompt);
    }
  }

  /** Says that a checkpoint's description is in the bucket (K3). */
  record Describe(long version, String name) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(3);
      out.writeVarLong(version);
      out.writeString(name);
    }
  }

  /** Takes a checkpoint out of use. Its pin stays. */
  record Drop(long version, String name) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(4);
      out.writeVarLong(version);
      out.writeString(name);
    }
  }

  /** Ends the pin of a dropped checkpoint, whose description has been deleted. */
  record Forget(long version, String name) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(5);
      out.writeVarLong(version);
      out.writeString(name);
    }
  }

  /** Adds an epoch, if the frontier is still where that begins (A5). */
  record Advance(long after, long through, String header) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(6);
      out.writeVarLong(after);
      out.writeVarLong(through);
      out.writeString(header);
    }
  }

  /** Says that the archive's objects through a version have been deleted. */
  record Swept(long version) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(7);
      out.writeVarLong(version);
    }
  }

  /** Takes other clusters' objects over, unless this one has done so before (K8). */
  record Inherit(List<Long> clusters) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(8);
      out.writeList(clusters, (cluster, to) -> to.writeLong(cluster));
    }
  }

  /** Adds to the clusters that have been taken over. It needs the second format level. */
  record InheritMore(List<Long> clusters) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(13);
      out.writeList(clusters, (cluster, to) -> to.writeLong(cluster));
    }
  }

  /** Gives up those clusters' history, and all projected graphs. An erasure begins with it. */
  record Release() implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(9);
    }
  }

  /**
   * Changes nothing. An idle cluster needs an entry after a version before it can flush past it.
   */
  record Pass() implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(10);
    }
  }

  /** Keeps every write that has been planned so far from committing (Q2). */
  record OutdateWrites() implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(11);
    }
  }

  /**
   * Puts rebuilt copies in charge of lost partitions, unless any of those has changed meanwhile
   * (Q4).
   *
   * @param formerUniques the constraints of the version that the copies go back to, whose entries
   *     they may hold
   * @param archived that version, after which their spills hold all that was done to them. At the
   *     first level it is 0
   */
  record Reinstate(List<RebuiltCopy.Taken> copies, List<Unique> formerUniques, long archived)
      implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(12);
      out.writeList(copies, RebuiltCopy.Taken::write);
      out.writeList(formerUniques, Unique::write);
      if (out.has(Level.SECOND)) {
        out.writeVarLong(archived);
      }
    }
  }

  /**
   * Sets the cluster's settings, if they are still the former ones (K15). It needs the third format
   * level.
   */
  record Settle(@Nullable ClusterSettings former, ClusterSettings next) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(20);
      out.writeOptional(former, ClusterSettings::write);
      next.write(out);
    }
  }

  /**
   * Records how far a copy of the history is (K19). It needs the third format level.
   *
   * @param seen is past all that the report speaks of. Not below format level 4
   */
  record Follow(FollowerReport report, Mark seen) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(30);
      report.write(out);
      if (out.has(Level.FOURTH)) {
        seen.write(out);
      }
    }
  }

  /** Removes that record. It needs the third format level. */
  record Unfollow(String bucket) implements HistoryCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(31);
      out.writeString(bucket);
    }
  }

  static HistoryCommand read(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case 0 -> new Limit(in.readVarLong());
      case 1 ->
          new Take(in.readString(), in.readVarLong(), in.has(Level.THIRD) ? in.readLong() : 0);
      case 2 -> new Schedule(in.readVarLong(), in.readVarLong(), in.readBoolean());
      case 3 -> new Describe(in.readVarLong(), in.readString());
      case 4 -> new Drop(in.readVarLong(), in.readString());
      case 5 -> new Forget(in.readVarLong(), in.readString());
      case 6 -> new Advance(in.readVarLong(), in.readVarLong(), in.readString());
      case 7 -> new Swept(in.readVarLong());
      case 8 -> new Inherit(in.readList(ByteReader::readLong));
      case 9 -> new Release();
      case 10 -> new Pass();
      case 11 -> new OutdateWrites();
      case 12 ->
          new Reinstate(
              in.readList(RebuiltCopy.Taken::read),
              in.readList(Unique::read),
              in.has(Level.SECOND) ? in.readVarLong() : 0);
      case 13 -> new InheritMore(in.readList(ByteReader::readLong));
      case 20 -> new Settle(in.readOptional(ClusterSettings::read), ClusterSettings.read(in));
      case 30 ->
          new Follow(FollowerReport.read(in), in.has(Level.FOURTH) ? Mark.read(in) : Mark.NONE);
      case 31 -> new Unfollow(in.readString());
      default -> throw new FormatException("unknown history command: " + kind);
    };
  }
}
