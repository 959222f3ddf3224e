package keystone.model.catalog;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An index on properties of a label's vertices, or of a type's edges.
 *
 * @param id from 1, and never reused, even for the same name
 * @param populationPercent the share of partitions that have built it; 100 only once all have
 * @param common what nearly all of the vertices have, if commits list those that get another value
 * @param selective whether commits list its values, and nodes locate them (N6)
 */
public record Index(
    int id,
    String name,
    IndexType type,
    boolean onEdges,
    int labelOrType,
    List<Integer> properties,
    int populationPercent,
    @Nullable CommonValue common,
    boolean selective) {
  private static final int FORMAT = 4;

  /** A range index with no common value. */
  public Index(
      int id,
      String name,
      boolean onEdges,
      int labelOrType,
      List<Integer> properties,
      int populationPercent) {
    this(
        id,
        name,
        IndexType.RANGE,
        onEdges,
        labelOrType,
        properties,
        populationPercent,
        null,
        false);
  }

  /** One that is yet to be built. */
  public static Index unbuilt(
      int id,
      String name,
      IndexType type,
      boolean onEdges,
      int labelOrType,
      List<Integer> properties) {
    return new Index(id, name, type, onEdges, labelOrType, properties, 0, null, false);
  }

  /** Whether it is the same as such another, if they are on the same labels or types. */
  public boolean isLike(IndexKind kind, boolean edges, List<Integer> otherProperties) {
    return type.kind() == kind && onEdges == edges && properties.equals(otherProperties);
  }

  public boolean isRange() {
    return type.kind() == IndexKind.RANGE;
  }

  /** Whether it is the part of an index for a carrier of its label, and so leads with a mark. */
  public boolean isOfCarrier(Tokens propertyNames) {
    return properties.size() > 1 && LabelMarks.isMark(propertyNames.name(properties.getFirst()));
  }

  /** The labels or types that it was declared on, each of which has a part among these. */
  public List<Integer> declaredOn(List<Index> parts, Tokens propertyNames) {
    Stream<Index> declared =
        parts.stream().filter(part -> part.name.equals(name) && !part.isOfCarrier(propertyNames));
    return Stream.concat(Stream.of(this), declared).map(Index::labelOrType).distinct().toList();
  }

  public Index withProgress(int percent) {
    return new Index(id, name, type, onEdges, labelOrType, properties, percent, common, selective);
  }

  public Index withCommon(@Nullable CommonValue value) {
    return new Index(
        id, name, type, onEdges, labelOrType, properties, populationPercent, value, selective);
  }

  public Index asSelective() {
    return new Index(
        id, name, type, onEdges, labelOrType, properties, populationPercent, common, true);
  }

  public boolean canBeSelective() {
    return isRange();
  }

  public boolean canHaveCommonValue() {
    return isRange() && !onEdges && properties.size() == 1;
  }

  /** Only a hint for planning: a replica still checks each segment for the index's file. */
  public boolean ready() {
    return populationPercent == 100;
  }

  /**
   * Format 1 starts with the id, which is never 0. Later ones start with a 0 and their number.
   * Since format 3 the name is a position in the catalog's list, so that parts share it. Format 4
   * adds the type, and whether it is selective.
   */
  static Index read(ByteReader in, Tokens names) {
    int first = in.readVarInt();
    int format = first == 0 ? in.readFormat("an index", FORMAT) : 1;
    return new Index(
        first == 0 ? in.readVarInt() : first,
        format < 3 ? in.readString() : names.name(in.readVarInt()),
        format < 4 ? IndexType.RANGE : IndexType.read(in),
        in.readBoolean(),
        in.readVarInt(),
        List.copyOf(in.readList(ByteReader::readVarInt)),
        in.readVarInt(),
        format == 1 ? null : in.readOptional(CommonValue::read),
        format >= 4 && in.readBoolean());
  }

  void write(ByteWriter out, Tokens names) {
    out.writeByte(0);
    out.writeByte(FORMAT);
    out.writeVarInt(id);
    out.writeVarInt(names.token(name));
    type.write(out);
    out.writeBoolean(onEdges);
    out.writeVarInt(labelOrType);
    out.writeList(properties, (property, to) -> to.writeVarInt(property));
    out.writeVarInt(populationPercent);
    out.writeOptional(common, CommonValue::write);
    out.writeBoolean(selective);
  }
}
