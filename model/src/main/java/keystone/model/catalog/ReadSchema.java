package keystone.model.catalog;

import java.util.List;

/**
 * All in a catalog that decides where a read looks, and what a write leaves there for it to find.
 * What was read under one catalog can be checked under a later one only if these are equal.
 *
 * @param names how many labels, types and properties there are. Names are only ever added, and a
 *     read of an unknown one asks no node
 */
public record ReadSchema(
    List<Integer> names,
    List<Catalog.Key> keys,
    List<FormerKey> formerKeys,
    List<Constraint> constraints,
    long idSecret) {

  /** Its state says whether reads use its entries, and whether writes make them. */
  public record Constraint(int id, Unique.State state) {}

  public static ReadSchema of(Catalog catalog) {
    return new ReadSchema(
        List.of(
            catalog.labels().names().size(),
            catalog.types().names().size(),
            catalog.properties().names().size()),
        catalog.keys(),
        catalog.formerKeys(),
        catalog.uniques().stream().map(each -> new Constraint(each.id(), each.state())).toList(),
        catalog.idSecret());
  }
}
