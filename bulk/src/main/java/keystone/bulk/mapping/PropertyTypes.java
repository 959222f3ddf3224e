package keystone.bulk.mapping;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import keystone.bulk.ImportTarget;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.SeenTypes;
import keystone.bulk.cell.Sightings;
import keystone.bulk.crew.Crew;
import keystone.model.io.ByteReader;
import keystone.model.read.Limit;

/** Compares the types that an import would give its properties with those that they have. */
final class PropertyTypes {
  /** A property of the vertices that have a label, first or not, or of one type's edges. */
  record Property(boolean ofEdges, String owner, String name) {
    @Override
    public String toString() {
      return (ofEdges ? ":" : "") + owner + "." + name;
    }
  }

  private final Map<Property, Sightings> all = new LinkedHashMap<>();
  private final Map<Property, SeenTypes> columns = new HashMap<>();
  private final Set<Property> unanswered = new LinkedHashSet<>();

  /**
   * For a column whose rows have the property under further labels too.
   *
   * @param column what {@code --type} calls it
   * @param open the user has not chosen its type, so the cluster must be asked
   * @param follows passes the further labels from which it may take its type
   */
  SeenTypes ofColumn(
      Property property,
      List<String> moreLabels,
      String column,
      boolean open,
      Predicate<String> follows) {
    SeenTypes seen = columns.computeIfAbsent(property, _ -> new SeenTypes(column));
    seen.include(of(property, open), true);
    moreLabels.forEach(label ->
        seen.include(of(new Property(false, label, property.name), open), follows.test(label)));
    return seen;
  }

  Sightings of(Property property, boolean open) {
    Sightings sightings = all.computeIfAbsent(property, _ -> new Sightings(property.toString()));
    if (open && !sightings.hasStored()) {
      unanswered.add(property);
    }
    return sightings;
  }

  /** The leader asks the cluster about the properties of which it has shown no value yet. */
  void lookUp(ImportTarget target, Crew crew) {
    List<Property> asked = List.copyOf(unanswered);
    Map<Property, Set<ColumnType>> stored =
        crew.leads() ? StoredTypes.of(asked, Limit.NONE, target) : Map.of();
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

  static ColumnType readType(ByteReader in) {
    return Objects.requireNonNull(Field.typeNamed(in.readString()));
  }

  void requireAgreement() {
    all.values().forEach(Sightings::requireOneFamily);
  }
}
