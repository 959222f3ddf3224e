package keystone.model.read;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.value.ByteLists;
import org.jspecify.annotations.Nullable;

/** What equalities and lists leave of a property's values. */
public final class EqualValues {
  private EqualValues() {}

  /** The only values that can pass these filters of one property, or null if they list none. */
  public static @Nullable List<?> of(List<Filter> filters) {
    for (Filter filter : filters) {
      if (filter.comparison() == Comparison.EQUAL) {
        return inBothForms(Collections.singletonList(filter.operand()));
      }
      if (filter.comparison() == Comparison.IN) {
        return filter.operand() instanceof List<?> list ? inBothForms(list) : List.of();
      }
    }
    return null;
  }

  private static List<?> inBothForms(List<?> values) {
    if (values.stream().noneMatch(ByteLists::isListOrBytes)) {
      return values;
    }
    List<@Nullable Object> both = new ArrayList<>(values);
    values.stream()
        .flatMap(value -> Stream.ofNullable(ByteLists.otherForm(value)))
        .forEach(both::add);
    return both;
  }
}
