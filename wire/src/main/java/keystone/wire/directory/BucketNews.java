package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows that some endpoints must hold (B12).
 *
 * @param endpoints those of which it tells, or null for all
 * @param names the newest of all nodes' {@link NewObject}s there, and perhaps some of elsewhere
 * @param complete whether every live node has reported its own
 * @param faultyEndpoints where some node has found something other than the cluster's bucket
 * @param barriers the latest of each of the endpoints that has one
 * @param heardRevision in answer to a heartbeat, that of the report which the leader holds, or 0
 */
public record BucketNews(
    @Nullable List<Integer> endpoints,
    List<String> names,
    boolean complete,
    List<Integer> faultyEndpoints,
    List<UploadBarrier> barriers,
    long heardRevision) {
  public static final BucketNews NONE =
      new BucketNews(List.of(), List.of(), false, List.of(), List.of(), 0);

  public boolean isEmpty() {
    return endpoints != null && endpoints.isEmpty();
  }

  static BucketNews read(ByteReader in) {
    boolean partial = in.has(Level.THIRD);
    return new BucketNews(
        partial ? in.readOptional(BucketReport::readEndpoints) : null,
        in.readList(ByteReader::readString),
        in.readBoolean(),
        BucketReport.readEndpoints(in),
        in.readList(UploadBarrier::read),
        partial ? in.readVarLong() : 0);
  }

  void write(ByteWriter out) {
    boolean partial = out.has(Level.THIRD);
    if (partial) {
      out.writeOptional(endpoints, BucketReport::writeEndpoints);
    }
    out.writeList(names, (name, to) -> to.writeString(name));
    out.writeBoolean(complete && (partial || endpoints == null));
    BucketReport.writeEndpoints(faultyEndpoints, out);
    out.writeList(barriers, UploadBarrier::write);
    if (partial) {
      out.writeVarLong(heardRevision);
    }
  }
}
