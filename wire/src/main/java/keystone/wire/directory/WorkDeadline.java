package keystone.wire.directory;

import static java.util.concurrent.TimeUnit.SECONDS;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Until when one leader takes a tick's work (W16). Each reply grants one, and each tick repeats the
 * latest, so only that leader's monotonic clock ever judges it.
 *
 * @param nanos since that leader took office
 */
public record WorkDeadline(long term, long nanos) {
  public static final WorkDeadline NONE = new WorkDeadline(0, 0);

  /** How far ahead of its reply one lies. It is far longer than any round trip or sync. */
  public static final long LIFE_NANOS = SECONDS.toNanos(5);

  public static WorkDeadline read(ByteReader in) {
    return new WorkDeadline(in.readVarLong(), in.readVarLong());
  }

  public void write(ByteWriter out) {
    out.writeVarLong(term);
    out.writeVarLong(nanos);
  }
}
