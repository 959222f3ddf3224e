package keystone.bulk.cell;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/** One column's view of its property's {@link Sightings}, under each label of its rows. */
public final class SeenTypes {
  private final String column;
  private final Set<Sightings> properties = new CopyOnWriteArraySet<>();
  private final Set<Sightings> followed = new CopyOnWriteArraySet<>();

  /** Takes what {@code --type} calls the column. */
  public SeenTypes(String column) {
    this.column = column;
  }

  /** The column is compared with the property. If it follows that, it also takes its type. */
  public void include(Sightings property, boolean follows) {
    properties.add(property);
    if (follows) {
      followed.add(property);
    }
  }

  /** As {@link Sightings#add}. */
  public void add(ColumnType type, String file, boolean chosen) {
    properties.forEach(property -> property.add(type, file, column, chosen));
  }

  /** Notes a type that the user has not chosen: one that was inferred, or is a file's own. */
  public void addFound(ColumnType type, String file) {
    add(type, file, false);
  }

  /** The type that the stored values and the declared columns agree on, if they do. */
  public @Nullable ColumnType settledType() {
    List<ColumnType> types =
        followed.stream().flatMap(each -> each.settledTypes().stream()).distinct().toList();
    if (types.stream().map(Sightings::familyOf).distinct().count() != 1) {
      return null;
    }
    if (types.contains(ScalarType.DOUBLE)) {
      return ScalarType.DOUBLE;
    }
    return types.size() == 1 && !types.contains(ScalarType.ENCODED) ? types.getFirst() : null;
  }

  public static ColumnType typeOf(Object value) {
    return value instanceof List<?> items
        ? new ListType(items.isEmpty() ? ScalarType.STRING : ScalarType.of(items.getFirst()))
        : ScalarType.of(value);
  }
}
