package keystone.query.graph;

import java.util.ArrayList;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;

/** A scan of one identifying label for the vertices that have some label. */
public record LabelScan(int carrier, List<Filter> filters) {
  /** Those that together find each vertex with the label once. None if it was never used. */
  public static List<LabelScan> allOf(String label, Catalog catalog) {
    List<LabelScan> all = new ArrayList<>();
    int own = catalog.labels().token(label);
    int lost = catalog.properties().token(LabelMarks.name(label, label));
    if (own > Catalog.UNLABELLED) {
      all.add(
          new LabelScan(
              own,
              lost == Catalog.UNKNOWN
                  ? List.of()
                  : List.of(new Filter(lost, Comparison.IS_NULL, null))));
    }
    for (LabelMarks.Mark mark : LabelMarks.giving(label, catalog.labels(), catalog.properties())) {
      all.add(
          new LabelScan(
              mark.carrier(), List.of(new Filter(mark.property(), Comparison.EQUAL, true))));
    }
    return all;
  }
}
