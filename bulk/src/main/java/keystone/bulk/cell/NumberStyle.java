package keystone.bulk.cell;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a file writes its numbers.
 *
 * @param thousands what separates groups of digits, if anything. A space or an apostrophe stands
 *     for its typographic forms too
 */
public record NumberStyle(boolean decimalComma, @Nullable Character thousands) {
  public static final NumberStyle PLAIN = new NumberStyle(false, null);

  private static final String SEPARATORS = ",. '_";

  /** No number that a double holds is longer, unless it has an exponent. */
  private static final int MAX_CHARS = 512;

  /** In threes, or as in India's 12,34,567. */
  private static final Pattern GROUPED =
      Pattern.compile(
          "[-+]?[1-9][0-9]{0,2}(?:(?:,[0-9]{2})+(?=,))?(?<separator>[%s])[0-9]{3}(?:\\k<separator>[0-9]{3})*(?:(?!\\k<separator>)[.,][0-9]*)?"
              .formatted(SEPARATORS));

  private static final Pattern UNGROUPED =
      Pattern.compile("[0-9.,]*,[0-9.,]*|[0-9]*[.,]?[0-9]+(?:[eE][-+]?[0-9]+)?");
  private static final Pattern SIGNS_AND_UNITS =
      Pattern.compile("^[-+\u2212\u2013( \\p{Sc}]+|[-)% \\p{Sc}]+$");
  private static final Pattern IP_ADDRESS =
      Pattern.compile("(?:(?:1[0-9][0-9]|2[0-4][0-9]|25[0-5]|[1-9][0-9]?)(?:\\.|$)){4}");

  public NumberStyle {
    if (thousands != null && SEPARATORS.indexOf(usualForm(thousands)) < 0) {
      throw new IllegalArgumentException(
          "--thousands-separator takes a comma, a point, a space, an apostrophe or an underscore");
    }
    if (thousands != null && thousands == (decimalComma ? ',' : '.')) {
      throw new IllegalArgumentException(
          "'%s' cannot mark both thousands and decimals. %s --decimal-comma"
              .formatted(thousands, decimalComma ? "Leave out" : "Add"));
    }
  }

  char decimalMark() {
    return decimalComma ? ',' : '.';
  }

  /** The number without its separators, or null unless this style groups its digits so. */
  @Nullable String ungrouped(char[] chars, int from, int to) {
    String text = thousands == null ? null : candidate(chars, from, to);
    if (thousands == null || text == null) {
      return null;
    }
    String separator = String.valueOf(usualForm(thousands));
    return separator.equals(separatorOf(text)) ? text.replace(separator, "") : null;
  }

  /** Whether a cell that is no number in its file's style would be one to a person. */
  static boolean isFormattedNumber(char[] chars, int from, int to) {
    String text = candidate(chars, from, to);
    if (text == null) {
      return false;
    }
    String bare = SIGNS_AND_UNITS.matcher(text).replaceAll("");
    // Telephone numbers are written as +49 151 234 567, and those are text.
    boolean dialled = text.startsWith("+") && bare.indexOf(' ') >= 0 && bare.matches("[0-9 ]*");
    return UNGROUPED.matcher(bare).matches() || (!dialled && separatorOf(bare) != null);
  }

  /** What would let such a cell be read as a number. */
  String adviceFor(String cell) {
    if (cell.chars().anyMatch(c -> c > '9' && Character.isDigit(c))) {
      return "Write it with the digits 0 to 9";
    }
    String text = usualForm(cell.toCharArray(), 0, cell.length());
    if (SIGNS_AND_UNITS.matcher(text.replaceFirst("^[-+]", "")).find()) {
      return "Write it with a plain sign and no unit";
    }
    String separator = separatorOf(text);
    if (separator == null) {
      return decimalComma && !text.contains(",")
          ? "Leave out --decimal-comma if a point marks the decimals"
          : "Remove thousands separators, and pass --decimal-comma if a comma marks the decimals";
    }
    return "Pass --thousands-separator \"%s\" if its digits are grouped, and --decimal-comma only if a comma marks the decimals"
        .formatted(separator);
  }

  private static @Nullable String separatorOf(String text) {
    Matcher grouped = GROUPED.matcher(text);
    return grouped.matches() && !IP_ADDRESS.matcher(text).matches()
        ? grouped.group("separator")
        : null;
  }

  /** Rules out words, dates, times and addresses without making a string, as most text is such. */
  private static @Nullable String candidate(char[] chars, int from, int to) {
    boolean digit = false;
    int lastPoint = -1;
    for (int at = from; at < to; at++) {
      char c = chars[at];
      if (Character.isDigit(c)) {
        digit = true;
      } else if (c == '.') {
        if (lastPoint >= 0 && at - lastPoint != ".000".length()) {
          return null;
        }
        lastPoint = at;
      } else if (c == ':'
          || (Character.isLetter(c) && !(digit && (c | ' ') == 'e'))
          || (c == '-' && digit && at < to - 1 && (chars[at - 1] | ' ') != 'e')) {
        return null;
      }
    }
    return digit && to - from <= MAX_CHARS ? usualForm(chars, from, to) : null;
  }

  private static String usualForm(char[] chars, int from, int to) {
    StringBuilder text = new StringBuilder(to - from);
    for (int at = from; at < to; at++) {
      text.append(usualForm(chars[at]));
    }
    return text.toString();
  }

  private static char usualForm(char c) {
    if (Character.isDigit(c)) {
      return Character.forDigit(Character.digit(c, 10), 10);
    }
    return switch (c) {
      case '\u2019' -> '\'';
      case '\uFF0C' -> ',';
      case '\uFF0E' -> '.';
      default -> Character.isSpaceChar(c) ? ' ' : c;
    };
  }
}
