package keystone.model.catalog;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An index on properties of a label's vertices, or of a type's edges.
 *
 * @param id from 1, and never reused, even for the same name
 * @param populationPercent the share of partitions that have built it; 100 only once all have
 * @param common what nearly all of the vertices have, if commits list those that get another value
 */
public record Index(
    int id,
    String name,
    boolean onEdges,
    int labelOrType,
    List<Integer> properties,
    int populationPercent,
    @Nullable CommonValue common) {
  private static final int FORMAT = 3;

  /** An index with no common value. */
  public Index(
      int id,
      String name,
      boolean onEdges,
      int labelOrType,
      List<Integer> properties,
      int populationPercent) {
    this(id, name, onEdges, labelOrType, properties, populationPercent, null);
  }

  public Index withProgress(int percent) {
    return new Index(id, name, onEdges, labelOrType, properties, percent, common);
  }

  public Index withCommon(@Nullable CommonValue value) {
    return new Index(id, name, onEdges, labelOrType, properties, populationPercent, value);
  }

  public boolean canHaveCommonValue() {
    return !onEdges && properties.size() == 1;
  }

  /** Only a hint for planning: a replica still checks each segment for the index's file. */
  public boolean ready() {
    return populationPercent == 100;
  }

  /**
   * Format 1 starts with the id, which is never 0. Later ones start with a 0 and their number.
   * Since format 3 the name is a position in the catalog's list, so that parts share it.
   */
  static Index read(ByteReader in, Tokens names) {
    int first = in.readVarInt();
    int format = first == 0 ? in.readFormat("an index", FORMAT) : 1;
    return new Index(
        first == 0 ? in.readVarInt() : first,
        format < 3 ? in.readString() : names.name(in.readVarInt()),
        in.readBoolean(),
        in.readVarInt(),
        List.copyOf(in.readList(ByteReader::readVarInt)),
        in.readVarInt(),
        format == 1 ? null : in.readOptional(CommonValue::read));
  }

  void write(ByteWriter out, Tokens names) {
    out.writeByte(0);
    out.writeByte(FORMAT);
    out.writeVarInt(id);
    out.writeVarInt(names.token(name));
    out.writeBoolean(onEdges);
    out.writeVarInt(labelOrType);
    out.writeList(properties, (property, to) -> to.writeVarInt(property));
    out.writeVarInt(populationPercent);
    out.writeOptional(common, CommonValue::write);
  }
}
