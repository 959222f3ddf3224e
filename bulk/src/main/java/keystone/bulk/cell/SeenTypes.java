package keystone.bulk.cell;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.bulk.BulkException;
import org.jspecify.annotations.Nullable;

/**
 * What one property of a label or edge type holds: in the cluster, and in each file of the import.
 * Text never equals a number, so an import that gave it both would make lookups and joins miss
 * rows. A column whose type the user has declared may do so all the same. Any thread may call.
 */
public final class SeenTypes {
  private static final String CLUSTER = "the cluster";

  /** Values of one type, and where they were found. */
  private record Sighting(ColumnType type, String place, boolean settled) {
    /** Types of one family compare with each other. */
    String family() {
      return switch (type) {
        case ScalarType.LONG, ScalarType.DOUBLE -> "numbers";
        case ScalarType.STRING -> "text";
        case ScalarType.BOOLEAN -> "true or false";
        case ScalarType.ENCODED -> "bytes";
        case ListType _ -> "lists";
        default -> type + " values";
      };
    }
  }

  private final String name;
  private final String column;
  private final Set<Sighting> sightings = new LinkedHashSet<>();

  /**
   * Makes one of which nothing is known yet.
   *
   * @param name such as {@code Account.sortCode}
   * @param column what {@code --type} calls it
   */
  public SeenTypes(String name, String column) {
    this.name = name;
    this.column = column;
  }

  /** Notes a type of which the cluster has a value. */
  public void addStored(ColumnType type) {
    add(new Sighting(type, CLUSTER, true));
  }

  public void addDeclared(ColumnType type, String file) {
    add(new Sighting(type, file, true));
  }

  /** Notes a type that the user has not chosen: one that was inferred, or is a file's own. */
  public void addFound(ColumnType type, String file) {
    add(new Sighting(type, file, false));
  }

  /** The type that the stored values and the declared columns agree on, if they do. */
  public synchronized @Nullable ColumnType settledType() {
    List<Sighting> settled = sightings.stream().filter(Sighting::settled).toList();
    if (settled.stream().map(Sighting::family).distinct().count() != 1) {
      return null;
    }
    Set<ColumnType> types = settled.stream().map(Sighting::type).collect(Collectors.toSet());
    if (types.contains(ScalarType.DOUBLE)) {
      return ScalarType.DOUBLE;
    }
    return types.size() == 1 && !types.contains(ScalarType.ENCODED)
        ? settled.getFirst().type
        : null;
  }

  /** Throws if a type that the user has not chosen is at odds with any other. */
  public synchronized void requireOneFamily() {
    for (Sighting found : sightings) {
      for (Sighting other : sightings) {
        if (!found.settled && !found.family().equals(other.family())) {
          throw new BulkException(
              "%s is %s in %s, but %s in %s, and the two never compare equal. Say which the column holds, with --type %s=%s or --type %s=%s."
                  .formatted(
                      name,
                      other.family(),
                      other.place,
                      found.family(),
                      found.place,
                      column,
                      other.type,
                      column,
                      found.type));
        }
      }
    }
  }

  public static ColumnType typeOf(Object value) {
    return value instanceof List<?> items
        ? new ListType(items.isEmpty() ? ScalarType.STRING : ScalarType.of(items.getFirst()))
        : ScalarType.of(value);
  }

  private synchronized void add(Sighting sighting) {
    if (sightings.stream()
        .noneMatch(
            known -> known.type.equals(sighting.type) && known.settled == sighting.settled)) {
      sightings.add(sighting);
    }
  }
}
