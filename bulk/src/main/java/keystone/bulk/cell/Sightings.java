package keystone.bulk.cell;

import java.util.ArrayList;
import java.util.List;
import keystone.bulk.BulkException;

/**
 * What one property of a label or edge type holds: in the cluster, and in each file of the import.
 * Text never equals a number, so an import that gave it both would make lookups and joins miss
 * rows. A column whose type the user has chosen may do so all the same. Any thread may call.
 */
public final class Sightings {
  private static final String CLUSTER = "the cluster";

  /** Values of one type, and where they were found. */
  private record Sighting(ColumnType type, String place, String column, boolean settled) {}

  private final String name;
  private final List<Sighting> sightings = new ArrayList<>();
  private boolean hasStored;

  /** Takes a name such as {@code Account.sortCode}. */
  public Sightings(String name) {
    this.name = name;
  }

  /** Types of one family compare with each other. */
  static String familyOf(ColumnType type) {
    return switch (type) {
      case ScalarType.LONG, ScalarType.DOUBLE -> "numbers";
      case ScalarType.STRING -> "text";
      case ScalarType.BOOLEAN -> "true or false";
      case ScalarType.ENCODED -> "bytes";
      case ListType _ -> "lists";
      default -> type + " values";
    };
  }

  /** Notes a type of which the cluster has a value. */
  public synchronized void addStored(ColumnType type) {
    hasStored = true;
    add(type, CLUSTER, "", true);
  }

  /**
   * Notes a column's type.
   *
   * @param column what {@code --type} calls it
   * @param chosen by the user, and not inferred or a file's own
   */
  public synchronized void add(ColumnType type, String file, String column, boolean chosen) {
    if (sightings.stream().noneMatch(known -> known.type.equals(type) && known.settled == chosen)) {
      sightings.add(new Sighting(type, file, column, chosen));
    }
  }

  public synchronized boolean hasStored() {
    return hasStored;
  }

  public synchronized boolean has(ColumnType type) {
    return sightings.stream().anyMatch(sighting -> sighting.type.equals(type));
  }

  /** Those of the stored values and of the columns whose types were chosen. */
  synchronized List<ColumnType> settledTypes() {
    return sightings.stream().filter(Sighting::settled).map(Sighting::type).toList();
  }

  /** Throws if a type that the user has not chosen is at odds with any other. */
  public synchronized void requireOneFamily() {
    for (Sighting found : sightings) {
      for (Sighting other : sightings) {
        if (!found.settled && !familyOf(found.type).equals(familyOf(other.type))) {
          throw new BulkException(
              "%s is %s in %s, but %s in %s, and the two never compare equal. Say which the column holds, with --type %s=%s or --type %s=%s."
                  .formatted(
                      name,
                      familyOf(other.type),
                      other.place,
                      familyOf(found.type),
                      found.place,
                      found.column,
                      other.type,
                      found.column,
                      found.type));
        }
      }
    }
  }
}
