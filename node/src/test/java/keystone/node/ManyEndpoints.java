package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.node.replica.NodeSettings;
import keystone.runtime.Loop;

/** A bucket that seems to be on any number of endpoints, and whose uploads take 100 ms. */
final class ManyEndpoints extends Origin {
  /** Small logs, with the usual times. */
  private static final NodeSettings SETTINGS =
      new NodeSettings(
          16 << 20,
          1 << 10,
          4 << 10,
          256,
          Duration.ofMillis(500),
          Duration.ofSeconds(30),
          Duration.ofSeconds(30));

  private final Loop loop;
  private final int count;

  ManyEndpoints(BlobStore store, Loop loop, int count) {
    super(store);
    this.loop = loop;
    this.count = count;
  }

  static SimCluster start(long seed, int nodes, int partitions, int endpoints) {
    SimCluster cluster =
        new SimCluster(
            seed,
            nodes,
            partitions,
            SETTINGS,
            machines ->
                machines.forEach(machine -> {
                  machine.blobLayers = (store, loop) -> new ManyEndpoints(store, loop, endpoints);
                  machine.restart();
                }));
    cluster.settle();
    cluster.runFor(5_000);
    return cluster;
  }

  @Override
  public List<Endpoint> endpoints() {
    return IntStream.range(0, count).mapToObj(at -> new Endpoint("", "e" + at, this)).toList();
  }

  @Override
  public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
    CompletableFuture<Boolean> later = new CompletableFuture<>();
    loop.schedule(MILLISECONDS.toNanos(100), () -> later.complete(true));
    return later.thenCompose(_ -> super.put(name, content, priority));
  }
}
