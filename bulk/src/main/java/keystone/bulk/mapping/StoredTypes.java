package keystone.bulk.mapping;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.bulk.ImportTarget;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.SeenTypes;
import keystone.bulk.mapping.PropertyTypes.Property;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;

/**
 * Finds the types that some properties, keys included, have in the cluster. No sample can show that
 * a type is absent, so that takes all of their values: one scan for each edge type, and for each
 * identifying label whose vertices can have the label.
 */
final class StoredTypes {
  private record Owner(boolean ofEdges, String name) {}

  private final ImportTarget target;
  private final Limit limit;
  private final Catalog catalog;
  private final Map<Property, Set<ColumnType>> found = new HashMap<>();

  private StoredTypes(ImportTarget target, Limit limit) {
    this.target = target;
    this.limit = limit;
    this.catalog = target.catalog();
  }

  /** A property of which no value was seen is left out. */
  static Map<Property, Set<ColumnType>> of(
      List<Property> properties, Limit limit, ImportTarget target) {
    StoredTypes stored = new StoredTypes(target, limit);
    properties.stream()
        .filter(property -> stored.tokenOf(property) != Catalog.UNKNOWN)
        .collect(
            Collectors.groupingBy(
                property -> new Owner(property.ofEdges(), property.owner()),
                LinkedHashMap::new,
                Collectors.toList()))
        .forEach(stored::scan);
    stored.found.values().removeIf(Set::isEmpty);
    return stored.found;
  }

  private void scan(Owner owner, List<Property> properties) {
    int token = (owner.ofEdges ? catalog.types() : catalog.labels()).token(owner.name);
    if (!owner.ofEdges) {
      if (token != Catalog.UNKNOWN) {
        int lost = catalog.properties().token(LabelMarks.name(owner.name, owner.name));
        scanVertices(token, lost, false, properties);
      }
      LabelMarks.giving(owner.name, catalog.labels(), catalog.properties())
          .forEach(mark -> scanVertices(mark.carrier(), mark.property(), true, properties));
    } else if (token != Catalog.UNKNOWN) {
      int[] tokens = properties.stream().mapToInt(this::tokenOf).toArray();
      target.scan(
          new ReadSpec.EdgeScan(
              token, false, List.of(), limit, new Projection(false, false, tokens, false, false)),
          rows -> noteValues(rows, IntStream.range(0, rows.size()).toArray(), properties));
    }
  }

  /** Takes the carrier's vertices that have the mark, or those that lack it. */
  private void scanVertices(int carrier, int mark, boolean marked, List<Property> properties) {
    int keyToken = catalog.keyProperty(carrier);
    List<Property> keys = properties.stream().filter(each -> tokenOf(each) == keyToken).toList();
    List<Property> others = properties.stream().filter(each -> !keys.contains(each)).toList();
    int[] tokens =
        IntStream.concat(others.stream().mapToInt(this::tokenOf), IntStream.of(mark))
            .filter(token -> token != Catalog.UNKNOWN)
            .toArray();
    target.scan(
        new ReadSpec.Scan(
            carrier,
            List.of(),
            limit,
            new Projection(!keys.isEmpty(), false, tokens, false, false)),
        rows -> {
          int[] taken =
              IntStream.range(0, rows.size())
                  .filter(row ->
                      mark == Catalog.UNKNOWN
                          || marked == (rows.property(others.size()).get(row) != null))
                  .toArray();
          keys.forEach(key -> noteKeys(rows, taken, typesOf(key)));
          noteValues(rows, taken, others);
        });
  }

  private static void noteKeys(Rows rows, int[] taken, Set<ColumnType> types) {
    for (int row : taken) {
      types.add(SeenTypes.typeOf(rows.vertices().get(row).keyValue()));
    }
  }

  private void noteValues(Rows rows, int[] taken, List<Property> columns) {
    for (int column = 0; column < columns.size(); column++) {
      Set<ColumnType> types = typesOf(columns.get(column));
      for (int row : taken) {
        Object value = rows.property(column).get(row);
        // An empty list fits any type of items.
        if (value != null && !value.equals(List.of())) {
          types.add(SeenTypes.typeOf(value));
        }
      }
    }
  }

  private Set<ColumnType> typesOf(Property property) {
    return found.computeIfAbsent(property, _ -> new LinkedHashSet<>());
  }

  private int tokenOf(Property property) {
    return catalog.properties().token(property.name());
  }
}
