package keystone.bulk.mapping;

import java.util.Map;
import keystone.bulk.cell.ScalarType;
import org.jspecify.annotations.Nullable;

/**
 * What the user says about columns, by the names that {@link ColumnFlags} describes.
 *
 * @param types a type's name as a header would give it, or {@code ignore}
 * @param renames the properties that columns are stored as
 * @param idType how {@code :ID} columns are read, if the user says
 */
public record ColumnOptions(
    Map<String, String> types, Map<String, String> renames, @Nullable ScalarType idType) {
  public static final ColumnOptions NONE = new ColumnOptions(Map.of(), Map.of(), null);
}
