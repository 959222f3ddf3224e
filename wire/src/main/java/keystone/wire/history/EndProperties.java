package keystone.wire.history;

import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Feed;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The properties by which the change feed names an edge's end: label marks, and those of key
 * constraints. Most labels have none, and their vertices need not be read for it.
 *
 * @param tokens in ascending order
 * @param labels the identifying labels of the vertices that can have one
 */
public record EndProperties(int[] tokens, Set<Integer> labels) {
  public static EndProperties of(Catalog catalog) {
    SortedSet<Integer> tokens = new TreeSet<>();
    Set<Integer> labels = new TreeSet<>();
    for (LabelMarks.Mark mark : LabelMarks.all(catalog.labels(), catalog.properties())) {
      tokens.add(mark.property());
      labels.add(mark.carrier());
    }
    for (Unique key : Feed.keyConstraints(catalog, false)) {
      tokens.addAll(key.properties());
      labels.add(key.label());
    }
    return new EndProperties(tokens.stream().mapToInt(token -> token).toArray(), labels);
  }

  /** Those that are set, given the value for each position of {@link #tokens}. */
  public PropertyMap among(IntFunction<@Nullable Object> values) {
    @Nullable Object[] found = new Object[tokens.length];
    for (int at = 0; at < found.length; at++) {
      found[at] = values.apply(at);
    }
    return PropertyMap.EMPTY.patched(new PropertyMap(tokens, found));
  }

  static EndProperties read(ByteReader in) {
    return new EndProperties(in.readIntArray(), new TreeSet<>(in.readList(ByteReader::readVarInt)));
  }

  void write(ByteWriter out) {
    out.writeIntArray(tokens);
    out.writeList(labels, (label, to) -> to.writeVarInt(label));
  }
}
