package keystone.model.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.change.Change;
import keystone.model.read.EqualValues;
import keystone.model.read.Filter;
import keystone.model.value.ValueHash;
import org.jspecify.annotations.Nullable;

/**
 * The short hashes by which an index's values are located (N1). A row has one for its first value
 * and, in a composite index, one for all of them together. A patch that sets only some of the
 * properties cannot know the latter, so it has a <em>partial</em> one, for the first value that it
 * sets.
 */
public final class Fingerprints {
  /** Among 40 billion values, one in 27 shares its fingerprint with another. */
  public static final int BITS = 40;

  public static final long MAX = (1L << BITS) - 1;

  /** Partial ones are above {@link #MAX}, and up to this. */
  public static final long MAX_PARTIAL = 2 * MAX + 1;

  /** So many values are spread over nearly all nodes of any cluster. */
  private static final int MOST_SOUGHT = 1024;

  private Fingerprints() {}

  /** That of a {@link ValueHash}. It is part of the stored format. */
  public static long ofHash(long hash) {
    return hash >>> (Long.SIZE - BITS);
  }

  public static boolean isPartial(long fingerprint) {
    return fingerprint > MAX;
  }

  /** Gives those of the values that a change writes. */
  public static void ofChange(Index index, Change change, LongConsumer out) {
    if (index.onEdges()) {
      if (change instanceof Change.EdgeChange half
          && half.type() == index.labelOrType()
          && half.direction() == Direction.OUT) {
        switch (half) {
          case Change.AddEdge added -> ofRow(index, added.properties(), false, out);
          case Change.ReplaceEdge replaced -> ofRow(index, replaced.properties(), false, out);
          case Change.DeleteEdge _ -> {}
        }
      }
    } else if (change.vertex().label() == index.labelOrType()) {
      if (change instanceof Change.PutVertex put) {
        ofRow(index, put.properties(), false, out);
      } else if (change instanceof Change.PatchVertex patched) {
        ofRow(index, patched.patch(), true, out);
      }
    }
  }

  /** Gives those of a whole row, or of a patch. */
  public static void ofRow(Index index, PropertyMap row, boolean isPatch, LongConsumer out) {
    List<Integer> properties = index.properties();
    Object first = row.get(properties.getFirst());
    if (first != null) {
      out.accept(ofHash(ValueHash.of(first)));
    }
    if (properties.size() == 1) {
      return;
    }

    List<Integer> set =
        properties.stream().filter(token -> !isPatch || row.indexOf(token) >= 0).toList();
    if (set.size() == properties.size()) {
      if (first != null) {
        out.accept(
            ofHash(ValueHash.ofAll(properties.stream().<@Nullable Object>map(row::get).toList())));
      }
    } else if (!set.isEmpty() && row.get(set.getFirst()) != null) {
      out.accept(ofPatched(properties.indexOf(set.getFirst()), row.get(set.getFirst())));
    }
  }

  /**
   * Each row that passes the filters has one of these, and so has the last change of its indexed
   * properties. Null if the filters do not list the index's first value, or list too many.
   */
  public static long @Nullable [] sought(Index index, List<Filter> filters) {
    List<List<?>> columns = new ArrayList<>();
    long combinations = 1;
    for (int property : index.properties()) {
      List<?> values =
          EqualValues.of(filters.stream().filter(filter -> filter.property() == property).toList());
      if (values == null || combinations * values.size() > MOST_SOUGHT) {
        break;
      }
      combinations *= Math.max(1, values.size());
      columns.add(
          values.stream().filter(value -> value != null && ValueHash.canHash(value)).toList());
    }
    if (columns.isEmpty()) {
      return null;
    }
    return columns.size() > 1 && columns.size() == index.properties().size()
        ? ofCombinations(columns)
        : columns.getFirst().stream().mapToLong(value -> ofHash(ValueHash.of(value))).toArray();
  }

  private static long[] ofCombinations(List<List<?>> columns) {
    LongStream.Builder sought = LongStream.builder();
    List<List<Object>> rows = List.of(List.of());
    for (int column = 0; column < columns.size(); column++) {
      List<List<Object>> longer = new ArrayList<>();
      for (Object value : columns.get(column)) {
        sought.add(ofPatched(column, value));
        rows.forEach(row -> longer.add(Stream.concat(row.stream(), Stream.of(value)).toList()));
      }
      rows = longer;
    }
    rows.forEach(row -> sought.add(ofHash(ValueHash.ofAll(row))));
    return sought.build().toArray();
  }

  private static long ofPatched(int column, @Nullable Object value) {
    return MAX + 1 + ofHash(VertexHash.of(column, ValueHash.of(value)));
  }
}
