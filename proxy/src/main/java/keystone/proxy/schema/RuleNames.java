package keystone.proxy.schema;

import java.util.List;
import java.util.Locale;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexKind;
import keystone.model.catalog.Unique;

/** Names for constraints and indexes that were given none. No script would choose them. */
final class RuleNames {
  private RuleNames() {}

  static String ofConstraint(ConstraintType type, String subject, List<String> properties) {
    return generate("constraint", type + type.valueType(), List.of(subject), properties);
  }

  static String ofIndex(
      IndexKind kind, boolean onEdges, List<String> subjects, List<String> properties) {
    return generate(
        "index", (kind == IndexKind.RANGE ? "" : kind.name()) + onEdges, subjects, properties);
  }

  /** An import's keys, and the constraints of releases up to 0.4.0, are named as in Account_id. */
  static boolean isGenerated(Unique constraint, Catalog catalog) {
    ConstraintType type = constraint.type();
    String subject = constraint.subject(catalog);
    List<String> properties = names(constraint.properties(), catalog);
    String plain =
        subject
            + "_"
            + String.join("_", properties)
            + (type.hasEntries() && !type.onEdges()
                ? ""
                : "_" + type.toString().toLowerCase(Locale.ROOT));
    return constraint.name().equals(plain)
        || constraint.name().startsWith(ofConstraint(type, subject, properties));
  }

  static boolean isGenerated(Index index, Catalog catalog) {
    return index
        .name()
        .startsWith(
            ofIndex(
                index.type().kind(),
                index.onEdges(),
                catalog.subjectsOf(index),
                names(index.properties(), catalog)));
  }

  private static List<String> names(List<Integer> properties, Catalog catalog) {
    return properties.stream().map(catalog.properties()::name).toList();
  }

  private static String generate(
      String sort, String type, List<String> subjects, List<String> properties) {
    String definition = type + String.join("\0", subjects) + properties;
    return "%s_%s_%s_%08x"
        .formatted(
            sort, String.join("_", subjects), String.join("_", properties), definition.hashCode());
  }
}
