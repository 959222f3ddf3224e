package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link BarrierRequest}.
 *
 * @param servedTicket the highest that the leader had heard when it ordered the upload barrier, or
 *     0
 * @param barrier one that the directory has logged, if any ticket is served
 * @param order what the asker is to write, if anything
 * @param news with an order, that of its endpoint (B12)
 */
public record BarrierReply(
    long asker,
    long servedTicket,
    @Nullable UploadBarrier barrier,
    @Nullable BarrierOrder order,
    BucketNews news)
    implements Message {
  public static final int TAG = 42;

  public BarrierReply(
      long asker,
      long servedTicket,
      @Nullable UploadBarrier barrier,
      @Nullable BarrierOrder order) {
    this(asker, servedTicket, barrier, order, BucketNews.NONE);
  }

  @Override
  public int tag() {
    return TAG;
  }

  public static BarrierReply read(ByteReader in) {
    return new BarrierReply(
        in.readLong(),
        in.readVarLong(),
        in.readOptional(UploadBarrier::read),
        in.readOptional(BarrierOrder::read),
        in.has(Level.THIRD) ? BucketNews.read(in) : BucketNews.NONE);
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(asker);
    out.writeVarLong(servedTicket);
    out.writeOptional(barrier, UploadBarrier::write);
    out.writeOptional(order, BarrierOrder::write);
    if (out.has(Level.THIRD)) {
      news.write(out);
    }
  }
}
