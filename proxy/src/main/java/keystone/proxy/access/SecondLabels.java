package keystone.proxy.access;

import java.util.List;
import java.util.function.Function;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Read;

/**
 * Keeps second labels from shutting users out. Once a forbidden vertex has one of a user's labels,
 * a query for that label must be refused: its result may be neither trimmed nor widened.
 */
public final class SecondLabels {
  private static final Limit ONE = new Limit(1, Limit.ANY_ORDER, false);
  private static final Projection IDS = new Projection(true, false, new int[0], false, false);

  private SecondLabels() {}

  /** Refuses the new marks among these properties, if one would shut out an existing user. */
  public static void requireHarmless(List<String> properties, Catalog catalog) {
    for (String name : properties) {
      if (LabelMarks.isMark(name) && catalog.properties().token(name) == Catalog.UNKNOWN) {
        String carrier = LabelMarks.carrierOf(name);
        String label = LabelMarks.labelOf(name);
        if (catalog.users().stream()
            .anyMatch(user -> Rights.of(user).isShutOutBy(carrier, label))) {
          throw new KeystoneException(
              ErrorCode.FORBIDDEN,
              ("Vertices of '%1$s' cannot be given the label '%2$s', since a user who may read '%2$s' but not '%1$s'"
                      + " could then no longer query it. Give such users both labels, or neither")
                  .formatted(carrier, label));
        }
      }
    }
  }

  /** Whether no vertex has the mark, by a scan that no rights hold back. */
  public static boolean isIdle(LabelMarks.Mark mark, Function<ReadSpec, Read> storage) {
    List<Filter> marked = List.of(new Filter(mark.property(), Comparison.EQUAL, true));
    try (Read read = storage.apply(new ReadSpec.Scan(mark.carrier(), marked, ONE, IDS))) {
      return read.next() == null;
    }
  }
}
