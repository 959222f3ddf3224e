package keystone.bulk.mapping;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.bulk.ImportTarget;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.cell.SeenTypes;
import keystone.bulk.mapping.PropertyTypes.Property;
import keystone.model.catalog.Catalog;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;

/**
 * Finds every type that some properties, keys included, have in the cluster. No sample can show
 * that a type is absent, so it reads all of their values, in one scan for each label or edge type.
 */
final class StoredTypes {
  private record Owner(boolean ofEdges, int token) {}

  private final ImportTarget target;
  private final Catalog catalog;
  private final Map<Property, Set<ColumnType>> found = new HashMap<>();

  private StoredTypes(ImportTarget target) {
    this.target = target;
    this.catalog = target.catalog();
  }

  static Map<Property, Set<ColumnType>> of(List<Property> properties, ImportTarget target) {
    StoredTypes stored = new StoredTypes(target);
    properties.stream()
        .filter(property -> stored.tokenOf(property) != Catalog.UNKNOWN)
        .collect(Collectors.groupingBy(stored::ownerOf, LinkedHashMap::new, Collectors.toList()))
        .forEach(stored::scan);
    return stored.found;
  }

  private void scan(Owner owner, List<Property> properties) {
    if (owner.token == Catalog.UNKNOWN) {
      return;
    }
    int keyToken = owner.ofEdges ? Catalog.UNKNOWN : catalog.keyProperty(owner.token);
    List<Property> keys = properties.stream().filter(each -> tokenOf(each) == keyToken).toList();
    List<Property> others = properties.stream().filter(each -> !keys.contains(each)).toList();
    int[] tokens = others.stream().mapToInt(this::tokenOf).toArray();
    Projection values = new Projection(!keys.isEmpty(), false, tokens, false, false);
    target.scan(
        owner.ofEdges
            ? new ReadSpec.EdgeScan(owner.token, false, List.of(), Limit.NONE, values)
            : new ReadSpec.Scan(owner.token, List.of(), Limit.NONE, values),
        rows -> {
          keys.forEach(key -> noteKeys(rows, typesOf(key)));
          for (int column = 0; column < tokens.length; column++) {
            noteValues(rows, column, typesOf(others.get(column)));
          }
        });
  }

  private static void noteKeys(Rows rows, Set<ColumnType> types) {
    for (int row = 0; row < rows.size(); row++) {
      types.add(rows.vertices().get(row).text() == null ? ScalarType.LONG : ScalarType.STRING);
    }
  }

  private static void noteValues(Rows rows, int column, Set<ColumnType> types) {
    for (int row = 0; row < rows.size(); row++) {
      Object value = rows.property(column).get(row);
      // An empty list fits any type of items.
      if (value != null && !value.equals(List.of())) {
        types.add(SeenTypes.typeOf(value));
      }
    }
  }

  private Set<ColumnType> typesOf(Property property) {
    return found.computeIfAbsent(property, _ -> new LinkedHashSet<>());
  }

  private Owner ownerOf(Property property) {
    boolean ofEdges = property.ofEdges();
    return new Owner(
        ofEdges, (ofEdges ? catalog.types() : catalog.labels()).token(property.owner()));
  }

  private int tokenOf(Property property) {
    return catalog.properties().token(property.name());
  }
}
