package keystone.query.gds;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/** A map of settings, whose names are in any letter case. One that nobody asks for is refused. */
public final class Settings {
  /** They change only how Neo4j's library runs. */
  private static final List<String> WITHOUT_EFFECT =
      List.of("concurrency", "readConcurrency", "writeConcurrency", "jobId", "logProgress", "sudo");

  /** Of settings, and of the labels, types or properties that a projection names. */
  private static final int MAX_NAMES = 1024;

  private final Map<String, @Nullable Object> unread = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, Object> used = new TreeMap<>();

  public Settings(Map<?, ?> given) {
    requireFew(given.size());
    given.forEach((name, value) -> unread.put((String) name, value));
    WITHOUT_EFFECT.forEach(unread::remove);
  }

  public Object value(String name, Object ifLeftOut) {
    Object value = Objects.requireNonNullElse(unread.remove(name), ifLeftOut);
    used.put(name, value);
    return value;
  }

  public String text(String name, String ifLeftOut) {
    return as(String.class, name, value(name, ifLeftOut));
  }

  public String required(String name) {
    String text = text(name, "");
    if (text.isEmpty()) {
      throw failure("The setting `" + name + "` is required");
    }
    return text;
  }

  boolean flag(String name) {
    return as(Boolean.class, name, value(name, false));
  }

  double number(String name, Number ifLeftOut, double least, double most) {
    double value = as(Number.class, name, value(name, ifLeftOut)).doubleValue();
    if (!(value >= least && value <= most)) {
      throw failure("The setting `%s` must be from %s to %s".formatted(name, least, most));
    }
    return value;
  }

  int count(String name, long ifLeftOut, int least) {
    return (int) number(name, ifLeftOut, least, Double.POSITIVE_INFINITY);
  }

  <E extends Enum<E>> E choice(String name, E ifLeftOut) {
    String text = text(name, ifLeftOut.name());
    List<E> all = List.of(ifLeftOut.getDeclaringClass().getEnumConstants());
    return all.stream()
        .filter(each -> each.name().equalsIgnoreCase(text))
        .findAny()
        .orElseThrow(() -> failure("The setting `%s` must be one of %s".formatted(name, all)));
  }

  /** Refuses what has not been asked for, and gives what has, with the defaults. */
  public Map<String, Object> complete() {
    if (!unread.isEmpty()) {
      throw failure("These settings are unknown, or not supported: " + unread.keySet());
    }
    return used;
  }

  /** A name, a list of names or a map from names to their settings, as such a map. */
  static Map<String, Settings> byName(@Nullable Object given, String shorthand) {
    Map<String, Settings> all = new TreeMap<>();
    List<@Nullable Object> items = new ArrayList<>();
    items.add(given);
    for (int at = 0, names = 0; at < items.size(); at++) {
      switch (items.get(at)) {
        case String name -> all.put(name, new Settings(Map.of()));
        case List<?> more -> {
          requireFew(items.size() - 1 + more.size());
          items.addAll(at + 1, more);
        }
        case Map<?, ?> map -> {
          names += map.size();
          requireFew(names);
          map.forEach((name, own) ->
              all.put(
                  (String) name,
                  new Settings(
                      own instanceof Map<?, ?> full
                          ? full
                          : Collections.singletonMap(shorthand, own))));
        }
        case null, default -> throw failure("A projection takes a name, a list or a map");
      }
    }
    return all;
  }

  private static void requireFew(int names) {
    if (names > MAX_NAMES) {
      throw failure("A projection or a map of settings may have at most " + MAX_NAMES + " names");
    }
  }

  public static KeystoneException failure(String message) {
    return new KeystoneException(ErrorCode.PROCEDURE_CALL_FAILED, message);
  }

  private static <T> T as(Class<T> type, String name, Object value) {
    if (!type.isInstance(value)) {
      throw failure(
          "The setting `%s` must be a %s"
              .formatted(name, type.getSimpleName().toLowerCase(Locale.ROOT)));
    }
    return type.cast(value);
  }
}
