package keystone.proxy.management;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.Strings;
import keystone.proxy.packstream.PackStreamReader;
import org.jspecify.annotations.Nullable;

/**
 * A statement's parameters as SHOW TRANSACTIONS has them. The work does not grow with their size.
 */
public final class ShownParameters {
  private static final int MAX_SIZE = 1_000;
  private static final int PART_SIZE = 8;
  private static final int MOST_NAMES = 50;

  /**
   * A row is nested further on its way, and must stay within what any reader of PackStream takes.
   */
  private static final int MOST_LEVELS = PackStreamReader.MAX_DEPTH / 2;

  private long size;

  private ShownParameters() {}

  /**
   * The first few that the statement uses. Any other may be an earlier statement's password. Those
   * for which no room is left are replaced by a note.
   */
  public static Map<String, @Nullable Object> of(
      Map<String, @Nullable Object> parameters, Set<String> used) {
    ShownParameters room = new ShownParameters();
    Map<String, @Nullable Object> shown = new LinkedHashMap<>();
    used.stream()
        .filter(parameters::containsKey)
        .sorted()
        .limit(MOST_NAMES)
        .forEach(name -> {
          Object value = parameters.get(name);
          long before = room.size;
          boolean fits = room.takes(value, MOST_LEVELS);
          room.size = fits ? room.size : before;
          shown.put(Strings.cut(name, MOST_NAMES), fits ? value : "(too large to show)");
        });
    return shown;
  }

  private boolean takes(@Nullable Object value, int levels) {
    size +=
        PART_SIZE
            + (value instanceof String text
                ? text.length()
                : value instanceof byte[] bytes ? bytes.length : 0);
    return size <= MAX_SIZE
        && levels > 0
        && switch (value) {
          case List<?> list -> list.stream().allMatch(item -> takes(item, levels - 1));
          case Map<?, ?> map ->
              map.entrySet().stream()
                  .allMatch(entry ->
                      takes(entry.getKey(), levels - 1) && takes(entry.getValue(), levels - 1));
          case null, default -> true;
        };
  }
}
