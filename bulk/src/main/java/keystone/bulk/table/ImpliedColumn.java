package keystone.bulk.table;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.bulk.cell.Cell;
import keystone.bulk.cell.NumberStyle;
import org.jspecify.annotations.Nullable;

/**
 * A column of a Parquet table that is not stored with its rows.
 *
 * @param values by row, from 0
 */
record ImpliedColumn(String name, LongFunction<@Nullable Object> values) {
  private static final Pattern PARTITION = Pattern.compile("([^=]+)=(.*)");
  private static final String NO_VALUE = "__HIVE_DEFAULT_PARTITION__";

  /** A value from a folder's name, which has no more of a type than a cell of CSV. */
  record Untyped(String text) {}

  /** Those that the folders just above a file name, as {@code country=DE} does. */
  static List<ImpliedColumn> ofFolders(Path file, Set<String> nullTexts) {
    List<ImpliedColumn> columns = new ArrayList<>();
    Path path = file.normalize();
    for (int at = path.getNameCount() - 2; at >= 0; at--) {
      Matcher folder = PARTITION.matcher(path.getName(at).toString());
      if (!folder.matches()) {
        break;
      }
      String text = unescape(folder.group(2));
      Object value = text.equals(NO_VALUE) || nullTexts.contains(text) ? null : valueOf(text);
      columns.addFirst(new ImpliedColumn(unescape(folder.group(1)), _ -> value));
    }
    return columns;
  }

  /** Programs write numbers plainly there, so {@code 5%} was text. */
  private static Object valueOf(String text) {
    return new Cell(NumberStyle.PLAIN).set(text).isFormattedNumber() ? text : new Untyped(text);
  }

  /** A name such as {@code 5%}, which no program has escaped, stays as it is. */
  private static String unescape(String name) {
    String escaped = name.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B");
    String text = URLDecoder.decode(escaped, StandardCharsets.UTF_8);
    return text.contains("\uFFFD") ? name : text;
  }
}
