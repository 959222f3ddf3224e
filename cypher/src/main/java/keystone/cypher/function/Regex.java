package keystone.cypher.function;

import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.value.ValueTooLarge;

/** Regular expressions. Every step of a match is counted, so no pattern can hold a thread. */
final class Regex {
  private static final long FREE_STEPS = 2_000_000;
  private static final long STEPS_PER_CHAR = 100;
  private static final int MAX_PATTERN_CHARS = 1 << 16;

  /** One step can cost as much as the pattern is long, so this is divided by that length. */
  private static final int WORK_PER_CHECKPOINT = 1 << 18;

  /** A query tests row after row against one pattern, so the last one is worth keeping. */
  private static final ThreadLocal<Regex> LAST = ThreadLocal.withInitial(() -> new Regex(""));

  private final String source;
  private final Pattern pattern;
  private final long stepsPerProbe;

  private Regex(String source) {
    this.source = source;
    // As it was written, for its errors. The empty alternative keeps Java from preparing to search
    // for a literal, which takes quadratic time.
    Pattern _ = Pattern.compile("|" + source);
    RegexProbes probes = new RegexProbes(source);
    pattern = Pattern.compile("(?=)" + probes.rewritten());
    stepsPerProbe = 1 + probes.mostBlindRepeats();
    if (stepsPerProbe > FREE_STEPS) {
      throw tooComplex();
    }
  }

  static boolean matches(String text, String regex, Environment environment) {
    return search(text, regex, environment, Matcher::matches);
  }

  /** Gives some work a matcher, whose steps all count against one limit. */
  static <T> T search(
      String text, String regex, Environment environment, Function<Matcher, T> work) {
    if (regex.length() > MAX_PATTERN_CHARS) {
      throw tooComplex();
    }
    try {
      Regex compiled = LAST.get();
      if (!compiled.source.equals(regex)) {
        compiled = new Regex(regex);
        LAST.set(compiled);
      }
      return work.apply(
          compiled
              .pattern
              .matcher(compiled.new Metered(text, environment))
              .useTransparentBounds(true));
    } catch (PatternSyntaxException e) {
      throw new KeystoneException(
          ErrorCode.SEMANTIC, GqlStatus.INVALID_DATA, "Invalid Regex: " + e.getDescription());
    } catch (StackOverflowError _) {
      throw tooComplex();
    }
  }

  private static KeystoneException tooComplex() {
    return new ValueTooLarge("The regular expression takes too many steps on this text");
  }

  /**
   * Counts the characters that are read, and separately the {@link RegexProbes} that are passed.
   */
  private final class Metered implements CharSequence {
    private final String text;
    private final Environment environment;
    private long readsLeft;
    private long probesLeft;
    private long work;

    Metered(String text, Environment environment) {
      this.text = text;
      this.environment = environment;
      readsLeft = FREE_STEPS + STEPS_PER_CHAR * text.length();
      probesLeft = 2 * readsLeft;
    }

    @Override
    public char charAt(int index) {
      readsLeft--;
      spend(source.length());
      return text.charAt(index);
    }

    @Override
    public int length() {
      probesLeft -= stepsPerProbe;
      spend(source.length() + stepsPerProbe);
      return text.length();
    }

    private void spend(long most) {
      work += most;
      if (work > WORK_PER_CHECKPOINT) {
        work = 0;
        if (readsLeft < 0 || probesLeft < 0) {
          throw tooComplex();
        }
        environment.checkpoint();
      }
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
