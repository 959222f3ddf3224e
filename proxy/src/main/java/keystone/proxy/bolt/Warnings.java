package keystone.proxy.bolt;

import java.util.List;
import java.util.Map;
import keystone.proxy.packstream.PackStreamWriter;
import keystone.query.result.UnknownName;
import org.jspecify.annotations.Nullable;

/**
 * How a client is told of names that do not exist, with Neo4j's codes, or that it is not told.
 *
 * @param asStatuses from Bolt 5.6 they are GQL statuses, and before that notifications
 */
record Warnings(boolean asStatuses, boolean severityWanted, boolean categoryWanted) {
  private static final int FIRST_MINOR_WITH_STATUSES = 6;
  private static final String SEVERITY = "WARNING";
  private static final String CATEGORY = "UNRECOGNIZED";

  static Warnings of(int minorVersion) {
    return new Warnings(minorVersion >= FIRST_MINOR_WITH_STATUSES, true, true);
  }

  /** These, with the settings of a HELLO, a BEGIN or a RUN. */
  Warnings with(Map<String, @Nullable Object> extra) {
    Object severity = extra.get("notifications_minimum_severity");
    Object disabled =
        extra.get(
            asStatuses
                ? "notifications_disabled_classifications"
                : "notifications_disabled_categories");
    return severity == null && disabled == null
        ? this
        : new Warnings(
            asStatuses,
            severity == null ? severityWanted : !severity.equals("OFF"),
            disabled instanceof List<?> categories
                ? !categories.contains(CATEGORY)
                : categoryWanted);
  }

  /** Whether {@link #write} should be called for these. */
  boolean reports(List<UnknownName> names) {
    return severityWanted && categoryWanted && !names.isEmpty();
  }

  /** Writes one entry of a summary. */
  void write(List<UnknownName> names, PackStreamWriter out) {
    out.writeEntry(
        asStatuses ? "statuses" : "notifications", names.stream().map(this::describe).toList());
  }

  private Map<String, Object> describe(UnknownName unknown) {
    return switch (unknown.kind()) {
      case LABEL -> describe("01N50", "UnknownLabelWarning", "label", unknown.name());
      case RELATIONSHIP_TYPE ->
          describe("01N51", "UnknownRelationshipTypeWarning", "relationship type", unknown.name());
      case PROPERTY_KEY ->
          describe("01N52", "UnknownPropertyKeyWarning", "property key", unknown.name());
    };
  }

  private Map<String, Object> describe(String status, String code, String kind, String name) {
    String fullCode = "Neo.ClientNotification.Statement." + code;
    String title = "Unknown " + kind;
    String text = "The " + kind + " `" + name + "` does not exist. Check its spelling.";
    return asStatuses
        ? Map.of(
            "gql_status",
            status,
            "status_description",
            "warn: " + text,
            "neo4j_code",
            fullCode,
            "title",
            title,
            "description",
            text,
            "diagnostic_record",
            Map.of("_severity", SEVERITY, "_classification", CATEGORY))
        : Map.of(
            "code",
            fullCode,
            "title",
            title,
            "description",
            text,
            "severity",
            SEVERITY,
            "category",
            CATEGORY);
  }
}
