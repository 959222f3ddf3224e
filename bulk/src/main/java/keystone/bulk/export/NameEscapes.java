package keystone.bulk.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keystone.bulk.cell.Formulas;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;

/**
 * How an export spells a name that a heading or a {@code :LABEL} cell cannot hold: encoded as in a
 * URL, between backticks. Export and import both work with a catalog of such spellings, so neither
 * the writing nor the reading of files knows of them.
 */
enum NameEscapes {
  VERSION_3,
  /** It also escapes the names that a spreadsheet would run. */
  VERSION_4;

  /** Headings are one line, are stripped, and may end in {@code :ROLE(space){options}}. */
  private static final Pattern ODD =
      Pattern.compile(
          "\\A(\\z|[`\\uFEFF\\p{javaWhitespace}])|\\p{javaWhitespace}\\z|\\p{Cntrl}|:.*[({]",
          Pattern.DOTALL);

  /** The catalog with every name in its spelling, and without users and teams. */
  Catalog escaped(Catalog catalog) {
    return catalog.withNamesOf(
        Catalog.ofSchema(
            0,
            respelled(catalog.labels(), this::escapeLabel),
            respelled(catalog.types(), this::escape),
            respelled(catalog.properties(), this::escapeProperty),
            List.of(),
            List.of(),
            List.of(),
            List.of()));
  }

  String escapeProperty(String name) {
    return LabelMarks.isMark(name)
        ? respelledMark(name, this::escapeLabel)
        : LabelMarks.isHidden(name) ? name : escape(name);
  }

  /** A name for whose sake an export needs version 4. */
  static Optional<String> formulaIn(Catalog catalog) {
    return Stream.of(catalog.labels(), catalog.types(), catalog.properties())
        .flatMap(tokens -> tokens.names().stream())
        .map(name -> LabelMarks.isMark(name) ? LabelMarks.labelOf(name) : name)
        .filter(name -> !LabelMarks.isHidden(name) && Formulas.mayRun(name))
        .findFirst();
  }

  /** The name, of any kind, that is spelled so. */
  static String unescape(String spelling) {
    if (LabelMarks.isMark(spelling)) {
      return respelledMark(spelling, NameEscapes::unescape);
    }
    return spelling.startsWith("`")
        ? URLDecoder.decode(spelling.substring(1, spelling.length() - 1), UTF_8)
        : spelling;
  }

  /** The empty label is that of vertices with none. */
  private String escapeLabel(String name) {
    return name.isEmpty() ? name : name.contains(";") ? encode(name) : escape(name);
  }

  private String escape(String name) {
    return ODD.matcher(name).find() || (this == VERSION_4 && Formulas.mayRun(name))
        ? encode(name)
        : name;
  }

  private static String encode(String name) {
    return "`" + URLEncoder.encode(name, UTF_8) + "`";
  }

  private static String respelledMark(String mark, UnaryOperator<String> spelling) {
    return LabelMarks.name(
        spelling.apply(LabelMarks.carrierOf(mark)), spelling.apply(LabelMarks.labelOf(mark)));
  }

  private static Tokens respelled(Tokens tokens, UnaryOperator<String> spelling) {
    List<String> names = tokens.names().stream().map(spelling).toList();
    return names.equals(tokens.names()) ? tokens : new Tokens(names);
  }
}
