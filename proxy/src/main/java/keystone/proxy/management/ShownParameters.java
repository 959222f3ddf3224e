package keystone.proxy.management;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.Strings;
import org.jspecify.annotations.Nullable;

/**
 * A statement's parameters as SHOW TRANSACTIONS has them. The work does not grow with their size.
 */
public final class ShownParameters {
  private static final int MAX_SIZE = 1_000;
  private static final int PART_SIZE = 8;
  private static final int MOST_NAMES = 50;

  private long size;

  private ShownParameters() {}

  /** The first few. Those for which no room is left are replaced by a note. */
  public static Map<String, @Nullable Object> of(Map<String, @Nullable Object> parameters) {
    ShownParameters room = new ShownParameters();
    Map<String, @Nullable Object> shown = new LinkedHashMap<>();
    parameters.entrySet().stream()
        .limit(MOST_NAMES)
        .forEach(each -> {
          long before = room.size;
          boolean fits = room.takes(each.getValue());
          room.size = fits ? room.size : before;
          shown.put(
              Strings.cut(each.getKey(), MOST_NAMES),
              fits ? each.getValue() : "(too large to show)");
        });
    return shown;
  }

  private boolean takes(@Nullable Object value) {
    size +=
        PART_SIZE
            + (value instanceof String text
                ? text.length()
                : value instanceof byte[] bytes ? bytes.length : 0);
    return size <= MAX_SIZE
        && switch (value) {
          case List<?> list -> list.stream().allMatch(this::takes);
          case Map<?, ?> map ->
              map.entrySet().stream()
                  .allMatch(entry -> takes(entry.getKey()) && takes(entry.getValue()));
          case null, default -> true;
        };
  }
}
