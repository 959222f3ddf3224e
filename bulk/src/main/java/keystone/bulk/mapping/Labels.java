package keystone.bulk.mapping;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.ImportTarget;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.crew.Crew;
import keystone.bulk.mapping.Naming.Kind;
import keystone.bulk.mapping.PropertyTypes.Property;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelIdentity;
import keystone.model.catalog.LabelIdentity.Generated;
import keystone.model.catalog.LabelIdentity.Keyed;
import keystone.model.catalog.LabelIdentity.Released;
import keystone.model.catalog.LabelIdentity.Releasing;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.io.ByteReader;
import keystone.model.read.Limit;
import org.jspecify.annotations.Nullable;

/** The labels that an import touches, and how their keys agree with the cluster's. Any thread. */
public final class Labels {
  /** A label that gets vertices or edges. The key is null if it is generated. */
  private record Use(@Nullable String key, String file) {}

  /**
   * How a file's rows of one identifying label get their ids.
   *
   * @param key the property that identifies them, or null if their ids are generated
   * @param ids what the file's id column is to them
   */
  public record Identification(@Nullable String key, Naming ids) {}

  private static final Limit SAMPLE = new Limit(16, Limit.ANY_ORDER, false);

  private final ImportTarget target;
  private final Map<String, Use> used = new TreeMap<>();

  /** The identifying labels at which edges may end that go by a constraint's values. */
  private final Set<String> carriers = new TreeSet<>();

  private final Map<String, String> secondLabelFiles = new TreeMap<>();
  private final Set<IdHeading> idHeadings = new HashSet<>();
  private final Map<String, Optional<VertexId>> samples = new HashMap<>();
  private Catalog catalog;

  /** Takes the catalog as it is before any row is read. */
  public Labels(ImportTarget target, Catalog catalog) {
    this.target = target;
    this.catalog = catalog;
  }

  public synchronized List<String> names() {
    return Stream.concat(used.keySet().stream(), carriers.stream()).distinct().toList();
  }

  /**
   * Decides between a key and generated ids, and fails if the label cannot have them.
   *
   * @param idProperty the property that the file's id column holds, or null
   * @param space that column's id space
   * @param possibleKeys the properties from which a declared key may be taken
   */
  public synchronized Identification identify(
      String label,
      @Nullable String idProperty,
      String space,
      List<String> possibleKeys,
      String file) {
    boolean unique = constraintOn(label, idProperty) != null;
    String declared = declaredKey(label);
    String key =
        declared == null
            ? (unique ? null : idProperty)
            : possibleKeys.contains(declared) ? declared : idProperty;
    check(label, key, file);
    return new Identification(
        key,
        idProperty != null && (unique || idProperty.equals(key))
            ? new Naming(idProperty.equals(key) ? Kind.KEY : Kind.UNIQUE, label, idProperty)
            : new Naming(Kind.LOCAL, label, space));
  }

  /** Notes that a file gives the label this key, and fails if the label cannot have it. */
  synchronized void check(String label, @Nullable String key, String file) {
    Use earlier = used.putIfAbsent(label, new Use(key, file));
    if (earlier == null) {
      checkAgainstCluster(label, key, file);
    } else if (!Objects.equals(earlier.key, key)) {
      throw new BulkException(
          "%s gives %s %s, but %s gives it %s. --rename can make them agree."
              .formatted(file, label, describe(key), earlier.file, describe(earlier.key)));
    }
  }

  /** Notes that a file gives the label to vertices that another identifies. */
  public synchronized void checkSecond(String label, String file) {
    secondLabelFiles.putIfAbsent(label, file);
    Use use = used.get(label);
    if (LabelMarks.hasKey(label, catalog) || (use != null && use.key != null)) {
      throw new BulkException(
          ("%s gives vertices %s as a second label, but it has a key. A vertex can have one such"
                  + " label: name it first, as in --nodes %s=%s")
              .formatted(file, label, label, file));
    }
  }

  /** Notes what a file's {@code :ID} column, if it has one, is to its rows with these labels. */
  public synchronized void noteIds(Layout.Vertices file, List<String> rowLabels, Naming ids) {
    if (file.idChoice() == Layout.IdChoice.HEADING) {
      Stream.concat(rowLabels.stream(), Stream.of(Objects.requireNonNull(file.id()).space().name()))
          .filter(
              owner -> !owner.isEmpty() && !(ids.kind() == Kind.KEY && owner.equals(ids.label())))
          .map(owner -> new IdHeading(owner, Objects.requireNonNullElse(file.idProperty(), "")))
          .forEach(idHeadings::add);
    }
  }

  /** Has the catalog remember those. It comes before the rows are attached. */
  public synchronized void recordIds() {
    if (!idHeadings.isEmpty()) {
      var _ =
          target.defineNames(
              List.of(),
              List.of(),
              idHeadings.stream().map(IdHeading::hiddenName).sorted().toList());
    }
  }

  /** An earlier import's column that gave the label's vertices other ids than these. */
  synchronized Optional<IdHeading> otherIdsThan(Naming naming) {
    return IdHeading.recordedFor(naming.label(), catalog)
        .filter(earlier -> !earlier.property().equals(naming.name()))
        .findFirst();
  }

  /** Learns of the labels that the crew's other members have met. */
  synchronized void pool(Crew crew) {
    crew.pool(
        out ->
            out.writeList(
                used.entrySet(),
                (entry, to) -> {
                  to.writeString(entry.getKey());
                  to.writeOptional(entry.getValue().key, (key, _) -> to.writeString(key));
                  to.writeString(entry.getValue().file);
                }),
        in -> {
          for (int left = in.readCount(); left > 0; left--) {
            check(in.readString(), in.readOptional(ByteReader::readString), in.readString());
          }
        });
  }

  /** Checks every label again, once the fence keeps keys and vertices from changing. */
  public synchronized void recheck(Catalog fenced) {
    catalog = fenced;
    samples.clear();
    secondLabelFiles.forEach(this::checkSecond);

    used.forEach((label, use) -> checkAgainstCluster(label, use.key, use.file));
  }

  /** Whether the cluster has vertices of the label. */
  public synchronized boolean isPopulated(String label) {
    return sample(label).isPresent();
  }

  /** The keys that the files give to labels that have none yet. */
  public synchronized Map<String, String> undeclaredKeys() {
    Map<String, String> keys = new TreeMap<>();
    used.forEach((label, use) -> {
      if (use.key != null && declaredKey(label) == null) {
        keys.put(label, use.key);
      }
    });
    return keys;
  }

  private LabelIdentity identityOf(String label) {
    return LabelIdentity.of(catalog.labels().token(label), catalog);
  }

  /** One that is being released still holds. The import starts again once it has gone. */
  private @Nullable String declaredKey(String label) {
    return switch (identityOf(label)) {
      case Keyed(Catalog.Key key) -> catalog.properties().name(key.property());
      case Releasing(Catalog.Key key, _) -> catalog.properties().name(key.property());
      case Generated _, Released _ -> null;
    };
  }

  /** The label's unique constraint on just that property, or null. */
  private @Nullable Unique constraintOn(String label, @Nullable String property) {
    return constraintsOf(label)
        .filter(each -> propertyOf(each).equals(property))
        .findAny()
        .orElse(null);
  }

  /** Takes unique ids. */
  synchronized Unique constraintOf(Naming naming) {
    return Objects.requireNonNull(constraintOn(naming.label(), naming.name()));
  }

  /** The properties among which a plain file's ids must be. Empty if any could become the key. */
  synchronized List<String> idProperties(String label) {
    List<String> unique = uniqueNamings(label).stream().map(Naming::name).toList();
    return switch (identityOf(label)) {
      case Keyed _, Releasing _ -> List.of(Objects.requireNonNull(declaredKey(label)));
      case Released released -> formerKey(label, released).map(List::of).orElse(unique);
      case Generated _ -> !unique.isEmpty() && isPopulated(label) ? unique : List.of();
    };
  }

  /** The label's key, or else the constraint that took its place, so a release changes no end. */
  synchronized @Nullable Naming usualNaming(String label) {
    String key = keyOf(label);
    if (key == null && identityOf(label) instanceof Released released) {
      key = formerKey(label, released).orElse(null);
    }
    return key == null ? null : namingBy(label, key);
  }

  private Optional<String> formerKey(String label, Released released) {
    List<String> stillUnique =
        released.formerProperties().stream()
            .distinct()
            .map(catalog.properties()::name)
            .filter(property -> constraintOn(label, property) != null)
            .toList();
    return stillUnique.size() == 1 ? Optional.of(stillUnique.getFirst()) : Optional.empty();
  }

  /** Null unless the property is the label's key, or unique by itself. */
  synchronized @Nullable Naming namingBy(String label, String property) {
    if (property.equals(keyOf(label))) {
      return new Naming(Kind.KEY, label, property);
    }
    return constraintOn(label, property) == null ? null : new Naming(Kind.UNIQUE, label, property);
  }

  synchronized List<Naming> uniqueNamings(String label) {
    return constraintsOf(label).map(this::namingOf).toList();
  }

  /** Those of any label. */
  synchronized List<Naming> uniqueNamingsBy(String property) {
    return constraints().map(this::namingOf).filter(each -> each.name().equals(property)).toList();
  }

  /** Notes that edges may end at any vertex that these constraints bind by now. */
  public synchronized void addCarriers(List<Unique> constraints, Catalog now) {
    carriersOf(constraints, now).forEach(carriers::add);
  }

  /** Empty if every label that those constraints bind is behind the fence. */
  public synchronized Optional<String> newCarrierIn(List<Unique> constraints, Catalog fenced) {
    return carriersOf(constraints, fenced).allMatch(carriers::contains)
        ? Optional.empty()
        : Optional.of("a label of the edges' ends was given to other vertices");
  }

  private static Stream<String> carriersOf(List<Unique> constraints, Catalog catalog) {
    return constraints.stream()
        .flatMap(constraint -> UniqueCover.ofConstraint(constraint, catalog).stream())
        .map(cover -> catalog.labels().name(cover.carrier()));
  }

  /** Empty unless the files were read for a key that is no longer there, or is going (U13). */
  public synchronized Optional<String> releaseIn(Catalog fenced) {
    return used.keySet().stream()
        .filter(label ->
            switch (LabelIdentity.of(fenced.labels().token(label), fenced)) {
              case Releasing _ -> true;
              case Released _ -> declaredKey(label) != null;
              case Generated _, Keyed _ -> false;
            })
        .findFirst()
        .map(label -> "the key of " + label + " was released");
  }

  private Stream<Unique> constraints() {
    return catalog.declaredUniques().stream()
        .filter(unique ->
            unique.type().hasEntries()
                && !unique.type().onEdges()
                && unique.properties().size() == 1);
  }

  private Stream<Unique> constraintsOf(String label) {
    return constraints().filter(unique -> unique.label() == catalog.labels().token(label));
  }

  private Naming namingOf(Unique constraint) {
    return new Naming(Kind.UNIQUE, constraint.subject(catalog), propertyOf(constraint));
  }

  private String propertyOf(Unique constraint) {
    return catalog.properties().name(constraint.properties().getFirst());
  }

  /** The key that the cluster or an earlier file gives the label. */
  synchronized @Nullable String keyOf(String label) {
    Use use = used.get(label);
    return use == null ? declaredKey(label) : use.key;
  }

  /** Of a key or a unique property. It goes by a sample, so it is a guess that is checked later. */
  synchronized boolean seemsToHaveIntegers(String label, String property) {
    if (property.equals(declaredKey(label))) {
      return sample(label).filter(vertex -> vertex.text() == null).isPresent();
    }
    return constraintOn(label, property) != null
        && sampledTypes(label, Stream.of(property)).containsValue(Set.of(ScalarType.LONG));
  }

  /** A property of such a name that a sample of the label's stored vertices has. */
  synchronized Optional<String> storedProperty(String label, Predicate<String> name) {
    Stream<String> named =
        catalog.properties().names().stream().filter(each -> !LabelMarks.isHidden(each));
    return sampledTypes(label, named.filter(name)).keySet().stream()
        .map(Property::name)
        .min(Comparator.naturalOrder());
  }

  private Map<Property, Set<ColumnType>> sampledTypes(String label, Stream<String> properties) {
    return StoredTypes.of(
        properties.map(name -> new Property(false, label, name)).toList(), SAMPLE, target);
  }

  private void checkAgainstCluster(String label, @Nullable String key, String file) {
    String declared = declaredKey(label);
    if (label.isEmpty() && key != null) {
      throw new BulkException(
          file + ": vertices with a key need a label, as in --nodes Account=" + file);
    }
    if (declared != null && !declared.equals(key)) {
      throw new BulkException(
          "%s gives %s %s, but its key in the cluster is %s. Name the column that holds it, as in"
                  .formatted(file, label, describe(key), declared)
              + " --rename COLUMN="
              + declared);
    }
    if (declared == null
        && key != null
        && !LabelMarks.giving(label, catalog.labels(), catalog.properties()).isEmpty()) {
      throw new BulkException(
          ("%s gives %s %s, but it has been used as a second label. If no vertex has it now,"
                  + " declare its key first, with CREATE CONSTRAINT.")
              .formatted(file, label, describe(key)));
    }
    if (declared == null && key != null && isPopulated(label)) {
      throw new BulkException(
          "%s gives %s %s, but the cluster already has %s vertices without a key. Use an empty"
                  .formatted(file, label, describe(key), label)
              + " label, give that property a unique constraint, or head the column :ID to have keys generated.");
    }
  }

  private Optional<VertexId> sample(String label) {
    int token = catalog.labels().token(label);
    return token == Catalog.UNKNOWN
        ? Optional.empty()
        : samples.computeIfAbsent(label, _ -> Optional.ofNullable(target.anyVertex(token)));
  }

  private static String describe(@Nullable String key) {
    return key == null ? "no key" : "the key " + key;
  }
}
