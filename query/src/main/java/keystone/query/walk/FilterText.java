package keystone.query.walk;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the filters of {@code apoc.path} as APOC does. Commas part a filter's steps, and bars the
 * items of a step. An item that could only be a mistake is refused.
 */
public final class FilterText {
  private static final String COLON = "(?<!\\\\):";
  private static final Pattern QUOTED =
      Pattern.compile("[<>:\\s]*+`(.*)`[<>:\\s]*+", Pattern.DOTALL);

  /**
   * An item such as {@code -Bank:Foreign}, in which a backslash makes a colon part of a name.
   *
   * @param sign one of {@code +-/>}
   * @param labels all that a vertex must have. None for a star, which names no vertex
   */
  record LabelItem(char sign, List<String> labels) {}

  /**
   * An item such as {@code <PAID}, in which backticks make colons part of the name.
   *
   * @param type null for all
   */
  record TypeItem(@Nullable String type, boolean outgoing, boolean incoming) {}

  private FilterText() {}

  /** None if the filter is blank. */
  public static List<String> steps(String filter) {
    List<String> steps = split(filter, ",");
    if (steps.isEmpty() && !filter.isBlank()) {
      throw mistake("A filter has no step");
    }
    return steps;
  }

  static List<LabelItem> labels(String step) {
    return split(step, "\\|").stream()
        .filter(item -> !item.isEmpty())
        .map(FilterText::label)
        .toList();
  }

  /** A blank step allows every edge. */
  static List<TypeItem> types(String step) {
    return step.isBlank()
        ? List.of(new TypeItem(null, true, true))
        : split(step, "\\|").stream().map(FilterText::type).toList();
  }

  private static LabelItem label(String item) {
    boolean signed = "+-/>".indexOf(item.charAt(0)) >= 0;
    char sign = signed ? item.charAt(0) : '+';
    String text = item.substring(signed ? 1 : 0).strip();
    if (text.equals("*")) {
      return new LabelItem(sign, List.of());
    }

    List<String> labels =
        Stream.of(text.substring(text.startsWith(":") ? 1 : 0).split(COLON, -1))
            .map(String::strip)
            .toList();
    if (labels.contains("")) {
      throw mistake("A label filter has an item without a label");
    }
    return new LabelItem(sign, labels.stream().map(name -> name.replace("\\:", ":")).toList());
  }

  /** An item with both arrows points inwards. */
  private static TypeItem type(String item) {
    Matcher quoted = QUOTED.matcher(item);
    if (item.isEmpty() || (item.contains("`") && !quoted.matches())) {
      throw mistake("A relationship filter has an item that is empty, or only partly in backticks");
    }
    String name = (quoted.matches() ? quoted.group(1) : item.replaceAll("[<>:]", "")).strip();
    return new TypeItem(
        name.isEmpty() ? null : name,
        !item.contains("<"),
        item.contains("<") || !item.contains(">"));
  }

  /** Separators at the end add no part. */
  private static List<String> split(String text, String separator) {
    List<String> parts = Stream.of(text.strip().split(separator, -1)).toList();
    int count = parts.size();
    while (count > 0 && parts.get(count - 1).isEmpty()) {
      count--;
    }
    return parts.stream().limit(count).map(String::strip).toList();
  }

  private static KeystoneException mistake(String message) {
    return new KeystoneException(ErrorCode.PROCEDURE_CALL_FAILED, message);
  }
}
