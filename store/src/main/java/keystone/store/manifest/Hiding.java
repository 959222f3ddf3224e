package keystone.store.manifest;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Since when a segment may have been hiding deleted or overwritten data in older ones. That data
 * stays in the bucket until one merge takes in all of them.
 *
 * @param version of the earliest such change
 * @param epochMillis when that was flushed, by the primary's clock. It decides no answer
 */
public record Hiding(long version, long epochMillis) {
  public static final Hiding NOTHING = new Hiding(Long.MAX_VALUE, Long.MAX_VALUE);

  /** What is assumed of a segment that does not say. */
  public static final Hiding EVER = new Hiding(0, 0);

  public boolean isAnything() {
    return version != NOTHING.version;
  }

  public Hiding and(Hiding other) {
    return new Hiding(Math.min(version, other.version), Math.min(epochMillis, other.epochMillis));
  }

  /** A restored segment's versions were another cluster's. */
  Hiding atTheLatest(long latestVersion) {
    return isAnything() ? new Hiding(Math.min(version, latestVersion), epochMillis) : this;
  }

  static Hiding read(ByteReader in) {
    return in.readBoolean() ? new Hiding(in.readVarLong(), in.readLong()) : NOTHING;
  }

  void write(ByteWriter out) {
    out.writeBoolean(isAnything());
    if (isAnything()) {
      out.writeVarLong(version);
      out.writeLong(epochMillis);
    }
  }
}
