package keystone.cypher.function;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import keystone.model.Strings;
import keystone.model.value.ValueLimits;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.text.WordUtils;
import org.jspecify.annotations.Nullable;

/** {@code apoc.text}, and the digests of {@code apoc.util}. */
final class ApocText {
  private ApocText() {}

  static @Nullable Object apply(Apoc call) {
    if (call.hasNull()) {
      return switch (call.function) {
        case TEXT_COMPARE_CLEANED -> false;
        case TEXT_REGEX_GROUPS -> List.of();
        default -> null;
      };
    }
    return switch (call.function) {
      case TEXT_JOIN ->
          joined(call, call.text(1), item -> item == null ? "null" : call.as(String.class, item));
      case TEXT_REPLACE, TEXT_REGREPLACE -> search(call, matcher -> replaced(call, matcher));
      case TEXT_SPLIT -> search(call, matcher -> split(call, matcher));
      case TEXT_REGEX_GROUPS -> search(call, matcher -> groups(call, matcher));
      case TEXT_CAPITALIZE ->
          StringUtils.left(copied(call), 1).toUpperCase(Locale.ROOT)
              + StringUtils.substring(call.text(0), 1);
      case TEXT_CAPITALIZE_ALL -> WordUtils.capitalize(copied(call).trim(), ' ');
      case TEXT_DECAPITALIZE -> StringUtils.uncapitalize(copied(call));
      case TEXT_LPAD -> padding(call) + call.text(0);
      case TEXT_RPAD -> call.text(0) + padding(call);
      default -> NameMatching.apply(call);
    };
  }

  static String digest(Apoc call) {
    call.as(List.class, call.value(0));
    String text =
        joined(
            call,
            "",
            item -> {
              if (item != null && Conversions.toText(item) == null) {
                throw call.failure("it takes only strings, numbers, booleans and temporal values");
              }
              return Objects.toString(item, "");
            });
    return switch (call.function) {
      case UTIL_MD5 -> DigestUtils.md5Hex(text);
      case UTIL_SHA1 -> DigestUtils.sha1Hex(text);
      case UTIL_SHA256 -> DigestUtils.sha256Hex(text);
      default -> DigestUtils.sha512Hex(text);
    };
  }

  private static String joined(
      Apoc call, String delimiter, Function<@Nullable Object, String> asText) {
    StringJoiner all = new StringJoiner(delimiter);
    for (Object item : call.list(0)) {
      String text = asText.apply(item);
      grow(call, all.length(), (long) text.length() + delimiter.length());
      all.add(text);
    }
    return all.toString();
  }

  private static String copied(Apoc call) {
    grow(call, 0, call.text(0).length());
    return call.text(0);
  }

  private static String padding(Apoc call) {
    String filler = call.optional(2, String.class, " ");
    long count =
        Math.max(call.text(0).length(), call.as(Long.class, call.value(1))) - call.text(0).length();
    if (count == 0) {
      return "";
    }

    if (filler.isEmpty()) {
      throw call.failure("it cannot pad with an empty string");
    }
    grow(call, call.text(0).length(), count);
    return Character.toString(filler.codePointAt(0)).repeat((int) count);
  }

  private static Object search(Apoc call, Function<Matcher, Object> work) {
    return Regex.search(call.text(0), call.text(1), call.environment, work);
  }

  private static String replaced(Apoc call, Matcher matcher) {
    String replacement = call.text(2);
    long references = StringUtils.countMatches(replacement, '$');
    StringBuilder all = new StringBuilder(copied(call).length());
    try {
      while (findWhole(call, matcher)) {
        grow(
            call,
            all.length(),
            replacement.length() + (references == 0 ? 0 : references * longestGroup(matcher)));
        matcher.appendReplacement(all, replacement);
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw call.failure(e.getMessage());
    }
    return whole(call, matcher.appendTail(all).toString());
  }

  /** Java looks behind by UTF-16 units, so a group there can hold half of a character. */
  private static String whole(Apoc call, String text) {
    if (!Strings.isWellFormed(text)) {
      throw call.failure("a group of its pattern holds half of a surrogate pair");
    }
    return text;
  }

  /** After an empty match, Java tries again one unit on, which may be inside a character. */
  private static boolean findWhole(Apoc call, Matcher matcher) {
    while (matcher.find()) {
      if (Strings.boundaryAt(call.text(0), matcher.start()) == matcher.start()) {
        return true;
      }
    }
    return false;
  }

  private static int longestGroup(Matcher matcher) {
    return IntStream.rangeClosed(0, matcher.groupCount())
        .map(group -> matcher.end(group) - matcher.start(group))
        .max()
        .orElseThrow();
  }

  /** With the rules of {@link String#split(String, int)}, which cannot be given a matcher. */
  private static List<String> split(Apoc call, Matcher matcher) {
    String text = copied(call);
    long limit = call.optional(2, Long.class, 0L);
    List<String> parts = new ArrayList<>();
    int from = 0;
    while ((limit <= 0 || parts.size() < limit - 1) && findWhole(call, matcher)) {
      if (matcher.end() > 0) {
        call.growth.add(Growth.ENTRY_BYTES);
        ValueLimits.listSize(parts.size() + 2L);
        parts.add(text.substring(from, matcher.start()));
        from = matcher.end();
      }
    }
    parts.add(text.substring(from));
    while (limit == 0 && from > 0 && !parts.isEmpty() && parts.getLast().isEmpty()) {
      parts.removeLast();
    }
    return parts;
  }

  private static List<List<String>> groups(Apoc call, Matcher matcher) {
    List<List<String>> all = new ArrayList<>();
    while (findWhole(call, matcher)) {
      List<String> groups = new ArrayList<>();
      for (int group = 0; group <= matcher.groupCount(); group++) {
        call.growth.add(Growth.ENTRY_BYTES + 2L * (matcher.end(group) - matcher.start(group)));
        String found = matcher.group(group);
        groups.add(found == null ? found : whole(call, found));
      }
      ValueLimits.listSize(all.size() + 1L);
      all.add(groups);
    }
    return all;
  }

  /** Counts more characters of a text that is being built. */
  static void grow(Apoc call, long length, long more) {
    ValueLimits.checkString(Math.max(more, length + more));
    call.growth.add(4 * more);
  }
}
