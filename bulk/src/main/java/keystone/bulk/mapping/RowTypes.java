package keystone.bulk.mapping;

import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.SeenTypes;
import keystone.bulk.crew.Crew;
import keystone.bulk.mapping.PropertyTypes.Property;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * The types of the values in rows that name their own labels or edge types. Only reading tells
 * whose properties those are. Any thread may note one.
 */
public final class RowTypes {
  private record Found(Property property, ColumnType type, String column, boolean chosen) {
    static Found read(ByteReader in) {
      return new Found(
          new Property(in.readBoolean(), in.readString(), in.readString()),
          PropertyTypes.readType(in),
          in.readString(),
          in.readBoolean());
    }

    void write(ByteWriter out) {
      out.writeBoolean(property.ofEdges());
      out.writeString(property.owner());
      out.writeString(property.name());
      out.writeString(type.toString());
      out.writeString(column);
      out.writeBoolean(chosen);
    }
  }

  private final Map<Found, String> files = new ConcurrentHashMap<>();

  /** Notes a value that a column gives to a row with this label or type. */
  public void note(Layout file, String owner, Layout.Property column, Object value) {
    Property property = new Property(file instanceof Layout.Edges, owner, column.name());
    add(
        new Found(property, SeenTypes.typeOf(value), column.flagName(), column.chosen()),
        file.cells().file().name());
  }

  /** Forgets what has not been handed over, since the rows are about to come again. */
  public void clear() {
    files.clear();
  }

  /** Hands over what all members have noted, in the same order for each, if there is anything. */
  boolean moveTo(PropertyTypes types, Crew crew) {
    crew.pool(
        out ->
            out.writeList(
                files.entrySet(),
                (entry, to) -> {
                  entry.getKey().write(to);
                  to.writeString(entry.getValue());
                }),
        in -> {
          for (int left = in.readCount(); left > 0; left--) {
            add(Found.read(in), in.readString());
          }
        });
    boolean any = !files.isEmpty();
    files.entrySet().stream()
        .sorted(Map.Entry.comparingByKey(Comparator.comparing(Found::toString)))
        .forEach(entry -> {
          Found found = entry.getKey();
          types
              .of(found.property, !found.chosen)
              .add(found.type, entry.getValue(), found.column, found.chosen);
        });
    clear();
    return any;
  }

  private void add(Found found, String file) {
    files.merge(found, file, BinaryOperator.minBy(Comparator.<String>naturalOrder()));
  }
}
