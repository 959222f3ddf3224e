package keystone.wire.history;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Asks the directory's leader for the {@link HistoryState}, after applying a command if there is
 * one.
 *
 * @param catalogOf the version of a checkpoint whose catalog is wanted, or 0
 * @param imageVersion that of the asker's image, if it wants the routing and decisions; otherwise
 *     {@link #NO_IMAGE}
 */
public record HistoryRequest(
    long id, long clusterId, @Nullable HistoryCommand command, long catalogOf, long imageVersion)
    implements Message {
  public static final int TAG = 50;
  public static final long NO_IMAGE = -1;

  @Override
  public int tag() {
    return TAG;
  }

  public static HistoryRequest read(ByteReader in) {
    return new HistoryRequest(
        in.readLong(),
        in.readLong(),
        in.readOptional(HistoryCommand::read),
        in.readVarLong(),
        in.readSignedVarLong());
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeLong(clusterId);
    out.writeOptional(command, HistoryCommand::write);
    out.writeVarLong(catalogOf);
    out.writeSignedVarLong(imageVersion);
  }
}
