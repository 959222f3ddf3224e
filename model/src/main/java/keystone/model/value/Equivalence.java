package keystone.model.value;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A list or a map as the key of a hash table. Java's own hashes of these collide for ordinary data,
 * such as pairs of small numbers, and keys that collide and have no order are searched one by one.
 */
record Equivalence(Object value, int hash) implements Comparable<Equivalence> {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  static Equivalence of(Object value) {
    return new Equivalence(value, hash(value));
  }

  /** Equivalent values have equal hashes, with all bits mixed. */
  static int hash(@Nullable Object value) {
    return (int) mix(0, wideHash(value));
  }

  private static long wideHash(@Nullable Object value) {
    long hash = 1;
    switch (value) {
      case null -> {}
      case Long whole -> hash = whole;
      case Double real ->
          hash =
              Ordering.numbers(real, real.longValue()) == 0
                  ? real.longValue()
                  : Double.doubleToLongBits(real);
      case String text -> {
        for (int i = 0; i < text.length(); i++) {
          hash = mix(hash, text.charAt(i));
        }
      }
      case byte[] bytes -> {
        for (byte each : bytes) {
          hash = mix(hash, each);
        }
      }
      case List<?> list -> {
        for (Object element : list) {
          hash = mix(hash, wideHash(element));
        }
      }
      case Map<?, ?> map -> {
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          hash += mix(wideHash(entry.getKey()), wideHash(entry.getValue()));
        }
      }
      default -> hash = value.hashCode();
    }
    return hash;
  }

  private static long mix(long hash, long more) {
    long mixed = (hash * GOLDEN_RATIO + more) * GOLDEN_RATIO;
    return mixed ^ (mixed >>> 32);
  }

  @Override
  public int compareTo(Equivalence other) {
    return Ordering.compare(value, other.value);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Equivalence key && hash == key.hash && compareTo(key) == 0;
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
