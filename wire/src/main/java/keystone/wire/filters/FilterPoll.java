package keystone.wire.filters;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/**
 * Tells the node that coordinates an index's filter that a proxy has one, or needs one.
 *
 * @param neededThrough the version after which the proxy knows all outliers, or {@link #NO_NEED} or
 *     {@link #LOST}
 * @param uploaded a copy that it has just made
 */
public record FilterPoll(
    long id, long process, long session, int index, long neededThrough, @Nullable Copy uploaded)
    implements Message {
  /** Says that the proxy has a good filter. */
  public static final long NO_NEED = 0;

  /** Says that it has lost its filter. */
  public static final long LOST = Long.MAX_VALUE;

  /**
   * What the proxy should do, if anything.
   *
   * @param hasTurn it is the one to build the filter that it needs, or to upload the one that it
   *     has
   * @param toLoad a copy that meets its need
   */
  public record Reply(long id, boolean hasTurn, @Nullable Copy toLoad) implements Message {

    public static Reply read(ByteReader in) {
      return new Reply(in.readLong(), in.readBoolean(), in.readOptional(Copy::read));
    }

    @Override
    public int tag() {
      return StorageTags.FILTER_POLL_REPLY;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(id);
      out.writeBoolean(hasTurn);
      out.writeOptional(toLoad, Copy::write);
    }
  }

  /**
   * A filter whose pieces nodes hold for a short while.
   *
   * @param through it has the outliers of every version from {@code builtAt} to this one
   */
  public record Copy(long name, long capacity, long count, long builtAt, long through) {

    static Copy read(ByteReader in) {
      return new Copy(
          in.readLong(), in.readVarLong(), in.readVarLong(), in.readVarLong(), in.readVarLong());
    }

    void write(ByteWriter out) {
      out.writeLong(name);
      out.writeVarLong(capacity);
      out.writeVarLong(count);
      out.writeVarLong(builtAt);
      out.writeVarLong(through);
    }
  }

  public static FilterPoll read(ByteReader in) {
    return new FilterPoll(
        in.readLong(),
        in.readLong(),
        in.readVarLong(),
        in.readVarInt(),
        in.readVarLong(),
        in.readOptional(Copy::read));
  }

  @Override
  public int tag() {
    return StorageTags.FILTER_POLL;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeLong(process);
    out.writeVarLong(session);
    out.writeVarInt(index);
    out.writeVarLong(neededThrough);
    out.writeOptional(uploaded, Copy::write);
  }
}
