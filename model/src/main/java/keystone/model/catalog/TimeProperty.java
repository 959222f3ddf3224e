package keystone.model.catalog;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The property by which an edge type's lists are ordered and aged.
 *
 * @param recentWindow edges this close to the latest, in the property's own unit, are stored apart
 *     so that they can stay in memory; 0 for no such window. Only a hint
 * @param retention null unless the directory moves the cutoff by the clock
 */
public record TimeProperty(
    int type, int property, long recentWindow, @Nullable Retention retention, Cutoffs cutoffs) {
  private static final int FORMAT = 3;

  public TimeProperty(int type, int property) {
    this(type, property, 0);
  }

  /** One by which nothing expires. */
  public TimeProperty(int type, int property, long recentWindow) {
    this(type, property, recentWindow, null, Cutoffs.NONE);
  }

  /**
   * Whether its retention last moved at a time that has yet to come, and so keeps edges that should
   * have expired. It does not if the clocks have only fallen behind since.
   */
  public boolean isHeldUp(long nowSeconds) {
    return retention != null
        && retention.clockSeconds() > nowSeconds
        && !cutoffs
            .raisedTo(retention.movedAt(nowSeconds).expiry(type, property), 0)
            .equals(cutoffs);
  }

  /** Whether whole floats count as integers, as its cutoff has it now or soon will. */
  public boolean countsFloats() {
    Expiry current = cutoffs.current();
    return (retention != null && retention.floats()) || (current != null && current.floats());
  }

  /** Whether it has a retention, or anything has expired. */
  public boolean expires() {
    return retention != null || cutoffs.current() != null;
  }

  public TimeProperty with(@Nullable Retention newRetention, Cutoffs newCutoffs) {
    return new TimeProperty(type, property, recentWindow, newRetention, newCutoffs);
  }

  /** Format 1 starts with the type. Later ones start with a token of none, and their number. */
  static TimeProperty read(ByteReader in) {
    int first = in.readVarInt();
    if (first != Catalog.UNKNOWN) {
      return new TimeProperty(first, in.readVarInt(), in.readVarLong());
    }
    int format = in.readFormat("a time property", FORMAT);
    return new TimeProperty(
        in.readVarInt(),
        in.readVarInt(),
        in.readVarLong(),
        in.readOptional(from -> Retention.read(from, format)),
        Cutoffs.read(in, format));
  }

  void write(ByteWriter out) {
    out.writeVarInt(Catalog.UNKNOWN);
    out.writeByte(FORMAT);
    out.writeVarInt(type);
    out.writeVarInt(property);
    out.writeVarLong(recentWindow);
    out.writeOptional(retention, Retention::write);
    cutoffs.write(out);
  }
}
