package keystone.store.manifest;

import it.unimi.dsi.fastutil.longs.LongImmutableList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * One edge type's times of one kind in a segment, so that merges can be planned without opening it.
 *
 * @param rows the halves of edges that have such a time
 * @param earliest exact, as is the latest
 * @param quantiles rounded down, from the earliest to the latest, with an equal share of the rows
 *     between each two
 */
public record TimeSpread(
    int type, TimeKind kind, long rows, TimePoint earliest, TimePoint latest, LongList quantiles) {
  private static final TimeKind[] KINDS = TimeKind.values();

  public long median() {
    return quantiles.getLong(quantiles.size() / 2);
  }

  /** About how many rows have expired. It is 0 or all only if that is exactly so. */
  public long expiredRows(Expiry expiry) {
    TimePoint cutoff = expiry.cutoff(kind);
    if (earliest.compareTo(cutoff) >= 0) {
      return 0;
    }
    if (latest.compareTo(cutoff) < 0) {
      return rows;
    }
    int above = 1;
    while (quantiles.getLong(above) < cutoff.whole()) {
      above++;
    }
    double low = (double) quantiles.getLong(above - 1);
    double within =
        ((double) cutoff.whole() - low) / Math.max(1, (double) quantiles.getLong(above) - low);
    double share = (above - 1 + within) / (quantiles.size() - 1);
    return Math.clamp((long) (share * (double) rows), 1, rows - 1);
  }

  static TimeSpread read(ByteReader in) {
    return new TimeSpread(
        in.readVarInt(),
        in.readEnum(KINDS),
        in.readVarLong(),
        TimePoint.read(in),
        TimePoint.read(in),
        readQuantiles(in));
  }

  private static LongList readQuantiles(ByteReader in) {
    long[] quantiles = new long[in.readCount()];
    Arrays.setAll(quantiles, _ -> in.readVarLong());
    return new LongImmutableList(quantiles);
  }

  /** Passes over one from before version 4 of a reference, which left some kinds out. */
  static void skipEarlier(ByteReader in) {
    in.readVarInt();
    in.readBoolean();
    in.readVarLong();
    in.readList(ByteReader::readVarLong);
  }

  void write(ByteWriter out) {
    out.writeVarInt(type);
    out.writeEnum(kind);
    out.writeVarLong(rows);
    earliest.write(out);
    latest.write(out);
    out.writeVarInt(quantiles.size());
    quantiles.forEach(out::writeVarLong);
  }
}
