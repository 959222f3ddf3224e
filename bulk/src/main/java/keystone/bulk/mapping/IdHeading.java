package keystone.bulk.mapping;

import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;

/**
 * What an {@code :ID} column has held for a label or an id space, if that was not simply its key.
 * The catalog keeps each as a hidden name, so that a later import does not take such ids for keys.
 *
 * @param property empty if the column was bare, so that its ids were not stored
 */
record IdHeading(String owner, String property) {
  private static final char BETWEEN = '\1';

  static Stream<IdHeading> recordedFor(String owner, Catalog catalog) {
    String start = new IdHeading(owner, "").hiddenName();
    return catalog.properties().names().stream()
        .filter(name -> name.startsWith(start))
        .map(name -> new IdHeading(owner, name.substring(start.length())));
  }

  String hiddenName() {
    return LabelMarks.IMPORTED_IDS + owner + BETWEEN + property;
  }

  @Override
  public String toString() {
    return property.isEmpty() ? "a bare :ID" : property + ":ID";
  }
}
