package keystone.cypher.parse;

import java.util.regex.Pattern;
import org.antlr.v4.runtime.tree.ParseTree;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NumberLiteralContext;

/** Reads numbers and strings. The lexer lets malformed ones through, for a better message here. */
final class Literals {
  private static final Pattern MISPLACED_UNDERSCORE = Pattern.compile("_(?![0-9a-fA-F])");
  private static final Pattern FLOAT = Pattern.compile("-?[0-9]*+\\.?[0-9]*+([eE][+-]?[0-9]++)?");
  private static final Pattern INTEGER =
      Pattern.compile("-?(0|[1-9][0-9]*+|0[xX][0-9a-fA-F]++|0o[0-7]++)");

  private Literals() {}

  static Object number(Conversion conversion, NumberLiteralContext context) {
    String written = context.getText();
    String text = written.replace("_", "");
    boolean isFloat = context.DECIMAL_DOUBLE() != null;
    if (MISPLACED_UNDERSCORE.matcher(written).find()
        || !(isFloat ? FLOAT : INTEGER).matcher(text).matches()) {
      throw conversion.invalid(context, "invalid literal number");
    }
    if (isFloat) {
      double value = Double.parseDouble(text);
      if (Double.isInfinite(value)) {
        throw conversion.tooLarge(context, "floating point number");
      }
      return value;
    }
    try {
      return text.contains("o") ? Long.parseLong(text.replace("0o", ""), 8) : Long.decode(text);
    } catch (NumberFormatException _) {
      throw conversion.tooLarge(context, "integer");
    }
  }

  /** A bound of a repeat. Any number past the largest int is as good as no bound. */
  static int bound(Conversion conversion, ParseTree digits) {
    try {
      return (int) Math.min(Integer.MAX_VALUE, Long.parseLong(digits.getText().replace("_", "")));
    } catch (NumberFormatException _) {
      throw conversion.invalid(digits, "invalid literal number");
    }
  }

  static String string(ParseTree context) {
    String text = context.getText();
    StringBuilder value = new StringBuilder(text.length());
    int end = text.length() - 1;
    int i = 1;
    while (i < end) {
      char c = text.charAt(i++);
      if (c != '\\') {
        value.append(c);
        continue;
      }
      char escaped = text.charAt(i++);
      switch (escaped) {
        case 't' -> value.append('\t');
        case 'b' -> value.append('\b');
        case 'n' -> value.append('\n');
        case 'r' -> value.append('\r');
        case 'f' -> value.append('\f');
        case '\'', '"', '\\' -> value.append(escaped);
        default -> value.append(c).append(escaped);
      }
    }
    return value.toString();
  }
}
