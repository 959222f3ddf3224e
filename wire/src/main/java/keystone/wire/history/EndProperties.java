package keystone.wire.history;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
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
    return new EndProperties(tokens.stream().mapToInt(token -> token).toArray(), labels)
        .with(CommitSchema.of(catalog));
  }

  /** These, and those of a commit's keys, which may have been dropped since. */
  public EndProperties with(CommitSchema schema) {
    EndProperties all = this;
    for (CommitSchema.Key key : schema.keys()) {
      all = key.onEdges() || all.has(key) ? all : all.with(key);
    }
    return all;
  }

  private boolean has(CommitSchema.Key key) {
    return labels.contains(key.labelOrType())
        && key.properties().stream().allMatch(token -> Arrays.binarySearch(tokens, token) >= 0);
  }

  private EndProperties with(CommitSchema.Key key) {
    Set<Integer> more = new TreeSet<>(labels);
    more.add(key.labelOrType());
    return new EndProperties(tokens, more)
        .withTokens(key.properties().stream().mapToInt(token -> token));
  }

  public EndProperties withTokens(IntStream more) {
    return new EndProperties(
        IntStream.concat(Arrays.stream(tokens), more).distinct().sorted().toArray(), labels);
  }

  /** Takes a vertex's rows on each side of a transaction, or null where it does not exist. */
  public FeedRecord.End across(@Nullable PropertyMap before, @Nullable PropertyMap after) {
    return new FeedRecord.End(
        in(before == null ? after : before), in(after == null ? before : after));
  }

  /** The read whose columns {@link #among} takes. */
  public ReadSpec fetch() {
    return new ReadSpec.Fetch(List.of(), new Projection(false, false, tokens, false, false));
  }

  /** Those that are set, given the value for each position of {@link #tokens}. */
  public PropertyMap among(IntFunction<@Nullable Object> values) {
    @Nullable Object[] found = new Object[tokens.length];
    for (int at = 0; at < found.length; at++) {
      found[at] = values.apply(at);
    }
    return PropertyMap.EMPTY.patched(new PropertyMap(tokens, found));
  }

  /** Those that a row has, if there is one. */
  private PropertyMap in(@Nullable PropertyMap row) {
    return row == null ? PropertyMap.EMPTY : among(at -> row.get(tokens[at]));
  }

  static EndProperties read(ByteReader in) {
    return new EndProperties(in.readIntArray(), new TreeSet<>(in.readList(ByteReader::readVarInt)));
  }

  void write(ByteWriter out) {
    out.writeIntArray(tokens);
    out.writeList(labels, (label, to) -> to.writeVarInt(label));
  }
}
