package keystone.query.result;

import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;

/** A name that a statement reads and that nothing has ever had, which is likely to be a typo. */
public record UnknownName(Kind kind, String name) {
  /** What it is the name of. */
  public enum Kind {
    LABEL,
    RELATIONSHIP_TYPE,
    PROPERTY_KEY
  }

  /** Whether the catalog still lacks it. */
  public boolean isMissingFrom(Catalog catalog) {
    return switch (kind) {
      case LABEL ->
          catalog.labels().token(name) == Catalog.UNKNOWN
              && LabelMarks.giving(name, catalog.labels(), catalog.properties()).isEmpty();
      case RELATIONSHIP_TYPE -> catalog.types().token(name) == Catalog.UNKNOWN;
      case PROPERTY_KEY ->
          catalog.properties().token(name) == Catalog.UNKNOWN && !LabelMarks.isMark(name);
    };
  }
}
