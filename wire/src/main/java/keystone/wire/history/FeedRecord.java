package keystone.wire.history;

import java.util.function.Consumer;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What one partition knows of an event (D2). It is stored as its fields in order.
 *
 * @param partition that of the vertex, or of the edge's start, which decides the event's shard
 * @param body a transaction's origin, a {@link Vertex}, an {@link Edge}, an {@link End}, or a
 *     {@link FarEnd}
 */
public record FeedRecord(FeedKey key, int partition, byte[] body) {
  private static final int OVERHEAD_BYTES = 160;

  /** The records of one edge's event, in their order. An end with nothing to tell has none. */
  public enum EdgePart {
    START,
    END,
    ROWS;

    private static final EdgePart[] ALL = values();

    public long orderFor(long edgeId) {
      return edgeId * ALL.length + ordinal();
    }

    /** The key of this part, given that of any part of the same event. */
    public FeedKey beside(FeedKey key) {
      return new FeedKey(
          key.version(),
          key.transaction(),
          key.kind(),
          orderFor(Math.floorDiv(key.order(), ALL.length)));
    }
  }

  /**
   * Whether a transaction wrote a vertex's labels, and what the archive has of its other edges
   * (D9). The ordinals are stored.
   */
  public enum Relabelling {
    NONE,
    WITH_EDGES,
    WITHOUT_EDGES
  }

  /**
   * A vertex's row on each side of a transaction, or null where it does not exist.
   *
   * @param relabelling stored only if there is one. The record then comes under each of a vertex's
   *     three kinds, since its reader's rights decide which it is
   */
  public record Vertex(
      VertexId id,
      @Nullable PropertyMap before,
      @Nullable PropertyMap after,
      Relabelling relabelling) {
    public static Vertex read(ByteReader in) {
      return new Vertex(
          VertexId.read(in),
          in.readOptional(PropertyMap::read),
          in.readOptional(PropertyMap::read),
          in.remaining() == 0 ? Relabelling.NONE : in.readEnum(Relabelling.values()));
    }

    public void write(ByteWriter out) {
      id.write(out);
      out.writeOptional(before, PropertyMap::write);
      out.writeOptional(after, PropertyMap::write);
      if (relabelling != Relabelling.NONE) {
        out.writeEnum(relabelling);
      }
    }
  }

  /** An edge's row on each side of a transaction, or null where it does not exist. */
  public record Edge(
      long id,
      int type,
      VertexId start,
      VertexId end,
      @Nullable PropertyMap before,
      @Nullable PropertyMap after) {
    public static Edge read(ByteReader in) {
      return new Edge(
          in.readVarLong(),
          in.readVarInt(),
          VertexId.read(in),
          VertexId.read(in),
          in.readOptional(PropertyMap::read),
          in.readOptional(PropertyMap::read));
    }

    public void write(ByteWriter out) {
      out.writeVarLong(id);
      out.writeVarInt(type);
      start.write(out);
      end.write(out);
      out.writeOptional(before, PropertyMap::write);
      out.writeOptional(after, PropertyMap::write);
    }
  }

  /**
   * The {@link EndProperties} of an edge's end on each side of a transaction. They are the same if
   * the vertex exists on only one. It is stored as those before a deletion, or after any other
   * change of the edge, and then the others if they differ. Release 0.3.0 knew only the first.
   */
  public record End(PropertyMap before, PropertyMap after) {
    public static final End BARE = new End(PropertyMap.EMPTY, PropertyMap.EMPTY);

    public static End read(FeedKey.Kind kind, ByteReader in) {
      PropertyMap first = PropertyMap.read(in);
      PropertyMap other = in.remaining() == 0 ? first : PropertyMap.read(in);
      return kind == FeedKey.Kind.EDGE_DELETED ? new End(first, other) : new End(other, first);
    }

    public void write(FeedKey.Kind kind, ByteWriter out) {
      boolean isDeletion = kind == FeedKey.Kind.EDGE_DELETED;
      (isDeletion ? before : after).write(out);
      if (!before.equals(after)) {
        (isDeletion ? after : before).write(out);
      }
    }
  }

  public static FeedRecord of(FeedKey key, int partition, Consumer<ByteWriter> body) {
    ByteWriter out = new ByteWriter();
    body.accept(out);
    return new FeedRecord(key, partition, out.toArray());
  }

  /** The memory that it takes among others that are being sorted. */
  public int heldBytes() {
    return OVERHEAD_BYTES + body.length;
  }

  /** What {@link #write} takes. */
  int encodedBytes() {
    ByteWriter head = new ByteWriter(64);
    key.write(head);
    head.writeVarInt(partition);
    head.writeVarInt(body.length);
    return head.size() + body.length;
  }

  static FeedRecord read(ByteReader in) {
    return new FeedRecord(FeedKey.read(in), in.readVarInt(), in.readBytes());
  }

  public void write(ByteWriter out) {
    key.write(out);
    out.writeVarInt(partition);
    out.writeBytes(body);
  }
}
