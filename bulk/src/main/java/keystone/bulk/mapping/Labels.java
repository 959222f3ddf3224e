package keystone.bulk.mapping;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.ImportTarget;
import keystone.bulk.crew.Crew;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.io.ByteReader;
import org.jspecify.annotations.Nullable;

/** The labels that an import touches, and how their keys agree with the cluster's. Any thread. */
public final class Labels {
  /** A label that gets vertices or edges. The key is null if it is generated. */
  private record Use(@Nullable String key, String file) {}

  private final ImportTarget target;
  private final Map<String, Use> used = new TreeMap<>();

  private final Map<String, String> secondLabelFiles = new TreeMap<>();
  private final Map<String, Optional<VertexId>> samples = new HashMap<>();
  private Catalog catalog;

  public Labels(ImportTarget target) {
    this.target = target;
    this.catalog = target.catalog();
  }

  public synchronized List<String> names() {
    return List.copyOf(used.keySet());
  }

  /** Notes that a file gives the label this key, and fails if the label cannot have it. */
  public synchronized void check(String label, @Nullable String key, String file) {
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

  synchronized @Nullable String declaredKey(String label) {
    int property = catalog.keyProperty(catalog.labels().token(label));
    return property == Catalog.UNKNOWN ? null : catalog.properties().name(property);
  }

  /** The label's unique constraint on just that property, or null. */
  synchronized @Nullable Unique constraintOn(String label, @Nullable String property) {
    return constraintsOf(label)
        .filter(each -> propertyOf(each).equals(property))
        .findAny()
        .orElse(null);
  }

  /**
   * What files go by unless they say otherwise: the label's key, or if it can no longer get one,
   * its former key's or its first unique property.
   */
  synchronized @Nullable String usualId(String label) {
    String key = declaredKey(label);
    int token = catalog.labels().token(label);
    if (key != null
        || !(catalog.hadKey(token)
            || (constraintsOf(label).findAny().isPresent() && isPopulated(label)))) {
      return key;
    }
    return Stream.concat(
            catalog.propertiesInIds(token).mapToObj(catalog.properties()::name),
            constraintsOf(label).map(this::propertyOf))
        .filter(property -> constraintOn(label, property) != null)
        .findFirst()
        .orElse(null);
  }

  /** The constraint by which an edge's end in a label is found, unless that goes by a key. */
  synchronized @Nullable Unique constraintOfEnds(String label, @Nullable String property) {
    String usual = usualId(label);
    return property != null || usual != null
        ? constraintOn(label, property != null ? property : usual)
        : constraintsOf(label).findFirst().orElse(null);
  }

  /** Notes that a file's edges may end at any vertex that the constraint binds. */
  synchronized void checkCarriers(Unique constraint, String file) {
    for (UniqueCover cover : UniqueCover.ofConstraint(constraint, catalog)) {
      String carrier = catalog.labels().name(cover.carrier());
      check(carrier, keyOf(carrier), file);
    }
  }

  /** Empty unless the files were read for a key that is no longer there, or is going (U13). */
  public synchronized Optional<String> releaseIn(Catalog fenced) {
    return used.keySet().stream()
        .filter(label -> {
          int token = fenced.labels().token(label);
          return fenced.successorOfKey(token) != null
              || (catalog.key(token) != null && fenced.key(token) == null && fenced.hadKey(token));
        })
        .findFirst()
        .map(label -> "the key of " + label + " was released");
  }

  private Stream<Unique> constraintsOf(String label) {
    return catalog.declaredUniques().stream()
        .filter(unique ->
            unique.type().hasEntries()
                && !unique.type().onEdges()
                && unique.label() == catalog.labels().token(label)
                && unique.properties().size() == 1);
  }

  private String propertyOf(Unique constraint) {
    return catalog.properties().name(constraint.properties().getFirst());
  }

  /** The key that the cluster or an earlier file gives the label. */
  synchronized @Nullable String keyOf(String label) {
    Use use = used.get(label);
    return use == null ? declaredKey(label) : use.key;
  }

  /** Goes by one vertex, so it serves only as a guess that is checked later. */
  synchronized boolean seemsToHaveIntegerKeys(String label) {
    return declaredKey(label) != null
        && sample(label).filter(vertex -> vertex.text() == null).isPresent();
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
