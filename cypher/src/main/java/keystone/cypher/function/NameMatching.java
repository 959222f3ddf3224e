package keystone.cypher.function;

import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.model.Strings;
import keystone.model.value.ValueTooLarge;
import org.apache.commons.codec.language.DoubleMetaphone;
import org.apache.commons.codec.language.Soundex;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.text.similarity.HammingDistance;
import org.apache.commons.text.similarity.JaroWinklerDistance;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** The functions of {@code apoc.text} that tell how alike two names are, or how one sounds. */
final class NameMatching {
  /** Most of the libraries cannot pause, so this keeps a call to some tens of milliseconds. */
  private static final int MAX_CHARS = 1 << 20;

  /** Only the start of a language tag decides about letter case. */
  private static final int LANGUAGE_CHARS = 16;

  private static final long MAX_PAIRS_OF_CHARS = 1L << 24;

  private static final Pattern NOT_ALPHANUMERIC = Pattern.compile("[^\\p{L}\\p{N}]+");
  private static final Pattern NOT_WORD = Pattern.compile("\\W+");
  private static final Pattern SPACE = Pattern.compile("\\s+");
  private static final String[] GERMAN = {"Ä", "Ö", "Ü", "ä", "ö", "ü", "ß"};
  private static final String[] SPELLED_OUT = {"Ae", "Oe", "Ue", "ae", "oe", "ue", "ss"};

  private NameMatching() {}

  static @Nullable Object apply(Apoc call) {
    String one = name(call, 0);
    return switch (call.function) {
      case TEXT_CLEAN -> cleaned(one, call);
      case TEXT_COMPARE_CLEANED -> cleaned(one, call).equals(cleaned(name(call, 1), call));
      case TEXT_PHONETIC -> encoded(one, Soundex.US_ENGLISH::soundex);
      case TEXT_DOUBLE_METAPHONE -> encoded(one, new DoubleMetaphone()::doubleMetaphone);
      case TEXT_SORENSEN_DICE_SIMILARITY ->
          sorensenDice(upperWords(one, call), upperWords(name(call, 1), call));
      case TEXT_HAMMING_DISTANCE -> {
        if (one.length() != name(call, 1).length()) {
          throw call.failure("the texts must have the same length");
        }
        yield (long) new HammingDistance().apply(one, name(call, 1));
      }
      default -> byEdits(call, one, name(call, 1));
    };
  }

  private static String name(Apoc call, int index) {
    if (call.text(index).length() > MAX_CHARS) {
      throw new ValueTooLarge(
          call.function.signature().name() + "() takes at most " + MAX_CHARS + " characters");
    }
    return call.text(index);
  }

  private static Object byEdits(Apoc call, String one, String other) {
    if ((long) one.length() * other.length() > MAX_PAIRS_OF_CHARS) {
      throw new ValueTooLarge(
          "The lengths of two texts that are compared may multiply to at most "
              + MAX_PAIRS_OF_CHARS);
    }
    Pace pace = new Pace(call.environment);
    if (call.function == ScalarFunction.TEXT_JARO_WINKLER_DISTANCE) {
      // The library knows equal texts, empty ones among them, only as plain strings.
      return one.equals(other)
          ? 0.0
          : new JaroWinklerDistance().apply(pace.of(one), pace.of(other));
    }
    long edits = LevenshteinDistance.getDefaultInstance().apply(pace.of(one), pace.of(other));
    int longest = Math.max(one.length(), other.length());
    return switch (call.function) {
      case TEXT_LEVENSHTEIN_SIMILARITY ->
          (Object) (longest == 0 ? 1.0 : (double) (longest - edits) / longest);
      case TEXT_FUZZY_MATCH -> edits <= (one.length() < 3 ? 0 : one.length() < 5 ? 1 : 2);
      default -> edits;
    };
  }

  private static String cleaned(String text, Apoc call) {
    String apart =
        NormalForms.of(StringUtils.replaceEach(text, GERMAN, SPELLED_OUT), "NFD", call.environment);
    String kept = NOT_ALPHANUMERIC.matcher(apart).replaceAll("");
    try (Texts texts = new Texts(call.environment)) {
      return texts.changeCase(kept, part -> part.toLowerCase(Locale.ROOT));
    }
  }

  private static String encoded(String text, UnaryOperator<String> code) {
    return NOT_WORD
        .splitAsStream(text)
        .filter(word -> !word.isEmpty())
        .map(code)
        .collect(Collectors.joining());
  }

  private static List<String> upperWords(String text, Apoc call) {
    Locale language =
        Locale.forLanguageTag(Strings.cut(call.optional(2, String.class, "en"), LANGUAGE_CHARS));
    try (Texts texts = new Texts(call.environment)) {
      return SPACE
          .splitAsStream(texts.changeCase(text, part -> part.toUpperCase(language)))
          .toList();
    }
  }

  /** The share of their words' pairs of letters that both have. */
  private static double sorensenDice(List<String> words, List<String> otherWords) {
    if (words.equals(otherWords)) {
      return 1;
    }
    int[] pairs = sortedPairs(words);
    int[] otherPairs = sortedPairs(otherWords);
    int shared = 0;
    for (int i = 0, j = 0; i < pairs.length && j < otherPairs.length; ) {
      int order = Integer.compare(pairs[i], otherPairs[j]);
      shared += order == 0 ? 1 : 0;
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
    return 2.0 * shared / (pairs.length + otherPairs.length);
  }

  private static int[] sortedPairs(List<String> words) {
    return words.stream()
        .flatMapToInt(word ->
            IntStream.range(1, word.length())
                .map(at -> word.charAt(at - 1) << Character.SIZE | word.charAt(at)))
        .sorted()
        .toArray();
  }
}
