package keystone.cli.bulk;

import java.nio.charset.Charset;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.mapping.ColumnOptions;
import keystone.bulk.table.ReadOptions;
import keystone.cli.BadFlags;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say how an import's files are written. */
final class FormatFlags {
  private enum IdType {
    STRING,
    INTEGER
  }

  @Option(
      names = "--type",
      paramLabel = "COLUMN=TYPE",
      description = {
        "Read a column as long, double, boolean, string, date, time, localtime, datetime,"
            + " localdatetime or duration, or as a list such as long[]; or ignore it. Here and in --rename and"
            + " --null-text, LABEL.COLUMN or TYPE.COLUMN names it in only those files."
      })
  private Map<String, String> types = new LinkedHashMap<>();

  @Option(
      names = "--rename",
      paramLabel = "COLUMN=PROPERTY",
      description = "Store a column under another name.")
  private Map<String, String> renames = new LinkedHashMap<>();

  @Option(
      names = "--id-type",
      paramLabel = "TYPE",
      description = "What :ID columns hold: string (the default, as in Neo4j) or integer.")
  private @Nullable IdType idType;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "One character, or TAB. Default: the , ; | or tab that the header line uses.")
  private @Nullable String delimiter;

  @Option(
      names = "--quotes",
      negatable = true,
      description =
          "Whether \" encloses cells, or is text. Default: it encloses them, unless that is in doubt.")
  private @Nullable Boolean quoting;

  @Option(
      names = "--backslash-escapes",
      description =
          "Within quotes, read \\\" as a quote and \\\\ as a backslash, as Spark writes them.")
  private boolean backslashEscapes;

  @Option(
      names = "--annotations",
      negatable = true,
      description =
          "Whether a heading such as rdfs:label ends in a role or type, in a header without an :ID"
              + " column. Default: it does, unless that is in doubt.")
  private @Nullable Boolean annotations;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      defaultValue = "UTF-8",
      description = "Such as windows-1252 or UTF-16. Default: ${DEFAULT-VALUE}.")
  private String encoding;

  @Option(names = "--decimal-comma", description = "Read 1,5 as one and a half.")
  private boolean decimalComma;

  @Option(
      names = "--thousands-separator",
      paramLabel = "CHARACTER",
      description = "What groups the digits of numbers: one of , . ' _ or a space.")
  private @Nullable Character thousandsSeparator;

  @Option(
      names = "--null-text",
      paramLabel = "[COLUMN=]TEXT",
      description = "A cell that stands for no value, such as NULL or N/A.")
  private Set<String> nullTexts = new LinkedHashSet<>();

  @Option(
      names = "--quoted-nulls",
      negatable = true,
      description =
          "Whether such a cell stands for no value in quotes too. Default: it does, but in a column"
              + " of text the import asks.")
  private @Nullable Boolean quotedNulls;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description = "How many lines of titles come before each header.")
  private int skippedLines;

  ReadOptions reading(boolean exported) {
    if (skippedLines < 0) {
      throw new BadFlags("--skip-lines cannot be negative");
    }
    NumberStyle numbers =
        BadFlags.checking(() -> new NumberStyle(decimalComma, thousandsSeparator));
    ReadOptions given =
        new ReadOptions(
            charset(),
            separator(),
            quoting,
            numbers,
            nullTexts,
            skippedLines,
            new ReadOptions.Choices(annotations, quotedNulls, backslashEscapes),
            false);
    if (exported && !given.equals(ReadOptions.DEFAULT)) {
      throw new BadFlags(
          "an export is read as it was written, so --from takes no flag that says how its files"
              + " are written, such as --delimiter, --encoding, --null-text or --skip-lines");
    }
    return exported ? ReadOptions.EXPORT : given;
  }

  ColumnOptions columns() {
    ScalarType ids = idType == IdType.INTEGER ? ScalarType.LONG : ScalarType.STRING;
    return new ColumnOptions(types, renames, idType == null ? null : ids);
  }

  private Charset charset() {
    try {
      return Charset.forName(encoding);
    } catch (IllegalArgumentException e) {
      throw new BadFlags("--encoding: there is no encoding named '" + encoding + "'", e);
    }
  }

  private @Nullable Character separator() {
    if (delimiter == null) {
      return null;
    }
    if (delimiter.equalsIgnoreCase("tab") || delimiter.equals("\\t")) {
      return '\t';
    }
    if (delimiter.length() != 1 || "\"\r\n".contains(delimiter)) {
      throw new BadFlags("--delimiter takes TAB, or one character that is not a quote");
    }
    return delimiter.charAt(0);
  }
}
