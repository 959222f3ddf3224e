package keystone.cypher.type;

import java.util.List;
import keystone.model.value.ByteLists;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/**
 * A type as a type predicate writes it. Only {@link #NULL} holds null, so most are unions with it.
 */
public sealed interface DeclaredType {
  DeclaredType NULL = new Simple(StaticType.of(ValueType.NULL));

  boolean includes(@Nullable Object value);

  /** Any value of these kinds. */
  record Simple(StaticType kinds) implements DeclaredType {
    @Override
    public boolean includes(@Nullable Object value) {
      return kinds.includes(ValueType.of(value));
    }
  }

  /** {@code LIST<element>}. */
  record ListOf(DeclaredType element) implements DeclaredType {
    @Override
    public boolean includes(@Nullable Object value) {
      return ByteLists.listed(value) instanceof List<?> list
          && list.stream().allMatch(element::includes);
    }
  }

  /** {@code A | B}. */
  record Union(List<DeclaredType> parts) implements DeclaredType {
    @Override
    public boolean includes(@Nullable Object value) {
      return parts.stream().anyMatch(part -> part.includes(value));
    }
  }

  /** {@code type NOT NULL}. */
  record NotNull(DeclaredType type) implements DeclaredType {
    @Override
    public boolean includes(@Nullable Object value) {
      return value != null && type.includes(value);
    }
  }

  /** {@code PROPERTY VALUE}: what can be stored. */
  record Storable() implements DeclaredType {
    private static final StaticType SCALAR =
        StaticType.parse("BOOLEAN|NUMBER|STRING|INSTANT|DURATION|POINT");

    @Override
    public boolean includes(@Nullable Object value) {
      if (!(value instanceof List<?> list)) {
        return value instanceof byte[] || SCALAR.includes(ValueType.of(value));
      }
      return list.stream()
          .allMatch(element ->
              SCALAR.includes(ValueType.of(element))
                  && (ValueType.of(element) == ValueType.of(list.getFirst())
                      || (element instanceof Number && list.getFirst() instanceof Number)));
    }
  }
}
