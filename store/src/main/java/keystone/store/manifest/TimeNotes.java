package keystone.store.manifest;

import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import keystone.model.VertexHash;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What a segment's reference says of its edges' times. None of it depends on what expires, so a
 * type can begin to without any segment being rewritten.
 *
 * @param declarations a digest of each time property that the spreads cover
 * @param expiringSinceMillis when the primary first saw that some of its edges had expired, or
 *     {@link #NOT_EXPIRING}. It decides no answer
 */
public record TimeNotes(IntList declarations, List<TimeSpread> spreads, long expiringSinceMillis) {
  public static final long NOT_EXPIRING = Long.MAX_VALUE;

  /** The notes of a pass that has seen every time that the catalog declares. */
  public static TimeNotes under(Catalog catalog, List<TimeSpread> spreads) {
    int[] digests =
        catalog.timeProperties().stream().mapToInt(time -> digestOf(time, false)).toArray();
    return new TimeNotes(new IntImmutableList(digests), spreads, NOT_EXPIRING);
  }

  /** What an earlier release would have written as {@link SegmentRef#earlierLayout}. */
  public static int earlierLayoutOf(Catalog catalog) {
    return catalog.timeProperties().stream()
        .mapToInt(time -> digestOf(time, time.countsFloats()))
        .sum();
  }

  private static int digestOf(TimeProperty time, boolean inverted) {
    long declaration = VertexHash.of(time.type(), time.property()) + time.recentWindow();
    return (int) VertexHash.mix(inverted ? ~declaration : declaration);
  }

  public boolean cover(TimeProperty time) {
    return declarations.contains(digestOf(time, false));
  }

  public boolean isExpiring() {
    return expiringSinceMillis != NOT_EXPIRING;
  }

  public TimeNotes expiringSince(long epochMillis) {
    return new TimeNotes(declarations, spreads, epochMillis);
  }

  static TimeNotes read(ByteReader in) {
    return new TimeNotes(
        new IntImmutableList(in.readList(ByteReader::readInt)),
        in.readList(TimeSpread::read),
        in.readBoolean() ? in.readLong() : NOT_EXPIRING);
  }

  void write(ByteWriter out) {
    out.writeList(declarations, (digest, to) -> to.writeInt(digest));
    out.writeList(spreads, TimeSpread::write);
    out.writeBoolean(isExpiring());
    if (isExpiring()) {
      out.writeLong(expiringSinceMillis);
    }
  }
}
