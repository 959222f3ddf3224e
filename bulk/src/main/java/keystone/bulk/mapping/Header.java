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
  private static final Pattern REVERSED_ENDS =
      Pattern.compile(
          "(to|target|dst|dest|destination|end)%1$s,(from|source|src|start)%1$s"
              .formatted("([-_ ]\\w+|id|(?-i:[A-Z][a-z])\\w*)?"),
          Pattern.CASE_INSENSITIVE);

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
    if (!file.isTyped() && headings.getFirst().matches("-?[0-9][0-9.]*")) {
      throw header.failure(
          "it starts with "
              + BadCell.quote(headings.getFirst())
              + ", which looks like data."
              + " The first line has to name the columns");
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

  /** The column that a flag names, or else the one with the role, or else a plain header's nth. */
  @Nullable Field choose(@Nullable String name, Role role, int position) {
    if (name != null) {
      Field named = find(name);
      if (named == null) {
        throw failure(
            "it has no column "
                + name
                + ", only "
                + headings()
                + ". If those are a title, pass --skip-lines");
      }
      return named;
    }
    return isAnnotated() || position >= fields.size() ? withRole(role) : fields.get(position);
  }

  /** Whether two columns are named like an edge's end and then its start. */
  boolean seemsReversed(int start, int end) {
    String names = fields.get(start).name() + "," + fields.get(end).name();
    return REVERSED_ENDS.matcher(names).matches();
  }

  String headings() {
    return String.join(
        ", ", fields.stream().map(f -> BadCell.quote(f.heading())).limit(20).toList());
  }

  BulkException failure(String problem) {
    return new BulkException(file.name() + ", header: " + problem);
  }
}
