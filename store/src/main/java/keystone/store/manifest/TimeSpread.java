package keystone.store.manifest;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * The times of one edge type in a segment, so that merges can be planned without opening it.
 *
 * @param datetimes whether these are its datetimes, in seconds, or its integers
 * @param rows the halves of edges that have a time
 * @param quantiles rising, with an equal share of the rows between each two. The first and the last
 *     are exact
 */
public record TimeSpread(int type, boolean datetimes, long rows, List<Long> quantiles) {
  public long median() {
    return quantiles.get(quantiles.size() / 2);
  }

  /** About how many rows are earlier than a time. It is 0 or all only if that is exactly so. */
  public long rowsBefore(long time) {
    if (time <= quantiles.getFirst() || time > quantiles.getLast()) {
      return time <= quantiles.getFirst() ? 0 : rows;
    }
    int above = 1;
    while (quantiles.get(above) < time) {
      above++;
    }
    double low = (double) quantiles.get(above - 1);
    double within = ((double) time - low) / Math.max(1, (double) quantiles.get(above) - low);
    double share = (above - 1 + within) / (quantiles.size() - 1);
    return Math.clamp((long) (share * (double) rows), 1, rows - 1);
  }

  static TimeSpread read(ByteReader in) {
    return new TimeSpread(
        in.readVarInt(), in.readBoolean(), in.readVarLong(), in.readList(ByteReader::readVarLong));
  }

  void write(ByteWriter out) {
    out.writeVarInt(type);
    out.writeBoolean(datetimes);
    out.writeVarLong(rows);
    out.writeList(quantiles, (time, to) -> to.writeVarLong(time));
  }
}
