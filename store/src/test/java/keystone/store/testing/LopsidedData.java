package keystone.store.testing;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.value.RowLimit;

/** Seeded rows that are each extreme in one way. Property 0 is a time, and 1 is indexed. */
public final class LopsidedData {
  public static final int TIME = 0;
  public static final int INDEXED = 1;
  public static final int NAMES = 60_000;

  private final Random random;

  /** A way to be extreme, and about how many such rows make a large transaction. */
  public enum Kind {
    /** Thousands of properties, which are the same in each row. */
    WIDE(150),
    /** One property, under any name. */
    SPARSE(40_000),
    /** A hundred properties, under any names. */
    WIDE_AND_SPARSE(4_000),
    /** A text of up to 40,000 characters. */
    LONG(600),
    /** A text of a million characters of three or four bytes. */
    MULTI_BYTE(4),
    /** A list of 100,000 short texts, which take twenty times their bytes once decoded. */
    DEEP(60),
    /** A value that all but fills the row. */
    LARGEST(1);

    public final int rows;

    Kind(int rows) {
      this.rows = rows;
    }
  }

  public LopsidedData(Random random) {
    this.random = random;
  }

  public PropertyMap row(Kind kind) {
    NavigableMap<Integer, Object> row = new TreeMap<>(Map.of(TIME, (long) random.nextInt(1000)));
    switch (kind) {
      case WIDE -> IntStream.range(2, 20_000).forEach(token -> row.put(token, true));
      case SPARSE -> row.put(name(), 1L);
      case WIDE_AND_SPARSE -> IntStream.range(0, 100).forEach(i -> row.put(name(), (long) i));
      case LONG -> row.put(INDEXED, "x".repeat(random.nextInt(40_000)) + random.nextInt(5));
      case MULTI_BYTE -> row.put(INDEXED, "語語\uD83D\uDE00".repeat(250_000) + random.nextInt(5));
      case DEEP ->
          row.put(INDEXED, Collections.nCopies(100_000, Integer.toString(random.nextInt(10))));
      case LARGEST ->
          row.put(
              name(),
              random.nextBoolean()
                  ? new byte[RowLimit.BYTES - 64]
                  : "y".repeat(RowLimit.BYTES - 64));
    }
    return new PropertyMap(
        row.keySet().stream().mapToInt(Integer::intValue).toArray(), row.values().toArray());
  }

  public int name() {
    return 2 + random.nextInt(NAMES);
  }
}
