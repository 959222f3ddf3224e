package keystone.wire.storage;

import java.util.List;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.directory.LogPosition;

/**
 * Answers an {@link Outcome}.
 *
 * @param positions where the logs of the in-sync replicas have reached, once all have it on disk
 *     (P7). There are none if this node is not the primary
 */
public record OutcomeReply(int partition, TransactionId id, List<LogPosition> positions)
    implements Message {
  /** If not, it must be sent again by the latest placement. */
  public boolean replicated() {
    return !positions.isEmpty();
  }

  public static OutcomeReply read(ByteReader in) {
    return new OutcomeReply(
        in.readVarInt(), TransactionId.read(in), in.readList(LogPosition::read));
  }

  @Override
  public int tag() {
    return StorageTags.OUTCOME_REPLY;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarInt(partition);
    id.write(out);
    out.writeList(positions, LogPosition::write);
  }
}
