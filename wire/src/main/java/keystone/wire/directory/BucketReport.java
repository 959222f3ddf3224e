package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of the bucket in each {@link Heartbeat} (B2, P16).
 *
 * @param faultyEndpoints where it has found something other than the cluster's bucket
 * @param newest null until it has looked through its manifests
 */
public record BucketReport(
    Usability usability, List<Integer> faultyEndpoints, @Nullable List<NewObject> newest) {
  public static final BucketReport NONE = new BucketReport(Usability.UNSURE, List.of(), null);

  /** Whether a process can flush. Between the two lasting states, nothing is done about it. */
  public enum Usability {
    USABLE,
    UNSURE,
    UNUSABLE
  }

  static BucketReport read(ByteReader in) {
    return new BucketReport(
        in.readEnum(Usability.values()),
        in.readList(ByteReader::readVarInt),
        in.readOptional(from -> from.readList(NewObject::read)));
  }

  void write(ByteWriter out) {
    out.writeEnum(usability);
    out.writeList(faultyEndpoints, (endpoint, to) -> to.writeVarInt(endpoint));
    out.writeOptional(newest, (list, to) -> to.writeList(list, NewObject::write));
  }
}
