package keystone.query.graph;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import jdk.internal.access.JavaLangAccess;
import jdk.internal.access.SharedSecrets;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.read.Rows;
import keystone.model.value.EdgeValue;
import keystone.model.value.IntegerRange;
import keystone.model.value.PathValue;
import keystone.query.result.ResultNode;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;
import org.jspecify.annotations.Nullable;

/**
 * Counts what values take on the heap, by visiting every part of them. For one thread.
 *
 * <p>Values share parts, so there are two sums. The <em>expanded</em> size counts a part each time
 * that it occurs, as comparing, storing or returning the value will. {@link #heapBytes} counts a
 * large part once. Large parts are remembered by identity, so each is also visited only once.
 */
public final class Footprint {
  /** A reference, and the room that a growing array keeps beside it. */
  public static final int SLOT_BYTES = 8;

  public static final int NUMBER_BYTES = 16;

  /** A date, time or duration, at the size of the largest. */
  public static final int TEMPORAL_BYTES = 80;

  private static final int OBJECT_BYTES = 24;
  private static final int ARRAY_BYTES = 16;
  private static final int MAP_BYTES = 136;
  private static final int MAP_ENTRY_BYTES = 48;
  private static final int LARGE_BYTES = 1024;

  /** More than any budget, and small enough to multiply by a list's length. */
  private static final long MAX_BYTES = 1L << 38;

  /** Tells whether a string takes one byte for each character, or two. */
  private static final JavaLangAccess STRINGS = SharedSecrets.getJavaLangAccess();

  private final boolean outlivesValues;
  private @Nullable Map<Object, Long> largeParts;
  private long heapBytes;

  /** For a holder that keeps all that it adds. */
  public Footprint() {
    this(false);
  }

  private Footprint(boolean outlivesValues) {
    this.outlivesValues = outlivesValues;
  }

  /** One that keeps no value from being collected. */
  public static Footprint ofPassingValues() {
    return new Footprint(true);
  }

  /** A value's expanded size. */
  public static long of(@Nullable Object value) {
    return new Footprint().add(value);
  }

  /** The expanded size of a result's row. */
  public static long ofRow(@Nullable Object[] row) {
    Footprint footprint = new Footprint();
    long bytes = ofList(row.length);
    for (Object value : row) {
      bytes = Math.min(MAX_BYTES, bytes + footprint.add(value));
    }
    return bytes;
  }

  /** What a chunk of a read's result takes. */
  public static long ofChunk(Rows rows) {
    Footprint footprint = new Footprint();
    footprint.heapBytes = (long) ARRAY_BYTES * rows.groupCount();
    footprint.addColumn(rows.vertices());
    footprint.addColumn(rows.edgeIds());
    for (int i = 0; i < rows.propertyCount(); i++) {
      footprint.addColumn(rows.property(i));
    }
    if (rows.hasStarts()) {
      footprint.addColumn(rows.starts());
    }
    for (int row = 0; row < rows.wholeRows().size(); row++) {
      footprint.add(rows.wholeRows().get(row));
    }
    return footprint.heapBytes;
  }

  /** A string or a byte array with this much in it. */
  public static long ofText(long contentBytes) {
    return OBJECT_BYTES + ARRAY_BYTES + contentBytes;
  }

  /** A list without its elements. */
  public static long ofList(long size) {
    return OBJECT_BYTES + ARRAY_BYTES + size * SLOT_BYTES;
  }

  /** A map without its keys and values. */
  public static long ofMap(long size) {
    return MAP_BYTES + size * MAP_ENTRY_BYTES;
  }

  /** Whether two references are to one object, so that its memory counts once. */
  @SuppressWarnings("ReferenceEquality")
  public static boolean isShared(@Nullable Object one, @Nullable Object other) {
    return one == other;
  }

  /** What everything that has been added takes together. */
  public long heapBytes() {
    return heapBytes;
  }

  /** A column of numbers, or of vertices with integer keys, is counted without a look at it. */
  public void addColumn(Column column) {
    heapBytes += (long) Long.BYTES * column.size();
    if (column instanceof VertexColumn vertices && !vertices.isPlain()) {
      heapBytes += (long) SLOT_BYTES * column.size();
      for (int row = 0; row < column.size(); row++) {
        add(vertices.text(row));
      }
    } else if (column instanceof ValueColumn values && values.hasObjects()) {
      heapBytes += (long) SLOT_BYTES * column.size();
      Object previous = null;
      for (int row = 0; row < column.size(); row++) {
        // A join repeats one object over many rows.
        if (values.kind(row) == ValueColumn.OBJECT && !isShared(values.get(row), previous)) {
          previous = values.get(row);
          add(previous);
        }
      }
    }
  }

  /** Counts a value, and returns its expanded size. */
  public long add(@Nullable Object value) {
    if (value == null || value instanceof Boolean) {
      return 0;
    }
    if (value instanceof Long || value instanceof Double) {
      return own(NUMBER_BYTES);
    }
    if (value instanceof String text && text.length() < LARGE_BYTES / 2) {
      return measure(text);
    }
    if (value instanceof VertexId vertex) {
      return own(OBJECT_BYTES) + add(vertex.text());
    }
    Long known = largeParts == null ? null : largeParts.get(value);
    if (known != null) {
      return known;
    }
    long bytes = Math.min(MAX_BYTES, measure(value));
    if (bytes >= LARGE_BYTES) {
      largeParts().put(value, bytes);
    }
    return bytes;
  }

  private long measure(String text) {
    return own(ofText((long) text.length() << STRINGS.stringCoder(text)));
  }

  private long measure(Object value) {
    return switch (value) {
      case String text -> measure(text);

      case IntegerRange range ->
          own(OBJECT_BYTES + SLOT_BYTES) + (long) range.size() * (SLOT_BYTES + NUMBER_BYTES);
      case List<?> list -> own(ofList(list.size())) + addAll(list);
      case Map<?, ?> map -> own(ofMap(map.size())) + addAll(map.keySet()) + addAll(map.values());
      case PropertyMap shown -> {
        PropertyMap map = shown.unredacted();
        long bytes = own(ofList(map.size()) + SLOT_BYTES);
        for (int i = 0; i < map.size(); i++) {
          bytes += add(map.valueAt(i));
        }
        yield bytes;
      }
      case EdgeValue edge -> ofRecord(edge.start(), edge.end(), edge.properties());
      case PathValue path -> ofRecord(path.vertices(), path.edges());
      case ResultNode node -> ofRecord(node.elementId(), node.labels(), node.properties());
      case ResultRelationship edge ->
          ofRecord(edge.elementId(), edge.startElementId(), edge.endElementId(), edge.properties());
      case ResultPath path -> ofRecord(path.nodes(), path.relationships());
      case byte[] data -> own(ofText(data.length));
      default -> own(TEMPORAL_BYTES);
    };
  }

  private long ofRecord(Object... parts) {
    long bytes = own(OBJECT_BYTES + (long) SLOT_BYTES * parts.length);
    for (Object part : parts) {
      bytes += add(part);
    }
    return bytes;
  }

  private long addAll(Collection<?> parts) {
    long bytes = 0;
    for (Object part : parts) {
      bytes = Math.min(MAX_BYTES, bytes + add(part));
    }
    return bytes;
  }

  private long own(long bytes) {
    heapBytes += bytes;
    return bytes;
  }

  private Map<Object, Long> largeParts() {
    if (largeParts == null) {
      largeParts =
          outlivesValues
              ? Caffeine.newBuilder()
                  .weakKeys()
                  .executor(Runnable::run)
                  .<Object, Long>build()
                  .asMap()
              : new IdentityHashMap<>();
    }
    return largeParts;
  }
}
