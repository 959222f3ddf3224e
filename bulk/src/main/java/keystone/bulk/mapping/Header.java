package keystone.bulk.mapping;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import keystone.bulk.mapping.Field.Role;
import keystone.bulk.table.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * A file's columns, and ways to find them.
 *
 * @param isAnnotated whether it is in neo4j-admin's style, in which a column without a type holds
 *     text
 */
record Header(InputFile file, List<Field> fields, boolean isAnnotated) {
  /** An id column that only neo4j-admin's files have. A name such as {@code osm:id} is none. */
  private static final Pattern ADMINS_ID =
      Pattern.compile(
          "(?s).*:\\s*(ID|(?i:START_ID|END_ID|ID\\s*[({].*))\\s*([({].*)?|\\s*:\\s*(?i:ID)");

  private static final Pattern PREFIXED = Pattern.compile("\\w+:\\w+");

  /** Even beside such a column, these are RDF's names more often than roles. */
  private static final Pattern PREFIXED_ROLE = Pattern.compile("\\w+:(label|type)");

  /** Takes the label or edge type that the file's flag names, or an empty string. */
  static Header of(InputFile file, String owner) {
    List<String> headings = file.header();
    Boolean annotations =
        headings.stream().anyMatch(ADMINS_ID.asMatchPredicate())
            ? Boolean.TRUE
            : file.options().choices().annotations();
    boolean onlyNames = Boolean.FALSE.equals(annotations);
    List<Field> fields =
        IntStream.range(0, headings.size())
            .mapToObj(index -> field(file, owner, index, onlyNames))
            .toList();
    Header header =
        new Header(
            file,
            fields,
            fields.stream().anyMatch(f -> f.role() != Role.PROPERTY && f.role() != Role.IGNORE));
    if (headings.isEmpty()) {
      throw header.failure("it has no columns");
    }
    for (Field field : header.fields) {
      if (annotations == null && header.mayBeAllName(field)) {
        throw header.failure(
            "cannot tell whether %s is a name, or ends in a role or type of neo4j-admin's. Pass --no-annotations if it is a name, and otherwise --annotations"
                .formatted(BadCell.quote(field.heading())));
      }
    }
    for (Field field : header.fields) {
      if (!onlyNames
          && !Boolean.TRUE.equals(file.options().choices().annotations())
          && PREFIXED_ROLE.matcher(field.heading()).matches()) {
        throw header.failure(
            "cannot tell whether %s is a name, or ends in a role of neo4j-admin's. Add :string to it if it is a name, and otherwise pass --annotations"
                .formatted(BadCell.quote(field.heading())));
      }
      if (header.isAnnotated() && !onlyNames && field.hasUnknownAnnotation()) {
        throw header.failure(
            "the type in "
                + BadCell.quote(field.heading())
                + " is not supported. If all of that is the name of a column of text, add :string");
      }
    }
    return header;
  }

  private static Field field(InputFile file, String owner, int index, boolean onlyNames) {
    String heading = file.header().get(index);
    if (index == 0 && heading.isEmpty()) {
      // Flags call it as messages do, by its number.
      return Field.plain(owner, index, heading, "1");
    }
    if (file.isFromFolder(index) || (onlyNames && !heading.startsWith(":"))) {
      return Field.plain(owner, index, heading, heading);
    }
    try {
      return Field.parse(owner, index, heading);
    } catch (BadCell e) {
      throw new BulkException(
          "%s, header, column %s: %s"
              .formatted(file.name(), BadCell.quote(heading), e.getMessage()),
          e);
    }
  }

  /**
   * As {@code rdfs:label} may be. So may {@code dc:date}, where the column has a type of its own or
   * stands beside {@code dc:title}.
   */
  private boolean mayBeAllName(Field field) {
    if (field.name().isEmpty() || field.heading().endsWith(":IGNORE")) {
      return false;
    }
    return field.role() != Role.PROPERTY
        || (field.type() != null
            && (file.isTyped()
                || fields.stream()
                    .anyMatch(other ->
                        other.type() == null && PREFIXED.matcher(other.name()).matches())));
  }

  /** Without what folders add to a text file, which is no sign that its first line is a header. */
  Header asWritten() {
    return new Header(
        file,
        fields.stream().filter(f -> file.isTyped() || !file.isFromFolder(f.index())).toList(),
        isAnnotated);
  }

  /** Whether the column has no name, as that in which pandas and R number the rows. */
  boolean mayNumberTheRows(Field field) {
    return (field.index() == 0 && field.heading().isEmpty())
        || file.isUnnamedRange(field.heading());
  }

  @Nullable Field withRole(Role role) {
    List<Field> found = fields.stream().filter(field -> field.role() == role).toList();
    if (found.size() > 1) {
      throw failure("it has more than one :" + role + " column");
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  /** The column of that name, or failing that the one that differs only in letter case. */
  @Nullable Field find(String name) {
    return fields.stream()
        .filter(field -> field.name().equals(name))
        .findFirst()
        .or(() -> fields.stream().filter(f -> f.name().equalsIgnoreCase(name)).findFirst())
        .orElse(null);
  }

  /** The column that a flag names. */
  Field named(String name) {
    Field named = find(name);
    if (named == null) {
      throw failure(
          "it has no column %s, only %s. If those are a title, pass --skip-lines. If they are data, add a header"
              .formatted(name, headings()));
    }
    return named;
  }

  /** The second of exactly two columns with this one's name, or else this one. */
  Field twinOf(Field field) {
    List<Field> alike = fields.stream().filter(other -> other.name().equals(field.name())).toList();
    return alike.size() == 2 ? alike.getLast() : field;
  }

  /** The columns that have a name, other than those in which a program has numbered the rows. */
  List<Field> withoutRowNumbers() {
    return fields.stream().filter(field -> !ColumnNames.isRowNumber(field.heading())).toList();
  }

  String headings() {
    return String.join(
        ", ", fields.stream().map(f -> BadCell.quote(f.heading())).limit(20).toList());
  }

  BulkException lacksFlag(String what, String example) {
    return failure(
        "name %s, as in %s=%s. If the file starts with a title, pass --skip-lines"
            .formatted(what, example, file.name()));
  }

  BulkException failure(String problem) {
    return new BulkException(file.name() + ", header: " + problem);
  }
}
