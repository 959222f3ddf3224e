package keystone.directory.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.io.ByteReader;
import keystone.runtime.Fiber;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;
import keystone.wire.storage.PinnedManifests;

/**
 * Asks each partition for its manifest at a pinned version, until all have answered. While none
 * does, it asks their in-sync copies in turn, since it may be cut off from a primary (A13).
 */
public final class ManifestPoll {
  private static final int ROUND_MILLIS = 100;

  /** A writer's open transaction can hold flushes back for one minute. */
  private static final int PATIENCE_SECONDS = 120;

  private final Network network;
  private final Supplier<ClusterImage> images;
  private final long version;
  private final Map<Address, Network.Link> links = new HashMap<>();
  private final Map<Integer, byte[]> found = new TreeMap<>();
  private int quietRounds;
  private boolean lost;

  public ManifestPoll(Network network, Supplier<ClusterImage> images, long version) {
    this.network = network;
    this.images = images;
    this.version = version;
  }

  /**
   * Blocks the calling fiber. Returns the encoded manifests at their partitions.
   *
   * @param progress is told the share that has come. It may throw to give up
   */
  public List<byte[]> run(DoubleConsumer progress) {
    int count = images.get().partitionCount();
    try {
      while (found.size() < count) {
        ask(images.get());
        requireHope(count);
        progress.accept((double) found.size() / count);
        Fiber.sleep(MILLISECONDS.toNanos(ROUND_MILLIS));
      }
    } finally {
      links.values().forEach(Network.Link::close);
    }
    return new ArrayList<>(found.values());
  }

  /** Whether a partition has been flushed past the version without the pin. */
  public boolean isLost() {
    return lost;
  }

  private void requireHope(int count) {
    if (lost) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE,
          "the cluster no longer has version " + version + ". Run it again.");
    }
    if (++quietRounds * ROUND_MILLIS > PATIENCE_SECONDS * 1000) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE,
          "%d partitions did not flush in %d s. 'keystone status' shows whether they are down, or the blob store is."
              .formatted(count - found.size(), PATIENCE_SECONDS));
    }
  }

  private void ask(ClusterImage image) {
    image.placements().stream()
        .filter(placement -> !found.containsKey(placement.partition()))
        .filter(placement -> image.isAlive(copyToAsk(placement)))
        .collect(Collectors.groupingBy(placement -> copyToAsk(placement).node()))
        .forEach((node, partitions) ->
            links
                .computeIfAbsent(
                    image.node(node).coreAddress(), at -> network.connect(at, this::receive))
                .send(
                    new PinnedManifests.Request(
                        image.clusterId(),
                        version,
                        partitions.stream().mapToInt(Placement::partition).toArray())));
  }

  private CopyId copyToAsk(Placement placement) {
    return placement.inSync().get(quietRounds % placement.inSync().size());
  }

  private void receive(Peer from, int tag, ByteReader body) {
    PinnedManifests reply = PinnedManifests.read(body);
    lost |= reply.lost();
    for (PinnedManifests.Entry entry : reply.found()) {
      found.put(entry.partition(), entry.manifest());
      quietRounds = 0;
    }
  }
}
