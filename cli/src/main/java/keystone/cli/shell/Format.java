package keystone.cli.shell;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keystone.bulk.cell.Formulas;
import keystone.cli.CommandFailure;
import org.neo4j.driver.Record;
import org.neo4j.driver.Result;
import org.neo4j.driver.Value;
import org.neo4j.driver.Values;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** How rows are printed. Each format streams, so a result may be of any size. */
enum Format {
  TABLE,
  /** Like {@link #RAW_CSV}, with an apostrophe before text that a spreadsheet would compute. */
  CSV,
  /** RFC 4180. Null is an empty field, and the empty string a quoted one. */
  RAW_CSV,
  /** One object a line. */
  JSON;

  /** Spreadsheets also split at semicolons or tabs, depending on their locale. */
  private static final Pattern NEEDS_QUOTES = Pattern.compile("[,;\\t\"\\r\\n]");

  static Format named(String name) {
    try {
      return valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("the formats are table, csv, raw-csv and json", e);
    }
  }

  /** Reads the flag, whose names are those of {@code :format}. */
  static final class Named implements ITypeConverter<Format> {
    @Override
    public Format convert(String name) {
      try {
        return named(name);
      } catch (CommandFailure e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  /** Returns how many rows there were. */
  long print(Result result, PrintWriter out) {
    try {
      return this == TABLE ? new Table(out).print(result) : printLines(result, out);
    } finally {
      out.flush();
    }
  }

  private long printLines(Result result, PrintWriter out) {
    // A statement that fails before its first row prints nothing.
    boolean more = result.hasNext();
    if (this != JSON) {
      out.append(
              result.keys().stream()
                  .map(Values::value)
                  .map(this::field)
                  .collect(Collectors.joining(",")))
          .append('\n');
    }
    long rows = 0;
    for (; more; more = result.hasNext(), rows++) {
      out.append(line(result.next())).append('\n');
    }
    return rows;
  }

  private String line(Record row) {
    return this == JSON
        ? ValueJson.of(row)
        : row.values().stream().map(this::field).collect(Collectors.joining(","));
  }

  /** A value as a field of CSV. */
  String field(Value value) {
    if (value.isNull()) {
      return "";
    }
    String text = ValueText.plain(value);
    if (this == CSV) {
      text = Formulas.guarded(text, value.asObject() instanceof String);
    }
    boolean needsQuotes = text.isEmpty() || NEEDS_QUOTES.matcher(text).find();
    return needsQuotes ? '"' + text.replace("\"", "\"\"") + '"' : text;
  }
}
