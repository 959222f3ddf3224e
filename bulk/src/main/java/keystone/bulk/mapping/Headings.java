package keystone.bulk.mapping;

import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;

/** Makes the headings of an export, and only such as import reads back. */
public final class Headings {
  private Headings() {}

  /** The suffix is a type or a role, such as {@code long} or {@code ID(Account)}. */
  public static String of(String property, String suffix) {
    String heading = property + ":" + suffix;
    if (property.isEmpty()
        || property.startsWith("\uFEFF")
        || property.chars().anyMatch(c -> c < ' ')
        || !readsAs(heading, property)) {
      throw new BulkException(
          "the property "
              + BadCell.quote(property)
              + " cannot be named in a CSV header. Rename it.");
    }
    return heading;
  }

  private static boolean readsAs(String heading, String property) {
    try {
      return Field.parse(0, heading).name().equals(property);
    } catch (BadCell _) {
      return false;
    }
  }
}
