package keystone.wire.directory;

import java.util.List;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.IndexType;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A change of an index, or of what proxies know of its values. */
public sealed interface IndexCommand extends SessionCommand.OfCatalogPart {
  /**
   * Adds an index, which the storage nodes then build. It fails if the name is taken, or if an
   * index of its kind on the same properties exists. It gets a part for each label or type, and the
   * result's value is the id of the last.
   */
  record CreateIndex(
      String name,
      IndexType type,
      boolean onEdges,
      List<Integer> labelsOrTypes,
      List<Integer> properties)
      implements IndexCommand {
    /** A range index. */
    public CreateIndex(String name, boolean onEdges, int labelOrType, List<Integer> properties) {
      this(name, IndexType.RANGE, onEdges, List.of(labelOrType), properties);
    }

    static CreateIndex read(ByteReader in, boolean hasType) {
      return new CreateIndex(
          in.readString(),
          hasType ? IndexType.read(in) : IndexType.RANGE,
          in.readBoolean(),
          hasType ? List.copyOf(in.readList(ByteReader::readVarInt)) : List.of(in.readVarInt()),
          List.copyOf(in.readList(ByteReader::readVarInt)));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(77);
      out.writeString(name);
      type.write(out);
      out.writeBoolean(onEdges);
      out.writeList(labelsOrTypes, (token, to) -> to.writeVarInt(token));
      out.writeList(properties, (property, to) -> to.writeVarInt(property));
    }
  }

  /** Removes an index. The result's value is its id, or 0 if there was none of that name. */
  record DropIndex(String name) implements IndexCommand {
    /** The changes that drop an index, and no namesake in its place. */
    public static List<SessionCommand> only(int id, String name) {
      return List.of(new RequireIndex(id), new DropIndex(name));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(8);
      out.writeString(name);
    }
  }

  /** Declares an index's common value unless it has one, or with null withdraws it (R11). */
  record SetCommonValue(int index, @Nullable CommonValue common) implements IndexCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(50);
      out.writeVarInt(index);
      out.writeOptional(common, CommonValue::write);
    }
  }

  /** The same for {@link WrittenValues} (N5) as {@link ListOutliers} is for those. */
  record ListValues(Listing values) implements IndexCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(52);
      values.write(out);
    }
  }

  /** Tells every proxy of outliers. It goes no later than the commit that makes them (R11). */
  record ListOutliers(Listing outliers) implements IndexCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(51);
      outliers.write(out);
    }
  }
}
