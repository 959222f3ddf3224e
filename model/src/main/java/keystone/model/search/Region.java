package keystone.model.search;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Terms of {@link Places}: those of one system from one corner's place to another's, in both x and
 * y.
 *
 * @param parts if there are any, it is only their union, and the corners bound that
 */
record Region(int system, long low, long high, List<Region> parts) implements TermSet {
  static final long X_BITS = 0xAAAA_AAAA_AAAA_AAAAL;
  static final long Y_BITS = ~X_BITS;

  /** A tree of some boxes of one system, in which a place is soon found or ruled out. */
  static Region unionOf(List<Region> boxes) {
    return unionOf(new ArrayList<>(boxes), X_BITS);
  }

  /** Halves them by x and by y in turn. */
  private static Region unionOf(List<Region> boxes, long axis) {
    if (boxes.size() == 1) {
      return boxes.getFirst();
    }
    boxes.sort((a, b) -> Long.compareUnsigned(a.low & axis, b.low & axis));
    Region one = unionOf(boxes.subList(0, boxes.size() / 2), ~axis);
    Region other = unionOf(boxes.subList(boxes.size() / 2, boxes.size()), ~axis);
    long high = one.high ^ other.high ^ lowerLeftOf(one.high, other.high);
    return new Region(one.system, lowerLeftOf(one.low, other.low), high, List.of(one, other));
  }

  private static long lowerLeftOf(long place, long other) {
    return ((isBelow(place & X_BITS, other) ? place : other) & X_BITS)
        | Math.min(place & Y_BITS, other & Y_BITS);
  }

  @Override
  public int match(byte[] term, int length) {
    if (term[0] != system) {
      return 1;
    }
    return contains(placeIn(term)) ? MATCH : length;
  }

  @Override
  public boolean mayOverlap(byte[] first, byte[] last) {
    return first[0] <= system
        && system <= last[0]
        && meetsCurve(
            first[0] < system ? 0 : placeIn(first), last[0] > system ? -1 : placeIn(last));
  }

  private boolean contains(long place) {
    return meetsCell(place, place)
        && (parts.isEmpty() || parts.get(0).contains(place) || parts.get(1).contains(place));
  }

  /** Halves the least cell that holds a stretch of the curve, until the stretch fills it. */
  private boolean meetsCurve(long from, long to) {
    long free = from == to ? 0 : -1L >>> Long.numberOfLeadingZeros(from ^ to);
    long middle = to & ~(free >>> 1);
    if (!meetsCell(from & ~free, from | free)) {
      return false;
    }
    return parts.isEmpty()
        ? to - from == free || meetsCurve(from, middle - 1) || meetsCurve(middle, to)
        : parts.get(0).meetsCurve(from, to) || parts.get(1).meetsCurve(from, to);
  }

  private boolean meetsCell(long least, long greatest) {
    return isBelow(least, high) && isBelow(low, greatest);
  }

  private static boolean isBelow(long place, long other) {
    return Long.compareUnsigned(place & X_BITS, other & X_BITS) <= 0
        && (place & Y_BITS) <= (other & Y_BITS);
  }

  private static long placeIn(byte[] term) {
    return ByteBuffer.wrap(term).getLong(1);
  }

  @Override
  public void write(ByteWriter out) {
    out.writeByte(3);
    out.writeByte(system);
    out.writeLong(low);
    out.writeLong(high);
    out.writeList(parts, Region::write);
  }

  static Region read(ByteReader in) {
    return new Region(
        in.readByte(),
        in.readLong(),
        in.readLong(),
        List.copyOf(in.readList(from -> (Region) TermSet.read(from))));
  }
}
