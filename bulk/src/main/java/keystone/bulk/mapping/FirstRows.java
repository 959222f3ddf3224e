package keystone.bulk.mapping;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.Cell;
import keystone.bulk.cell.CellParser;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.NullTexts;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.table.Batch;
import keystone.bulk.table.InputFile;
import keystone.bulk.table.Problems;
import keystone.bulk.table.Table;
import keystone.model.column.ValueColumn;
import org.jspecify.annotations.Nullable;

/** Compares a header whose names tell little with the rows under it, which it reads on demand. */
final class FirstRows {
  private static final int MAX_ROWS = 100;

  /** A date, a time, an address, or a code with more digits than a year has. */
  private static final Pattern NO_NAME =
      Pattern.compile("\\P{L}*[0-9]\\P{L}*|[^@\\s]+@[^@\\s]+|\\w+://.*|([^0-9]*+[0-9]){7}.*");

  private static final Pattern CODE = Pattern.compile("\\S*[0-9]{3}\\S*");

  private static final Pattern ADDRESS = Pattern.compile("[^@\\s]+@[^@\\s]+");
  private static final Pattern TRUTH = Pattern.compile("(?i)true|false");
  private static final Pattern INTEGER = Pattern.compile("[0-9]{1,15}");

  /** Such as K-4711, an IBAN or a UUID, but no date. */
  private static final Pattern LETTERED_CODE =
      Pattern.compile("\\p{L}++[-_]?[0-9]{3}[-\\w]*+|\\p{XDigit}{8}-[-\\p{XDigit}]{27}");

  /** Numbers are taken for ids if chance would have made this many pairs of them equal. */
  private static final int MISSING_PAIRS = 2;

  private static final Predicate<String> SMALL_START = Pattern.compile("^\\p{Ll}").asPredicate();

  private static final CellParser AS_TEXT =
      new CellParser() {
        @Override
        public void parse(Cell cell, long line, ValueColumn column) {
          column.add(cell.isBlank() ? null : cell.trimmed());
        }

        @Override
        public void take(Object value, long line, ValueColumn column) {
          column.add(value.toString());
        }
      };

  private final Header header;
  private @Nullable List<List<String>> columns;

  FirstRows(Header header) {
    this.header = header;
  }

  /** The first of these columns whose heading is a value by its look, or is like those under it. */
  @Nullable Field headedByValue(List<Field> fields) {
    if (header.file().isTyped()
        && header.fields().stream().allMatch(f -> f.heading().equals(String.valueOf(f.index())))) {
      return null;
    }
    return fields.stream().filter(this::isHeadedByValue).findFirst().orElse(null);
  }

  /** Whether the heading passes a test that no value under it does. */
  boolean leaveToHeading(Field field, Predicate<String> test) {
    return test.test(field.heading()) && valuesOf(field).stream().noneMatch(test);
  }

  /** Whether the heading starts with a small letter and no value does, as name above Ann and Bo. */
  boolean areCapitalisedUnlike(Field field) {
    return SMALL_START.test(field.heading()) && allUnder(field, SMALL_START.negate());
  }

  /** Whether the heading is a word above nothing but numbers or dates. */
  boolean ruleOutAsKey(Field field) {
    return !isValue(field.heading())
        && allUnder(field, value -> isValue(value) && !value.contains("@"));
  }

  /** Whether all values are spelt like the heading, as the codes IA and TX are like ID. */
  boolean areCodesLike(Field field) {
    return allUnder(field, value -> casesOf(value).equals(casesOf(field.heading())));
  }

  private boolean allUnder(Field field, Predicate<String> test) {
    return !valuesOf(field).isEmpty() && valuesOf(field).stream().allMatch(test);
  }

  private static String casesOf(String text) {
    return text.replaceAll("\\p{Lu}", "A").replaceAll("\\p{Ll}", "a");
  }

  /** Whether some column has a word above nothing but numbers, dates, addresses or codes. */
  boolean contrastWithHeader() {
    return header.withoutRowNumbers().stream()
        .anyMatch(field -> {
          boolean plainWord = !hasDigit(field.heading());
          return !isValue(field.heading())
              && allUnder(
                  field, value -> isValue(value) || (plainWord && CODE.matcher(value).matches()));
        });
  }

  /** Whether the heading of one of these columns is also a value in one of them. */
  boolean repeatHeadingOf(List<Field> fields) {
    return fields.stream()
        .flatMap(field -> valuesOf(field).stream())
        .anyMatch(value -> fields.stream().anyMatch(field -> field.heading().equals(value)));
  }

  /** Whether some row has a value in both columns, and not the same. */
  boolean differIn(Field one, Field other) {
    Batch batch = read();
    return batch != null
        && IntStream.range(0, batch.size())
            .anyMatch(row -> {
              Object first = batch.columns()[one.index()].get(row);
              Object second = batch.columns()[other.index()].get(row);
              return first != null && second != null && !first.equals(second);
            });
  }

  /** Whether the column counts up by ones, as far as was read. */
  boolean countUp(Field field) {
    List<String> values = valuesOf(field);
    int first = !values.isEmpty() && values.getFirst().equals("0") ? 0 : 1;
    return !values.isEmpty()
        && IntStream.range(0, values.size())
            .allMatch(row -> values.get(row).equals(String.valueOf(first + row)));
  }

  /**
   * Whether the column's values are all different, and are addresses, codes or shuffled numbers.
   */
  boolean identifyBy(Field field) {
    List<String> values = valuesOf(field);
    return values.size() > 1
        && values.size() == valuesOf(header.fields().getFirst()).size()
        && Set.copyOf(values).size() == values.size()
        && (allUnder(field, ADDRESS.asMatchPredicate().or(LETTERED_CODE.asMatchPredicate()))
            || (allUnder(field, INTEGER.asMatchPredicate())
                && !countUp(field)
                && areTooCloseForChance(values)));
  }

  /** Among n measurements in a range of r, about n * n / 2r pairs would be equal. */
  private static boolean areTooCloseForChance(List<String> integers) {
    LongSummaryStatistics all = integers.stream().mapToLong(Long::parseLong).summaryStatistics();
    long range = all.getMax() - all.getMin() + 1;
    return all.getCount() * all.getCount() >= 2 * MISSING_PAIRS * range;
  }

  /**
   * The first column beside the key's whose heading is one of its values: a word that comes again
   * under it, or an address or a truth value above others. Numbers and dates also head the columns
   * of wide tables.
   */
  @Nullable Field headedByOwnValue(Field key) {
    return header.fields().stream()
        .filter(field -> !field.equals(key) && isHeadedByOwnValue(field))
        .findFirst()
        .orElse(null);
  }

  private boolean isHeadedByOwnValue(Field field) {
    String heading = field.heading();
    return Stream.of(ADDRESS, TRUTH)
            .map(Pattern::asMatchPredicate)
            .anyMatch(kind -> kind.test(heading) && allUnder(field, kind))
        || (!isValue(heading) && valuesOf(field).contains(heading));
  }

  boolean areNone() {
    return header.fields().stream().allMatch(field -> valuesOf(field).isEmpty());
  }

  /**
   * The refusal of a header that looks like a row.
   *
   * @param flag the one that names its columns, and so says that it is a header
   */
  BulkException looksLikeData(Field field, String flag) {
    return header.failure(
        "%s looks like data, and the first line has to name the columns. %s"
            .formatted(BadCell.quote(field.heading()), advice(flag)));
  }

  String advice(String flag) {
    return "If it is a header, name the columns to use, as in %s. If it is a row, add a header, or list a file with only the header before this one. If it is a title, pass --skip-lines"
        .formatted(flag);
  }

  private boolean isHeadedByValue(Field field) {
    String heading = field.heading();
    if (isValue(heading)) {
      return true;
    }
    if (heading.length() != 1 && !hasDigit(heading)) {
      return false;
    }
    List<String> values = valuesOf(field);
    return values.stream().filter(value -> areAlike(heading, value)).count() * 2 > values.size();
  }

  /** As C100 is like C7 and D205, and one letter is like another. */
  private static boolean areAlike(String heading, String value) {
    return heading.replaceAll("[0-9]+", "0").equals(value.replaceAll("[0-9]+", "0"))
        || shapeOf(heading).equals(shapeOf(value));
  }

  private static String shapeOf(String text) {
    return text.replaceAll("\\p{L}", "a").replaceAll("[0-9]", "0");
  }

  private static boolean isValue(String text) {
    return new Cell(NumberStyle.PLAIN).set(text).isLiteral() || NO_NAME.matcher(text).matches();
  }

  private static boolean hasDigit(String text) {
    return text.chars().anyMatch(Character::isDigit);
  }

  private List<String> valuesOf(Field field) {
    if (columns == null) {
      Batch batch = read();
      columns = header.fields().stream().map(each -> valuesIn(batch, each.index())).toList();
    }
    return columns.get(field.index());
  }

  private static List<String> valuesIn(@Nullable Batch batch, int column) {
    if (batch == null) {
      return List.of();
    }
    return IntStream.range(0, Math.min(batch.size(), MAX_ROWS))
        .mapToObj(batch.columns()[column]::get)
        .filter(Objects::nonNull)
        .map(String::valueOf)
        .toList();
  }

  /** Bad rows are left for the import to report, as is a file that may not fit in memory. */
  private @Nullable Batch read() {
    InputFile file = header.file();
    if (file.bufferBytes() > Table.USUAL_BUFFER_BYTES) {
      return null;
    }
    List<ColumnType> types =
        Collections.nCopies(
            file.header().size(),
            new NullTexts(_ -> AS_TEXT, "", file.options().nullTexts(), true));
    try (Table table = file.open()) {
      Table.Chunk chunk = table.next();
      return chunk == null ? null : chunk.parse(types, new Problems());
    } catch (IOException e) {
      throw InputFile.unreadable(file.name(), e);
    }
  }
}
