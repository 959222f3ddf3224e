package keystone.model.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * A unique constraint as it applies to the vertices of one identifying label, the carrier: the
 * constraint's own, or one whose vertices can have that as a second label. For a constraint on
 * edges the carrier is their type.
 *
 * @param mark the {@link LabelMarks mark} of that pair of labels, or {@link Catalog#UNKNOWN}
 * @param key the carrier's key property, or {@link Catalog#UNKNOWN}
 */
public record UniqueCover(Unique unique, int carrier, int mark, int key) {
  /** Those of all constraints on a carrier, in any state. */
  public static List<UniqueCover> ofCarrier(int carrier, Catalog catalog) {
    return catalog.uniques().stream()
        .flatMap(unique -> Stream.ofNullable(of(unique, carrier, catalog)))
        .toList();
  }

  /** Those of all constraints on a type's edges, in any state. */
  public static List<UniqueCover> ofType(int type, Catalog catalog) {
    return catalog.uniques().stream()
        .filter(unique -> unique.type().onEdges() && unique.label() == type)
        .flatMap(unique -> ofConstraint(unique, catalog).stream())
        .toList();
  }

  /** Whether some edges have entries, so that deleting one takes its properties. */
  public static boolean anyEdgesHaveEntries(Catalog catalog) {
    return catalog.uniques().stream()
        .anyMatch(unique -> unique.type().onEdges() && unique.type().hasEntries());
  }

  /** Those of one constraint on all its carriers. */
  public static List<UniqueCover> ofConstraint(Unique unique, Catalog catalog) {
    if (unique.type().onEdges()) {
      return List.of(new UniqueCover(unique, unique.label(), Catalog.UNKNOWN, Catalog.UNKNOWN));
    }
    return IntStream.range(0, catalog.labels().names().size())
        .boxed()
        .flatMap(carrier -> Stream.ofNullable(of(unique, carrier, catalog)))
        .toList();
  }

  /** Null if the carrier's vertices cannot have the constraint's label. */
  public static @Nullable UniqueCover of(Unique unique, int carrier, Catalog catalog) {
    if (unique.type().onEdges()) {
      return null;
    }
    Tokens labels = catalog.labels();
    int mark =
        catalog.key(unique.label()) != null
            ? Catalog.UNKNOWN
            : catalog
                .properties()
                .token(LabelMarks.name(labels.name(carrier), labels.name(unique.label())));
    return carrier == unique.label() || mark != Catalog.UNKNOWN
        ? new UniqueCover(unique, carrier, mark, catalog.keyProperty(carrier))
        : null;
  }

  /** Whether a change of the property can change a vertex's entry. */
  public boolean dependsOn(int property) {
    return property == mark || unique.properties().contains(property);
  }

  /** All such properties. */
  public int[] inputs() {
    return IntStream.concat(
            IntStream.of(mark), unique.properties().stream().mapToInt(Integer::intValue))
        .filter(property -> property != Catalog.UNKNOWN)
        .distinct()
        .toArray();
  }

  /** The entry of a vertex with this row, or null if the constraint does not bind it. */
  public @Nullable VertexId entryOf(VertexId vertex, IntFunction<@Nullable Object> row) {
    return unique.type().hasEntries() && binds(row)
        ? UniqueEntries.of(unique, values(vertex, row))
        : null;
  }

  /** How such a row breaks the constraint by itself, or null. */
  public @Nullable String breachBy(
      VertexId vertex, IntFunction<@Nullable Object> row, Catalog catalog) {
    return unique.type().kind() != ConstraintType.Kind.UNIQUE && binds(row)
        ? unique.breachBy(values(vertex, row), catalog)
        : null;
  }

  private boolean binds(IntFunction<@Nullable Object> row) {
    boolean marked = mark != Catalog.UNKNOWN && row.apply(mark) != null;
    return marked != (carrier == unique.label());
  }

  public List<@Nullable Object> values(VertexId vertex, IntFunction<@Nullable Object> row) {
    List<@Nullable Object> values = new ArrayList<>(unique.properties().size());
    for (int property : unique.properties()) {
      Object stored = row.apply(property);
      values.add(stored == null && property == key ? vertex.keyValue() : stored);
    }
    return values;
  }
}
