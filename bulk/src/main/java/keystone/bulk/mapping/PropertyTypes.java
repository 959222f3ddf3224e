package keystone.bulk.mapping;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keystone.bulk.ImportTarget;
import keystone.bulk.cell.SeenTypes;
import keystone.model.catalog.Catalog;

/** Compares the types that an import would give its properties with those that they have. */
final class PropertyTypes {
  /**
   * A property of one label or edge type.
   *
   * @param owner empty if the rows name their own labels or types
   */
  record Property(boolean ofEdges, String owner, String name) {
    @Override
    public String toString() {
      return (ofEdges ? ":" : "") + owner + "." + name;
    }
  }

  private final Map<Property, SeenTypes> all = new LinkedHashMap<>();
  private final Set<Property> unanswered = new LinkedHashSet<>();

  SeenTypes ofDeclared(Property property, String column) {
    return all.computeIfAbsent(property, _ -> new SeenTypes(property.toString(), column));
  }

  /** For a column whose type the user has left open, so that the cluster must be asked. */
  SeenTypes ofUndeclared(Property property, String column) {
    unanswered.add(property);
    return ofDeclared(property, column);
  }

  /** Asks the cluster about the properties of which it has shown no value yet. */
  void lookUp(ImportTarget target) {
    Catalog catalog = target.catalog();
    unanswered.removeIf(property -> {
      int owner = (property.ofEdges ? catalog.types() : catalog.labels()).token(property.owner);
      int token = catalog.properties().token(property.name);
      if (owner == Catalog.UNKNOWN || token == Catalog.UNKNOWN) {
        return false;
      }
      List<Object> values = target.someValues(property.ofEdges, owner, token);
      Objects.requireNonNull(all.get(property)).addStored(values);
      return !values.isEmpty();
    });
  }

  void requireAgreement() {
    all.values().forEach(SeenTypes::requireOneFamily);
  }
}
