package keystone.wire.history;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import keystone.model.VertexHash;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.FormerKey;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction's events need of the catalog that it committed under (D1). It ends a capture's
 * origin, where release 0.3.0 does not look. That release's own origins end with a zero.
 *
 * <pre>
 * origin = the proxy's fields, the fields of this in order, int32 the offset of this, byte 1
 * </pre>
 *
 * @param keys the constraints that events list among their keys, beside a label's own
 * @param propertyCount how many names of properties there were, and so which second labels
 * @param marks the label marks that it wrote on existing vertices (D9). None at format level 1
 * @param decidingMarks those of them whose labels a privilege to traverse named
 * @param shuffle a secret by which its vertices are ordered (D13), or 0 below format level 3. It is
 *     stored only if it is not 0
 */
public record CommitSchema(
    List<Key> keys,
    int propertyCount,
    List<Integer> marks,
    List<Integer> decidingMarks,
    long shuffle) {
  public static final CommitSchema NONE = new CommitSchema(List.of(), 0, List.of(), List.of());

  private static final int MARKER = 1;
  private static final int TRAILER_BYTES = Integer.BYTES + 1;

  private CommitSchema(
      List<Key> keys, int propertyCount, List<Integer> marks, List<Integer> decidingMarks) {
    this(keys, propertyCount, marks, decidingMarks, 0);
  }

  /** A key constraint. */
  public record Key(boolean onEdges, int labelOrType, List<Integer> properties) {
    private static Key read(ByteReader in) {
      return new Key(in.readBoolean(), in.readVarInt(), in.readList(ByteReader::readVarInt));
    }

    private void write(ByteWriter out) {
      out.writeBoolean(onEdges);
      out.writeVarInt(labelOrType);
      out.writeList(properties, (property, to) -> to.writeVarInt(property));
    }

    private boolean mayBind(int carrier, Catalog catalog) {
      return carrier == labelOrType
          || catalog
                  .properties()
                  .token(
                      LabelMarks.name(
                          catalog.labels().name(carrier), catalog.labels().name(labelOrType)))
              != Catalog.UNKNOWN;
    }
  }

  /** That for any changes. */
  public static CommitSchema of(Catalog catalog) {
    return new CommitSchema(
        catalog.uniques().stream()
            .filter(each -> each.hasHeld() && identifies(each, catalog))
            .map(each -> new Key(each.type().onEdges(), each.label(), each.properties()))
            .toList(),
        catalog.properties().names().size(),
        List.of(),
        List.of());
  }

  /** Consumers that have gone by a label's key can go on doing so after its release. */
  private static boolean identifies(Unique unique, Catalog catalog) {
    return unique.type().kind() == ConstraintType.Kind.KEY
        || (unique.type().equals(ConstraintType.UNIQUE_VERTICES)
            && unique.properties().size() == 1
            && catalog
                .formerKeys()
                .contains(new FormerKey(unique.label(), unique.properties().getFirst())));
  }

  /** That for changes that write these marks, and so may bring any element into sight. */
  public static CommitSchema relabelling(Catalog catalog, List<Integer> marks) {
    CommitSchema whole = of(catalog);
    return new CommitSchema(
        whole.keys,
        whole.propertyCount,
        marks,
        marks.stream()
            .filter(mark ->
                catalog.access().sightGoesBy(LabelMarks.labelOf(catalog.properties().name(mark))))
            .toList());
  }

  /** It leaves out the keys that no element of these changes can have. */
  public static CommitSchema of(Catalog catalog, Collection<List<Change>> shares) {
    CommitSchema whole = of(catalog);
    if (whole.keys.isEmpty()) {
      return whole;
    }
    Set<Integer> labels = new HashSet<>();
    Set<Integer> types = new HashSet<>();
    shares.stream()
        .flatMap(List::stream)
        .forEach(change -> {
          labels.add(change.vertex().label());
          if (change instanceof Change.EdgeChange edge) {
            types.add(edge.type());
          }
        });
    labels.removeIf(label -> label >= catalog.labels().names().size());
    Predicate<Key> isUsed =
        key ->
            key.onEdges
                ? types.contains(key.labelOrType)
                : labels.stream().anyMatch(label -> key.mayBind(label, catalog));
    return new CommitSchema(
        whole.keys.stream().filter(isUsed).toList(), whole.propertyCount, List.of(), List.of());
  }

  /** Null for an origin of release 0.3.0. */
  public static @Nullable CommitSchema in(byte[] origin) {
    int offset = offsetIn(origin);
    ByteReader in = new ByteReader(origin, offset, origin.length - offset);
    return in.remaining() == 0
        ? null
        : new CommitSchema(
            in.readList(Key::read),
            in.readVarInt(),
            in.readList(ByteReader::readVarInt),
            in.readList(ByteReader::readVarInt),
            in.remaining() > TRAILER_BYTES ? in.readLong() : 0);
  }

  public CommitSchema shuffledBy(long secret) {
    return new CommitSchema(keys, propertyCount, marks, decidingMarks, secret);
  }

  /** The order of a vertex's records in their transaction. No two places have the same. */
  public long orderOf(long version, int partition, int position) {
    long place = (long) partition << Integer.SIZE | position;
    long key = VertexHash.mix(shuffle + version);
    return shuffle == 0 ? place : VertexHash.mix(VertexHash.mix(place ^ key) + shuffle);
  }

  /** The proxy's fields. */
  public static byte[] removeFrom(byte[] origin) {
    return Arrays.copyOf(origin, offsetIn(origin));
  }

  /** The properties of the keys of vertices. */
  public int[] keyProperties() {
    return keys.stream()
        .filter(key -> !key.onEdges)
        .flatMap(key -> key.properties.stream())
        .mapToInt(token -> token)
        .distinct()
        .toArray();
  }

  public byte[] appendTo(byte[] fields) {
    ByteWriter out = new ByteWriter();
    out.writeRaw(fields, 0, fields.length);
    out.writeList(keys, Key::write);
    out.writeVarInt(propertyCount);
    out.writeList(marks, (mark, to) -> to.writeVarInt(mark));
    out.writeList(decidingMarks, (mark, to) -> to.writeVarInt(mark));
    if (shuffle != 0) {
      out.writeLong(shuffle);
    }
    out.writeInt(fields.length);
    out.writeByte(MARKER);
    return out.toArray();
  }

  private static int offsetIn(byte[] origin) {
    int last = origin.length - 1;
    return last >= Integer.BYTES && origin[last] == MARKER
        ? new ByteReader(origin, last - Integer.BYTES, Integer.BYTES).readInt()
        : origin.length;
  }
}
