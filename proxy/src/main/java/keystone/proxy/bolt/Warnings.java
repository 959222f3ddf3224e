package keystone.proxy.bolt;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.proxy.packstream.PackStreamWriter;
import keystone.query.result.Summary;
import keystone.query.result.UnknownName;
import org.jspecify.annotations.Nullable;

/**
 * How a client is told of names that do not exist, with Neo4j's codes, of late edges and of what
 * became of the schema; or that it is not told.
 *
 * @param asStatuses from Bolt 5.6 they are GQL statuses, and before that notifications
 */
public record Warnings(boolean asStatuses, Object leastSeverity, List<?> disabledCategories) {
  private static final String WARNING = "WARNING";
  private static final String INFORMATION = "INFORMATION";
  private static final String SCHEMA = "SCHEMA";
  private static final String UNRECOGNIZED = "UNRECOGNIZED";
  private static final String GENERIC = "GENERIC";

  private record Warning(String status, String code, String category, String title, String text) {
    boolean informs() {
      return category.equals(SCHEMA);
    }
  }

  static Warnings of(BoltVersion version) {
    return new Warnings(version.hasStatuses(), INFORMATION, List.of());
  }

  /** A summary's warnings in the form that came before GQL's statuses. */
  public static List<Map<String, Object>> notifications(Summary summary) {
    Warnings all = new Warnings(false, INFORMATION, List.of());
    return all.wanted(summary).stream().map(all::describe).toList();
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
            severity == null ? leastSeverity : severity,
            disabled instanceof List<?> categories ? categories : disabledCategories);
  }

  /** Whether {@link #write} should be called for this summary. */
  boolean reports(Summary summary) {
    return !leastSeverity.equals("OFF")
        && (!summary.warnings().isEmpty()
            || summary.notice() != null
            || !summary.releases().isEmpty()
            || summary.lateEdges() > 0)
        && !wanted(summary).isEmpty();
  }

  /** Writes one entry of a summary. */
  void write(Summary summary, PackStreamWriter out) {
    out.writeEntry(
        asStatuses ? "statuses" : "notifications",
        wanted(summary).stream().map(this::describe).toList());
  }

  private List<Warning> wanted(Summary summary) {
    return Stream.of(
            summary.warnings().stream().map(Warnings::unknown),
            Stream.of(summary.lateEdges()).filter(edges -> edges > 0).map(Warnings::late),
            summary.releases().stream()
                .map(text ->
                    new Warning(
                        "01000", "KeyReleasedWarning", GENERIC, "A key was released", text)),
            Stream.ofNullable(summary.notice())
                .map(notice ->
                    new Warning(
                        notice.status(), notice.code(), SCHEMA, notice.title(), notice.text())))
        .flatMap(some -> some)
        .filter(warning -> !warning.informs() || leastSeverity.equals(INFORMATION))
        .filter(warning -> !disabledCategories.contains(warning.category))
        .toList();
  }

  private static Warning late(long edges) {
    return new Warning(
        "01000",
        "ExpiredRelationshipWarning",
        GENERIC,
        "Expired at once",
        "Relationships that were written with a time before their type's cutoff, and so have expired: %d."
            .formatted(edges));
  }

  private static Warning unknown(UnknownName unknown) {
    return switch (unknown.kind()) {
      case LABEL -> unknown("01N50", "UnknownLabelWarning", "label", unknown.name());
      case RELATIONSHIP_TYPE ->
          unknown("01N51", "UnknownRelationshipTypeWarning", "relationship type", unknown.name());
      case PROPERTY_KEY ->
          unknown("01N52", "UnknownPropertyKeyWarning", "property key", unknown.name());
    };
  }

  private static Warning unknown(String status, String code, String kind, String name) {
    String text = "The " + kind + " `" + name + "` does not exist. Check its spelling.";
    return new Warning(status, code, UNRECOGNIZED, "Unknown " + kind, text);
  }

  private Map<String, Object> describe(Warning warning) {
    String fullCode =
        "Neo.ClientNotification." + (warning.informs() ? "Schema." : "Statement.") + warning.code;
    String severity = warning.informs() ? INFORMATION : WARNING;
    return asStatuses
        ? Map.of(
            "gql_status",
            warning.status,
            "status_description",
            (warning.informs() ? "info: " : "warn: ") + warning.text,
            "neo4j_code",
            fullCode,
            "title",
            warning.title,
            "description",
            warning.text,
            "diagnostic_record",
            Map.of("_severity", severity, "_classification", warning.category))
        : Map.of(
            "code",
            fullCode,
            "title",
            warning.title,
            "description",
            warning.text,
            "severity",
            severity,
            "category",
            warning.category);
  }
}
