package keystone.directory.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.Seal;
import org.jspecify.annotations.Nullable;

/** Each endpoint's latest seal, in the bucket's present tenure (B8). */
public final class SealTable {
  private final Map<Integer, Seal> byEndpoint = new TreeMap<>();

  public @Nullable Seal latest(int endpoint) {
    return byEndpoint.get(endpoint);
  }

  public List<Seal> all() {
    return List.copyOf(byEndpoint.values());
  }

  /** Takes only the first to follow the latest, since its rivals may lie in another bucket. */
  void add(Seal seal, int tenure) {
    Seal latest = latest(seal.endpoint());
    if (seal.tenure() == tenure && seal.number() == (latest == null ? 1 : latest.number() + 1)) {
      byEndpoint.put(seal.endpoint(), seal);
    }
  }

  /** A hand-over accepts the bucket as it is. */
  void keepOnly(int tenure) {
    byEndpoint.values().removeIf(seal -> seal.tenure() != tenure);
  }

  void write(ByteWriter out) {
    out.writeList(all(), Seal::write);
  }

  void read(ByteReader in) {
    in.readList(Seal::read).forEach(seal -> byEndpoint.put(seal.endpoint(), seal));
  }
}
