package keystone.bulk.mapping;

import java.util.List;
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
  static Header of(InputFile file) {
    List<String> headings = file.header();
    List<Field> fields =
        IntStream.range(0, headings.size()).mapToObj(index -> field(file, index)).toList();
    Header header =
        new Header(
            file,
            fields,
            fields.stream().anyMatch(f -> f.role() != Role.PROPERTY && f.role() != Role.IGNORE));
    if (headings.isEmpty()) {
      throw header.failure("it has no columns");
    }
    for (Field field : header.fields) {
      if (header.isAnnotated() && field.hasUnknownAnnotation()) {
        throw header.failure(
            "the type in "
                + BadCell.quote(field.heading())
                + " is not supported. If all of that is the name of a column of text, add :string");
      }
    }
    return header;
  }

  private static Field field(InputFile file, int index) {
    String heading = file.header().get(index);
    if (index == 0 && heading.isEmpty()) {
      // Flags call it as messages do, by its number.
      return new Field(index, heading, "1", Role.PROPERTY, null, "", null);
    }
    try {
      return Field.parse(index, heading);
    } catch (BadCell e) {
      throw new BulkException(
          "%s, header, column %s: %s"
              .formatted(file.name(), BadCell.quote(heading), e.getMessage()),
          e);
    }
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

  BulkException failure(String problem) {
    return new BulkException(file.name() + ", header: " + problem);
  }
}
