package keystone.directory.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.UploadBarrier;
import org.jspecify.annotations.Nullable;

/** Each endpoint's latest upload barrier, in the bucket's present owner epoch (B8). */
public final class BarrierTable {
  private final Map<Integer, UploadBarrier> byEndpoint = new TreeMap<>();

  public @Nullable UploadBarrier latest(int endpoint) {
    return byEndpoint.get(endpoint);
  }

  public List<UploadBarrier> all() {
    return List.copyOf(byEndpoint.values());
  }

  /** Takes only the first to follow the latest, since its rivals may lie in another bucket. */
  void add(UploadBarrier barrier, int ownerEpoch) {
    UploadBarrier latest = latest(barrier.endpoint());
    if (barrier.ownerEpoch() == ownerEpoch
        && barrier.number() == (latest == null ? 1 : latest.number() + 1)) {
      byEndpoint.put(barrier.endpoint(), barrier);
    }
  }

  /** A hand-over accepts the bucket as it is. */
  void keepOnly(int ownerEpoch) {
    byEndpoint.values().removeIf(barrier -> barrier.ownerEpoch() != ownerEpoch);
  }

  void write(ByteWriter out) {
    out.writeList(all(), UploadBarrier::write);
  }

  void read(ByteReader in) {
    in.readList(UploadBarrier::read)
        .forEach(barrier -> byEndpoint.put(barrier.endpoint(), barrier));
  }
}
