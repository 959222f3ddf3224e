package keystone.cypher.function;

import java.text.Normalizer;
import java.util.Set;
import keystone.model.value.ValueLimits;
import keystone.model.value.ValueTooLarge;

/** Unicode's normal forms. */
final class NormalForms {
  /** Java sorts the marks on one letter in quadratic time. */
  private static final int MAX_MARKS = 1024;

  private static final int PIECE_CHARS = 1 << 12;

  private static final Set<String> FORMS = Set.of("NFC", "NFD", "NFKC", "NFKD");

  private NormalForms() {}

  static String of(String text, String form, Environment environment) {
    if (!FORMS.contains(form)) {
      throw Errors.argument("The normal form must be NFC, NFD, NFKC or NFKD");
    }
    StringBuilder all = new StringBuilder();
    try (Growth growth = new Growth(environment)) {
      for (int from = 0, to; from < text.length(); from = to) {
        to = endOfPiece(text, from);
        String piece =
            Normalizer.normalize(text.substring(from, to), Normalizer.Form.valueOf(form));
        growth.add(4L * piece.length());
        ValueLimits.checkString((long) all.length() + piece.length());
        all.append(piece);
      }
      return all.toString();
    }
  }

  /** A piece ends before a character that never joins the one before it. */
  private static int endOfPiece(String text, int from) {
    int joining = 0;
    for (int at = from; at < text.length(); at += Character.charCount(text.codePointAt(at))) {
      joining = mayJoin(text.codePointAt(at)) ? joining + 1 : 0;
      if (joining > MAX_MARKS) {
        throw new ValueTooLarge(
            "A text to normalize may have at most " + MAX_MARKS + " combining characters in a row");
      }
      if (joining == 0 && at - from >= PIECE_CHARS) {
        return at;
      }
    }
    return text.length();
  }

  private static boolean mayJoin(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.NON_SPACING_MARK,
          Character.COMBINING_SPACING_MARK,
          Character.MODIFIER_LETTER ->
          true;
      case Character.OTHER_LETTER ->
          Character.UnicodeScript.of(codePoint) == Character.UnicodeScript.KIRAT_RAI
              || (Character.UnicodeScript.of(codePoint) == Character.UnicodeScript.HANGUL
                  && !Character.UnicodeBlock.HANGUL_SYLLABLES.equals(
                      Character.UnicodeBlock.of(codePoint)));
      default -> false;
    };
  }
}
