package keystone.verify.load;

import java.util.List;
import java.util.SplittableRandom;
import keystone.verify.record.Operation;
import keystone.verify.record.Parcel;

/** Draws the operations on {@link Parcel}s. Any thread may call. */
final class PostOffice {
  private static final int TRACED = 100;

  private final SplittableRandom random;
  private int serials;
  private int turns;
  private int retentions;

  PostOffice(long seed) {
    random = new SplittableRandom(seed + 2);
  }

  /** Every second sender only holds its parcels, so that some are always open. */
  synchronized Operation nextParcel(int sender) {
    List<Parcel.Way> ways =
        sender % 2 == 0
            ? List.of(Parcel.Way.HELD)
            : List.of(Parcel.Way.ALONE, Parcel.Way.MIXED, Parcel.Way.TAKEN_BACK);
    return new Parcel.SendParcel(serials++, sender, ways.get(random.nextInt(ways.size())));
  }

  /** Each is shorter than the last, so that its cutoff raises the fence too. */
  synchronized Operation nextRetention() {
    return new Parcel.Retain(10_000 - retentions++ % 9_000);
  }

  synchronized Operation nextReform() {
    return new Parcel.Reform(turns++);
  }

  /** A lookup of many values asks every partition, so only one of a single value tests locators. */
  synchronized Operation nextTrace() {
    int from = Math.max(0, serials - random.nextInt(TRACED));
    return new Parcel.TraceParcels(from, random.nextInt(10) == 0 ? serials : from);
  }
}
