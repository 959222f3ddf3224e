package keystone.model.change;

import java.util.ArrayList;
import java.util.List;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.EncodedList;
import keystone.model.io.FormatException;

/**
 * Changes as messages and logs carry them: the vertex, a kind byte, then the kind's fields in
 * order.
 */
public final class ChangeCodec {
  private static final int PUT_VERTEX = 0;
  private static final int PATCH_VERTEX = 1;
  private static final int DELETE_VERTEX = 2;
  private static final int ADD_EDGE = 3;
  private static final int REPLACE_EDGE = 4;
  private static final int DELETE_EDGE = 5;
  private static final int HOLD_PAIR = 6;
  private static final int HOLD_NAME = 7;
  private static final int ATTACH_SEGMENT = 8;
  private static final int CAPTURE = 9;
  private static final int SHARE_PAIR = 10;
  private static final int CAPTURE_STATEMENT = 11;

  /** Decoded changes take ten times their bytes, so more than this are left encoded. */
  private static final int MAX_DECODED_BYTES = 1 << 20;

  private ChangeCodec() {}

  public static void writeAll(ByteWriter out, List<? extends Change> changes) {
    out.writeVarInt(changes.size());
    for (Change change : changes) {
      write(out, change);
    }
  }

  public static List<Change> readAll(ByteReader in) {
    int count = readHead(in);
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(read(in));
    }
    if (in.remaining() > MAX_DECODED_BYTES) {
      return new EncodedList<>(in, count, ChangeCodec::read, ChangeCodec::read);
    }
    List<Change> changes = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      changes.add(read(in));
    }
    return changes;
  }

  /** Whether encoded changes begin with a {@link Change.Capture}. It decodes none of them. */
  public static boolean startWithCapture(ByteReader in) {
    if (readHead(in) == 0) {
      return false;
    }
    VertexId _ = VertexId.read(in);
    int kind = in.readByte();
    return kind == CAPTURE || kind == CAPTURE_STATEMENT;
  }

  /** Reads what comes before the first change, and returns how many there are. */
  private static int readHead(ByteReader in) {
    return in.readCount();
  }

  public static void write(ByteWriter out, Change change) {
    change.vertex().write(out);
    switch (change) {
      case Change.PutVertex put -> {
        out.writeByte(PUT_VERTEX);
        put.properties().write(out);
      }
      case Change.PatchVertex patch -> {
        out.writeByte(PATCH_VERTEX);
        patch.patch().write(out);
        out.writeBoolean(patch.shared());
      }
      case Change.DeleteVertex _ -> out.writeByte(DELETE_VERTEX);
      case Change.AddEdge add -> {
        writeEdge(out, ADD_EDGE, add);
        add.properties().write(out);
      }
      case Change.ReplaceEdge replace -> {
        writeEdge(out, REPLACE_EDGE, replace);
        replace.properties().write(out);
      }
      case Change.DeleteEdge delete -> writeEdge(out, DELETE_EDGE, delete);
      case Change.HoldPair hold -> {
        out.writeByte(hold.shared() ? SHARE_PAIR : HOLD_PAIR);
        out.writeVarInt(hold.type());
        hold.far().write(out);
      }
      case Change.HoldName _ -> out.writeByte(HOLD_NAME);
      case Change.AttachSegment attach -> {
        out.writeByte(ATTACH_SEGMENT);
        out.writeBytes(attach.segment());
      }
      case Change.Capture capture -> {
        Change.Capture.Statement statement = capture.statement();
        out.writeByte(statement == null ? CAPTURE : CAPTURE_STATEMENT);
        out.writeBytes(capture.origin());
        if (statement != null) {
          out.writeVarInt(statement.number());
          writeAll(out, statement.rows());
        }
      }
    }
  }

  public static Change read(ByteReader in) {
    VertexId vertex = VertexId.read(in);
    int kind = in.readByte();
    return switch (kind) {
      case PUT_VERTEX -> new Change.PutVertex(vertex, PropertyMap.readPacked(in));
      case PATCH_VERTEX ->
          new Change.PatchVertex(vertex, PropertyMap.readPacked(in), in.readBoolean());
      case DELETE_VERTEX -> new Change.DeleteVertex(vertex);
      case ADD_EDGE, REPLACE_EDGE, DELETE_EDGE -> readEdge(in, kind, vertex);
      case HOLD_PAIR -> new Change.HoldPair(vertex, in.readVarInt(), VertexId.read(in), false);
      case SHARE_PAIR -> new Change.HoldPair(vertex, in.readVarInt(), VertexId.read(in), true);
      case HOLD_NAME -> new Change.HoldName(vertex);
      case ATTACH_SEGMENT -> new Change.AttachSegment(vertex, in.readBytes());
      case CAPTURE -> new Change.Capture(vertex, in.readBytes());
      case CAPTURE_STATEMENT ->
          new Change.Capture(
              vertex,
              in.readBytes(),
              new Change.Capture.Statement(in.readVarInt(), in.readList(ChangeCodec::read)));
      default -> throw new FormatException("unknown kind of change: " + kind);
    };
  }

  private static void writeEdge(ByteWriter out, int kind, Change.EdgeChange edge) {
    out.writeByte(kind);
    out.writeVarInt(edge.type() << 1 | edge.direction().ordinal());
    edge.far().write(out);
    out.writeVarLong(edge.edgeId());
  }

  private static Change readEdge(ByteReader in, int kind, VertexId vertex) {
    int head = in.readVarInt();
    Direction direction = (head & 1) == 0 ? Direction.OUT : Direction.IN;
    int type = head >>> 1;
    VertexId far = VertexId.read(in);
    long id = in.readVarLong();
    return switch (kind) {
      case ADD_EDGE ->
          new Change.AddEdge(vertex, direction, type, far, id, PropertyMap.readPacked(in));
      case REPLACE_EDGE ->
          new Change.ReplaceEdge(vertex, direction, type, far, id, PropertyMap.readPacked(in));
      default -> new Change.DeleteEdge(vertex, direction, type, far, id);
    };
  }
}
