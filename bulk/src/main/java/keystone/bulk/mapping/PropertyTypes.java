package keystone.bulk.mapping;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keystone.bulk.ImportTarget;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.SeenTypes;
import keystone.bulk.crew.Crew;
import keystone.model.io.ByteReader;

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

  /** The leader asks the cluster about the properties of which it has shown no value yet. */
  void lookUp(ImportTarget target, Crew crew) {
    List<Property> asked = List.copyOf(unanswered);
    Map<Property, Set<ColumnType>> stored = crew.leads() ? StoredTypes.of(asked, target) : Map.of();
    stored.forEach(this::addStored);
    crew.pool(
        out -> {
          for (Property property : asked) {
            out.writeList(
                stored.getOrDefault(property, Set.of()),
                (type, to) -> to.writeString(type.toString()));
          }
        },
        in -> asked.forEach(property -> addStored(property, in.readList(PropertyTypes::readType))));
  }

  private void addStored(Property property, Collection<ColumnType> types) {
    for (ColumnType type : types) {
      Objects.requireNonNull(all.get(property)).addStored(type);
      unanswered.remove(property);
    }
  }

  private static ColumnType readType(ByteReader in) {
    return Objects.requireNonNull(Field.typeNamed(in.readString()));
  }

  void requireAgreement() {
    all.values().forEach(SeenTypes::requireOneFamily);
  }
}
