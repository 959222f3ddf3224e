package keystone.model.catalog;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * A range of {@link Fingerprints}, both ends included. It goes on at 0 after the greatest.
 *
 * <p>Every arc also has all partial ones. A flush turns such a one into a whole one, and two
 * locators that had gathered at different times could each lack theirs.
 */
public record Arc(long first, long last) {
  public static final Arc WHOLE = new Arc(0, Fingerprints.MAX);

  /** How far after its start a fingerprint comes. Partial ones are spread over it. */
  public long offsetOf(long fingerprint) {
    return Fingerprints.isPartial(fingerprint)
        ? fingerprint % (offsetOf(last) + 1)
        : (fingerprint - first) & Fingerprints.MAX;
  }

  public boolean contains(long fingerprint) {
    return offsetOf(fingerprint) <= offsetOf(last);
  }

  public static Arc read(ByteReader in) {
    return new Arc(in.readVarLong(), in.readVarLong());
  }

  public void write(ByteWriter out) {
    out.writeVarLong(first);
    out.writeVarLong(last);
  }
}
