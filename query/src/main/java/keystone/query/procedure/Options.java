package keystone.query.procedure;

import java.util.List;
import java.util.Map;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** A procedure's map of options. An option that is null counts as left out. */
final class Options {
  private final Call call;
  private final Map<?, ?> given;

  /** Refuses an option that is not among the known ones. */
  Options(Call call, Map<?, ?> given, List<String> known) {
    this.call = call;
    this.given = given;
    for (Object name : given.keySet()) {
      if (!known.contains(name)) {
        throw call.failure("it has no option `" + name + "`, only " + known);
      }
    }
  }

  @Nullable Object value(String name) {
    return given.get(name);
  }

  <T> T get(String name, Class<T> type, T otherwise) {
    Object value = given.get(name);
    if (value != null && !type.isInstance(value)) {
      throw call.failure(
          "the option `" + name + "` cannot be of the type " + ValueType.of(value).displayName());
    }
    return value == null ? otherwise : type.cast(value);
  }

  /** JavaScript sends floats. */
  long integer(String name, long otherwise) {
    return get(name, Number.class, otherwise).longValue();
  }

  <E extends Enum<E>> E choice(String name, E[] choices, E otherwise) {
    return Call.oneOf(choices, get(name, String.class, otherwise.name()));
  }
}
