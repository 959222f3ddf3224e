package keystone.bulk.cell;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of one field's characters in the parser's buffer, and what they look like. It is reused
 * from field to field, so that numbers are read without making strings.
 */
public final class Cell {
  /** What a value could be taken for. */
  public enum Look {
    /** An integer, written in the one way that prints back the same, that a double holds too. */
    INTEGER,
    /** The same, but a double would round it. */
    LARGE_INTEGER,
    /** Digits that no integer prints back as: a leading zero or plus sign, or more than 64 bits. */
    DIGITS,
    DECIMAL,
    /** A decimal that ends in a zero, which its value does not keep. */
    PADDED_DECIMAL,
    /** A decimal with digits that a double would lose. */
    LONG_DECIMAL,
    /** Such as 12E3, with neither a point nor a signed exponent. Programs print no number so. */
    CODE,
    /** A number in another style than its file's, such as 1,5 or 1 250, or with a unit. */
    FORMATTED_NUMBER,
    /** What programs write for no number, such as NULL or N/A. */
    PLACEHOLDER,
    BOOLEAN,
    TEXT
  }

  private static final long MAX_EXACT_IN_DOUBLE = 1L << 53;
  private static final int MAX_SAFE_DIGITS = 18;
  private static final int DIGITS_OF_A_DOUBLE = 15;

  /** No program prints a double with more, and checking them would take quadratic time. */
  private static final int MAX_DECIMAL_CHARS = 1100;

  private static final List<String> PLACEHOLDERS =
      List.of(
          "na",
          "n/a",
          "#n/a",
          "<na>",
          "null",
          "none",
          "nil",
          "\\n",
          "-",
          "?",
          "nan",
          "inf",
          "-inf",
          "infinity",
          "-infinity");

  private final NumberStyle style;
  private final boolean pointMayGroup;
  private char[] chars = new char[0];
  private int start;
  private int end;
  private int trimmedStart;
  private int trimmedEnd;
  private boolean quoted;
  private long integer;
  private int scale;
  private int trailingZeros;

  public Cell(NumberStyle style) {
    this(style, ',');
  }

  /** Spreadsheets separate fields by semicolons where points group thousands. */
  public Cell(NumberStyle style, char delimiter) {
    this.style = style;
    this.pointMayGroup = delimiter == ';' && style.equals(NumberStyle.PLAIN);
  }

  public Cell set(char[] buffer, int offset, int length, boolean wasQuoted) {
    chars = buffer;
    start = offset;
    end = offset + length;
    quoted = wasQuoted;
    int first = start;
    int last = end;
    while (first < last && isPadding(buffer[first])) {
      first++;
    }
    while (first < last && isPadding(buffer[last - 1])) {
      last--;
    }
    trimmedStart = first;
    trimmedEnd = last;
    return this;
  }

  public Cell set(String text) {
    return set(text.toCharArray(), 0, text.length(), true);
  }

  /** A second view with the same way of reading numbers, for a part of this one. */
  Cell part(String text) {
    return new Cell(style).set(text);
  }

  /** Drops the spaces around it. */
  public void trim() {
    start = trimmedStart;
    end = trimmedEnd;
  }

  public boolean isBlank() {
    return trimmedStart == trimmedEnd;
  }

  public boolean isQuoted() {
    return quoted;
  }

  public boolean isEmpty() {
    return start == end;
  }

  public String text() {
    return new String(chars, start, end - start);
  }

  /** Whether it is this heading, but for letter case, padding and what {@link #asHeading} drops. */
  public boolean isHeading(String heading) {
    int from = trimmedStart;
    int to = trimmedEnd;
    if ((from < to && chars[from] == '\uFEFF') || heading.indexOf('\n') >= 0) {
      return heading.equalsIgnoreCase(asHeading(trimmed()));
    }
    return to - from == heading.length()
        && (from == to
            || Character.toLowerCase(chars[from]) == Character.toLowerCase(heading.charAt(0)))
        && heading.equalsIgnoreCase(new String(chars, from, to - from));
  }

  /** Without padding or a byte-order mark that a program has quoted, and with LF for each break. */
  public static String asHeading(String text) {
    return text.replaceFirst("\\A\uFEFF+", "").replaceAll("\r\n?", "\n").strip();
  }

  /** A view of a copy of the characters, which outlives the parser's buffer. */
  public Cell copy() {
    return new Cell(style).set(Arrays.copyOfRange(chars, start, end), 0, end - start, quoted);
  }

  public String trimmed() {
    return new String(chars, trimmedStart, trimmedEnd - trimmedStart);
  }

  /** Its value if it is exactly how an integer prints, but for padding, and otherwise null. */
  public @Nullable Long plainInteger() {
    Look look = isBlank() ? Look.TEXT : look();
    return look == Look.INTEGER || look == Look.LARGE_INTEGER ? integer : null;
  }

  /** The value of the cell that {@link #look} has just called an integer of either size. */
  long integer() {
    return integer;
  }

  /** The value of a cell that looks like any kind of number. */
  double decimal() {
    return Double.parseDouble(withPoint());
  }

  /** How many digits follow the point, in the decimal that {@link #look} has just classified. */
  int scale() {
    return scale;
  }

  /** How many of those are zeros at the end. */
  int trailingZeros() {
    return trailingZeros;
  }

  /** Whether its file may group digits by points, though no flag says so. */
  boolean pointMayGroup() {
    return pointMayGroup;
  }

  /** Whether the decimal that {@link #look} has just classified is also a grouped integer. */
  boolean mayBeGrouped() {
    int first =
        chars[trimmedStart] == '-' || chars[trimmedStart] == '+' ? trimmedStart + 1 : trimmedStart;
    int digits = skipDigits(first) - first;
    return scale == 3 && digits >= 1 && digits <= 3 && chars[first] != '0';
  }

  /** The value of a cell that looks like a boolean. */
  boolean truth() {
    return (chars[trimmedStart] | ' ') == 't';
  }

  /** Whether it is a number in any style, a truth value, or what stands in for a missing one. */
  public boolean isLiteral() {
    return !isBlank() && look() != Look.TEXT;
  }

  /** Whether it is a number only in another style, or with a unit. */
  public boolean isFormattedNumber() {
    return !isBlank() && look() == Look.FORMATTED_NUMBER;
  }

  /** Whether it is what a spreadsheet's row of totals starts with. */
  boolean namesATotal() {
    return isWord("total") || isWord("totals") || isWord("grand total") || isWord("subtotal");
  }

  /** What would let a {@link Look#FORMATTED_NUMBER} be read as a number. */
  String advice() {
    return style.adviceFor(trimmed());
  }

  /** Classifies a cell that is not blank. */
  Look look() {
    char sign = chars[trimmedStart];
    int firstDigit = sign == '-' || sign == '+' ? trimmedStart + 1 : trimmedStart;
    long value = 0;
    int at = firstDigit;
    for (; at < trimmedEnd && isDigit(chars[at]); at++) {
      value = value * 10 + (chars[at] - '0');
    }
    int digits = at - firstDigit;
    if (at < trimmedEnd || digits == 0) {
      return lookPastDigits(firstDigit, at);
    }
    if (sign == '+' || (chars[firstDigit] == '0' && (digits > 1 || sign == '-'))) {
      return Look.DIGITS;
    }
    if (digits > MAX_SAFE_DIGITS) {
      return lookAtManyDigits();
    }
    integer = sign == '-' ? -value : value;
    return value > MAX_EXACT_IN_DOUBLE ? Look.LARGE_INTEGER : Look.INTEGER;
  }

  private Look lookAtManyDigits() {
    try {
      integer = Long.parseLong(trimmed());
      return Look.LARGE_INTEGER;
    } catch (NumberFormatException tooLarge) {
      return Look.DIGITS;
    }
  }

  private Look lookPastDigits(int firstDigit, int afterDigits) {
    int digits = afterDigits - firstDigit;
    boolean leadingZero = digits > 1 && chars[firstDigit] == '0';
    int at = afterDigits;
    if (at < trimmedEnd && chars[at] == style.decimalMark()) {
      at = skipDigits(at + 1);
      digits += at - afterDigits - 1;
    }
    if (digits == 0) {
      return lookAtText();
    }
    int afterFraction = at;
    if (at + 1 < trimmedEnd && (chars[at] | ' ') == 'e') {
      int exponent = chars[at + 1] == '-' || chars[at + 1] == '+' ? at + 2 : at + 1;
      at = exponent < trimmedEnd ? skipDigits(exponent) : at;
    }
    if (at == trimmedEnd) {
      return leadingZero ? Look.DIGITS : lookAtDecimal(afterDigits, afterFraction, digits);
    }
    return lookAtText();
  }

  private Look lookAtText() {
    String ungrouped = style.ungrouped(chars, trimmedStart, trimmedEnd);
    if (ungrouped != null) {
      Cell plain = part(ungrouped);
      Look look = plain.look();
      integer = plain.integer;
      scale = plain.scale;
      trailingZeros = plain.trailingZeros;
      return look;
    }
    if (isWord("true") || isWord("false")) {
      return Look.BOOLEAN;
    }
    for (String placeholder : PLACEHOLDERS) {
      if (isWord(placeholder)) {
        return Look.PLACEHOLDER;
      }
    }
    return NumberStyle.isFormattedNumber(chars, trimmedStart, trimmedEnd)
        ? Look.FORMATTED_NUMBER
        : Look.TEXT;
  }

  private Look lookAtDecimal(int point, int afterFraction, int digits) {
    boolean hasExponent = afterFraction < trimmedEnd;
    scale = Math.max(0, afterFraction - point - 1);
    trailingZeros = 0;
    if (hasExponent && afterFraction == point && isDigit(chars[afterFraction + 1])) {
      return Look.CODE;
    }
    if ((hasExponent || digits > DIGITS_OF_A_DOUBLE) && !survivesAsDouble()) {
      return Look.LONG_DECIMAL;
    }
    if (hasExponent) {
      // Programs turn to an exponent by a number's size, so it says nothing of the column's style.
      scale = -1;
      return Look.DECIMAL;
    }
    while (trailingZeros < scale && chars[afterFraction - 1 - trailingZeros] == '0') {
      trailingZeros++;
    }
    return trailingZeros > 0 ? Look.PADDED_DECIMAL : Look.DECIMAL;
  }

  /** Whether the nearest double prints as this number: at its shortest, or to as many digits. */
  private boolean survivesAsDouble() {
    String text = withPoint();
    double value = Double.parseDouble(text);
    String shortest = Double.toString(value);
    if (shortest.equals(text)) {
      return true;
    }
    if (Double.isInfinite(value) || text.length() > MAX_DECIMAL_CHARS) {
      return false;
    }
    try {
      BigDecimal written = new BigDecimal(text);
      return written.compareTo(new BigDecimal(shortest)) == 0
          || written.compareTo(
                  new BigDecimal(value)
                      .round(new MathContext(written.precision(), RoundingMode.HALF_EVEN)))
              == 0;
    } catch (NumberFormatException exponentTooLarge) {
      return false;
    }
  }

  private String withPoint() {
    String ungrouped = style.ungrouped(chars, trimmedStart, trimmedEnd);
    return (ungrouped == null ? trimmed() : ungrouped).replace(style.decimalMark(), '.');
  }

  private int skipDigits(int from) {
    int at = from;
    while (at < trimmedEnd && isDigit(chars[at])) {
      at++;
    }
    return at;
  }

  private boolean isWord(String lowerCaseWord) {
    boolean same = trimmedEnd - trimmedStart == lowerCaseWord.length();
    for (int i = 0; same && i < lowerCaseWord.length(); i++) {
      same = Character.toLowerCase(chars[trimmedStart + i]) == lowerCaseWord.charAt(i);
    }
    return same;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isPadding(char c) {
    return c == ' ' || c == '\t' || c == '\u00A0';
  }
}
