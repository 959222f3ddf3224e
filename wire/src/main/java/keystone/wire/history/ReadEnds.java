package keystone.wire.history;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.directory.Decisions;
import keystone.wire.storage.StorageTags;

/**
 * Asks a node for the labels and keys of some vertices at a version (D10).
 *
 * @param process the one that may answer
 * @param decisions those that were unfinished at that version
 */
public record ReadEnds(
    long id,
    long process,
    long version,
    Decisions decisions,
    EndProperties ends,
    List<Share> shares)
    implements Message {
  /** Some vertices of a copy that was in sync at the version. */
  public record Share(int partition, int serial, List<VertexId> vertices) {}

  /**
   * The answer.
   *
   * @param working the node needs more time
   * @param ends empty for a vertex that does not exist. It lacks those that could not be read
   */
  public record Reply(long id, boolean working, Map<VertexId, PropertyMap> ends)
      implements Message {
    @Override
    public int tag() {
      return StorageTags.ENDS_REPLY;
    }

    public static Reply read(ByteReader in) {
      return new Reply(
          in.readLong(),
          in.readBoolean(),
          in.readList(from -> Map.entry(VertexId.read(from), PropertyMap.read(from))).stream()
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(id);
      out.writeBoolean(working);
      out.writeList(
          ends.entrySet(),
          (end, to) -> {
            end.getKey().write(to);
            end.getValue().write(to);
          });
    }
  }

  @Override
  public int tag() {
    return StorageTags.READ_ENDS;
  }

  public static ReadEnds read(ByteReader in) {
    return new ReadEnds(
        in.readLong(),
        in.readLong(),
        in.readVarLong(),
        Decisions.read(in),
        EndProperties.read(in),
        in.readList(from ->
            new Share(from.readVarInt(), from.readVarInt(), from.readList(VertexId::read))));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeLong(process);
    out.writeVarLong(version);
    decisions.write(out);
    ends.write(out);
    out.writeList(
        shares,
        (share, to) -> {
          to.writeVarInt(share.partition);
          to.writeVarInt(share.serial);
          to.writeList(share.vertices, VertexId::write);
        });
  }
}
