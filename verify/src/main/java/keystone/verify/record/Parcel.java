package keystone.verify.record;

/**
 * About parcels: edges whose transactions stay open across changes of the catalog, or make some.
 */
public sealed interface Parcel extends Operation {
  /** What else a parcel's transaction does. */
  enum Way {
    /** Nothing, so that the proxy prepares the next one early. */
    ALONE,
    /** It waits for up to two seconds. */
    HELD,
    /** It raises a cutoff, and changes a role. */
    MIXED,
    /** The same, after deleting the parcel again. */
    TAKEN_BACK
  }

  /** Each sender has a type to expire and a role of its own, so that it has no rival. */
  record SendParcel(int serial, int sender, Way way) implements Parcel {
    public int heldSeconds() {
      return way == Way.HELD ? 1 + serial % 2 : 0;
    }
  }

  /** Takes one step in an endless round of changes of the catalog. */
  record Reform(int turn) implements Parcel {}

  /** Sets a retention, which raises the fence several times in one entry of the log. */
  record Retain(int days) implements Parcel {}

  /** Finds the parcels in a range of serials twice in one transaction: by value, and by a scan. */
  record TraceParcels(int from, int to) implements Parcel {}
}
