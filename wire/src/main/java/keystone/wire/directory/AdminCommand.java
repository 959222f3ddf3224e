package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.wire.settings.SettingsChoice;

/** What an operator asks of the directory. Repeating one does no harm. */
public sealed interface AdminCommand {
  void write(ByteWriter out);

  /** Changes nothing. */
  record Status() implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(0);
    }
  }

  /** Changes nothing, and is refused unless the directory's history passed through the mark. */
  record RequireHistory(Mark mark) implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(40);
      mark.write(out);
    }
  }

  /** Moves a partition's copy between named nodes. If {@code from} is empty, any copy may go. */
  record Move(int partition, String from, String to) implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(1);
      out.writeVarInt(partition);
      out.writeString(from);
      out.writeString(to);
    }
  }

  /** Empties a node and keeps it empty, or lets it take partitions again. */
  record Drain(String node, boolean draining) implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(2);
      out.writeString(node);
      out.writeBoolean(draining);
    }
  }

  /** Lets the balancer undo moves made by hand, and has it look again at once. */
  record Rebalance() implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(3);
    }
  }

  /** Keeps a share of the partitions moving at all times, to rehearse. 0 stops it. */
  record Churn(double percent) implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(4);
      out.writeDouble(percent);
    }
  }

  /** Keeps a partition in memory wherever it goes, or lets its tier follow its heat again. */
  record Pin(int partition, boolean pinned) implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(5);
      out.writeVarInt(partition);
      out.writeBoolean(pinned);
    }
  }

  /** Begins a later owner epoch of the bucket. The caller then writes its markers (B5). */
  record TakeBucket(int ownerEpoch, long token) implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(30);
      out.writeVarInt(ownerEpoch);
      out.writeLong(token);
    }
  }

  /** Makes a format level the active one, after which no earlier build can run (V4). */
  record Finalize(int level) implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(60);
      out.writeByte(level);
    }
  }

  /** Readies one zone's nodes for restarts, and ends any other's maintenance. Empty names none. */
  record Maintain(String zone) implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(61);
      out.writeString(zone);
    }
  }

  /** Changes some of the cluster's settings (K15). It needs the third format level. */
  record Configure(SettingsChoice choice) implements AdminCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(70);
      choice.write(out);
    }
  }

  static AdminCommand read(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case 0 -> new Status();
      case 1 -> new Move(in.readVarInt(), in.readString(), in.readString());
      case 2 -> new Drain(in.readString(), in.readBoolean());
      case 3 -> new Rebalance();
      case 4 -> new Churn(in.readDouble());
      case 5 -> new Pin(in.readVarInt(), in.readBoolean());
      case 30 -> new TakeBucket(in.readVarInt(), in.readLong());
      case 61 -> new Maintain(in.readString());
      case 60 -> new Finalize(in.readByte());
      case 40 -> new RequireHistory(Mark.read(in));
      case 70 -> new Configure(SettingsChoice.read(in));
      default -> throw new FormatException("unknown admin command: " + kind);
    };
  }
}
