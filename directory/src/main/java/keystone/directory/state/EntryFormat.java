package keystone.directory.state;

import java.util.List;
import java.util.function.Function;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Registration;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.Slowness;
import keystone.wire.directory.UploadBarrier;
import keystone.wire.history.HistoryCommand;

/**
 * A log entry: a format byte, its level (from format 5), a count, and for each command a kind byte
 * and its fields in order.
 */
public final class EntryFormat {
  private static final int FORMAT = 7;

  private EntryFormat() {}

  public static byte[] encode(int level, List<Command> commands) {
    ByteWriter out = new ByteWriter();
    out.writeByte(FORMAT);
    out.writeLevel(level);
    out.writeList(commands, EntryFormat::write);
    return out.toArray();
  }

  static List<Command> decode(byte[] entry) {
    ByteReader in = new ByteReader(entry);
    String what = "an entry of the directory's log";
    boolean showsLevels = in.readFormat(what, FORMAT) >= 5;
    if (showsLevels) {
      in.readLevel(what);
    } else {
      in.setLevel(Level.FIRST.number());
    }
    return in.readList(from -> read(from, showsLevels));
  }

  private static void write(Command command, ByteWriter out) {
    switch (command) {
      case Command.Found(long clusterId, int partitions, int expectedNodes, int level) -> {
        out.writeByte(0);
        out.writeLong(clusterId);
        out.writeVarInt(partitions);
        out.writeVarInt(expectedNodes);
        out.writeByte(level);
      }
      case Command.RaiseLevel(int level) -> {
        out.writeByte(60);
        out.writeByte(level);
      }
      case Command.Maintain maintain -> {
        out.writeByte(61);
        out.writeOptional(maintain.zone(), (zone, to) -> to.writeString(zone));
      }
      case Command.ChangeHistory(HistoryCommand change, long timeMillis, long membersSeconds) -> {
        out.writeByte(70);
        change.write(out);
        out.writeLong(timeMillis);
        out.writeLong(membersSeconds);
      }
      case Command.KeyIds(long secret) -> {
        out.writeByte(50);
        out.writeLong(secret);
      }
      case Command.SetSecret(long secret) -> {
        out.writeByte(51);
        out.writeLong(secret);
      }
      case Command.TakeOffice(long office) -> {
        out.writeByte(20);
        out.writeLong(office);
      }
      case Command.Register(Registration registration) -> {
        out.writeByte(1);
        registration.write(out);
      }
      case Command.NoteLogPositions(LogEnds positions) -> {
        out.writeByte(40);
        positions.write(out);
      }
      case Command.NoteNewestObjects(List<NotedObject> objects) -> {
        out.writeByte(41);
        out.writeList(objects, NotedObject::write);
      }
      case Command.ReviseNewestObjects(List<NotedObject> withdrawn, List<NotedObject> added) -> {
        out.writeByte(80);
        out.writeList(withdrawn, NotedObject::write);
        out.writeList(added, NotedObject::write);
      }
      case Command.AddBarrier(UploadBarrier barrier) -> {
        out.writeByte(45);
        barrier.write(out);
      }
      case Command.Suspect(int[] incarnations) -> {
        out.writeByte(2);
        out.writeIntArray(incarnations);
      }
      case Command.Revive(int node, int incarnation) -> {
        out.writeByte(3);
        out.writeVarInt(node);
        out.writeVarInt(incarnation);
      }
      case Command.Bench(int node, int incarnation, Slowness slowness) -> {
        out.writeByte(17);
        out.writeVarInt(node);
        out.writeVarInt(incarnation);
        out.writeEnum(slowness);
      }
      case Command.Change(PartitionRequest request) -> {
        out.writeByte(4);
        request.write(out);
      }
      case Command.Recover(int partition, long epoch, List<CopyId> copies) -> {
        out.writeByte(5);
        out.writeVarInt(partition);
        out.writeVarLong(epoch);
        out.writeList(copies, CopyId::write);
      }
      case Command.Form(List<List<Integer>> targets) -> {
        out.writeByte(6);
        out.writeList(targets, EntryFormat::writeNodes);
      }
      case Command.Retarget(int partition, List<Integer> targets, boolean anchored) -> {
        out.writeByte(7);
        out.writeVarInt(partition);
        writeNodes(targets, out);
        out.writeBoolean(anchored);
      }
      case Command.SetDraining(int node, boolean draining) -> {
        out.writeByte(8);
        out.writeVarInt(node);
        out.writeBoolean(draining);
      }
      case Command.SetChurn(double percent) -> {
        out.writeByte(9);
        out.writeDouble(percent);
      }
      case Command.ReleaseAnchors() -> out.writeByte(10);
      case Command.OpenSession open -> {
        out.writeByte(11);
        out.writeLong(open.nonce());
        out.writeOptional(open.boltAddress(), Address::write);
        open.levels().write(out);
      }
      case Command.Work(long session, SessionWork work) -> {
        out.writeByte(12);
        out.writeVarLong(session);
        work.write(out);
      }
      case Command.ExpireSession(long session) -> {
        out.writeByte(13);
        out.writeVarLong(session);
      }
      case Command.RetireSession(long session) -> {
        out.writeByte(14);
        out.writeVarLong(session);
      }
      case Command.WriteOffSession(long session) -> {
        out.writeByte(119);
        out.writeVarLong(session);
      }
      case Command.SetResident(int partition, boolean resident) -> {
        out.writeByte(16);
        out.writeVarInt(partition);
        out.writeBoolean(resident);
      }
      case Command.Locate(List<Address> members) -> {
        out.writeByte(30);
        out.writeList(members, Address::write);
      }
      case Command.TakeBucket(int ownerEpoch, long token) -> {
        out.writeByte(31);
        out.writeVarInt(ownerEpoch);
        out.writeLong(token);
      }
      case Command.MoveCutoffs(long nowSeconds) -> {
        out.writeByte(21);
        out.writeSignedVarLong(nowSeconds);
      }
      case Command.MoveCutoff(int type, long nowSeconds) -> {
        out.writeByte(23);
        out.writeVarInt(type);
        out.writeSignedVarLong(nowSeconds);
      }
      case Command.RestartRetentions(long nowSeconds) -> {
        out.writeByte(22);
        out.writeSignedVarLong(nowSeconds);
      }
      case Command.DeclareSelective(int index) -> {
        out.writeByte(55);
        out.writeVarInt(index);
      }
      case Command.IndexProgress(int index, int percent) -> {
        out.writeByte(15);
        out.writeVarInt(index);
        out.writeVarInt(percent);
      }
    }
  }

  private static Command read(ByteReader in, boolean showsLevels) {
    Function<ByteReader, Levels> levels = showsLevels ? Levels::read : _ -> Levels.ONLY_FIRST;
    int kind = in.readByte();
    return switch (kind) {
      case 0 ->
          new Command.Found(
              in.readLong(),
              in.readVarInt(),
              in.readVarInt(),
              showsLevels ? in.readByte() : Level.FIRST.number());
      case 60 -> new Command.RaiseLevel(in.readByte());
      case 61 -> new Command.Maintain(in.readOptional(ByteReader::readString));
      case 1 -> new Command.Register(Registration.read(in, levels));
      case 40 -> new Command.NoteLogPositions(LogEnds.read(in));
      case 41 -> new Command.NoteNewestObjects(in.readList(NotedObject::read));
      case 80 ->
          new Command.ReviseNewestObjects(
              in.readList(NotedObject::read), in.readList(NotedObject::read));
      case 45 -> new Command.AddBarrier(UploadBarrier.read(in));
      case 2 -> new Command.Suspect(in.readIntArray());
      case 3 -> new Command.Revive(in.readVarInt(), in.readVarInt());
      case 4 -> new Command.Change(PartitionRequest.read(in));
      case 5 -> new Command.Recover(in.readVarInt(), in.readVarLong(), in.readList(CopyId::read));
      case 6 -> new Command.Form(in.readList(EntryFormat::readNodes));
      case 7 -> new Command.Retarget(in.readVarInt(), readNodes(in), in.readBoolean());
      case 8 -> new Command.SetDraining(in.readVarInt(), in.readBoolean());
      case 9 -> new Command.SetChurn(in.readDouble());
      case 10 -> new Command.ReleaseAnchors();
      case 11 ->
          new Command.OpenSession(in.readLong(), in.readOptional(Address::read), levels.apply(in));
      case 12 -> new Command.Work(in.readVarLong(), SessionWork.read(in));
      case 13 -> new Command.ExpireSession(in.readVarLong());
      case 14 -> new Command.RetireSession(in.readVarLong());
      case 119 -> new Command.WriteOffSession(in.readVarLong());
      case 15 -> new Command.IndexProgress(in.readVarInt(), in.readVarInt());
      case 55 -> new Command.DeclareSelective(in.readVarInt());
      case 16 -> new Command.SetResident(in.readVarInt(), in.readBoolean());
      case 30 -> new Command.Locate(in.readList(Address::read));
      case 31 -> new Command.TakeBucket(in.readVarInt(), in.readLong());
      case 17 ->
          new Command.Bench(in.readVarInt(), in.readVarInt(), in.readEnum(Slowness.values()));
      case 21 -> new Command.MoveCutoffs(in.readSignedVarLong());
      case 22 -> new Command.RestartRetentions(in.readSignedVarLong());
      case 23 -> new Command.MoveCutoff(in.readVarInt(), in.readSignedVarLong());
      case 20 -> new Command.TakeOffice(in.readLong());
      case 70 -> new Command.ChangeHistory(HistoryCommand.read(in), in.readLong(), in.readLong());
      case 51 -> new Command.SetSecret(in.readLong());
      case 50 -> new Command.KeyIds(in.readLong());
      default -> throw new FormatException("unknown directory command: " + kind);
    };
  }

  private static void writeNodes(List<Integer> nodes, ByteWriter out) {
    out.writeList(nodes, (node, to) -> to.writeVarInt(node));
  }

  private static List<Integer> readNodes(ByteReader in) {
    return List.copyOf(in.readList(ByteReader::readVarInt));
  }
}
