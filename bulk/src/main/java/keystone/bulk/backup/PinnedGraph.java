package keystone.bulk.backup;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterSession;
import keystone.directory.client.ManifestPoll;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.Fiber;
import keystone.store.manifest.Manifest;

/**
 * The whole database at one version, as objects in the blob store.
 *
 * @param nextId above every edge id and generated key that had been given out
 * @param manifests at their partitions
 */
public record PinnedGraph(long version, long nextId, Catalog catalog, List<Manifest> manifests) {
  /**
   * Pins a version that holds every write acknowledged so far, has every partition flushed past it,
   * and runs the work on another thread. The objects stay until the work returns, unless this
   * process loses touch with the directory for half a minute: then reading one may fail.
   */
  public static <T> T read(
      ClusterSession session, Progress progress, Function<PinnedGraph, T> work) {
    return session.call(cluster ->
        cluster.readPinned(pinned -> {
          // The lease is also an entry after the version, which an idle cluster needs to pass it.
          long nextId = cluster.leaseIds(0);
          List<Manifest> manifests =
              new ManifestPoll(session.network(), cluster::image, pinned.version())
                  .run(share -> progress.update("Flushing", share)).stream()
                      .map(bytes -> Manifest.read(new ByteReader(bytes)))
                      .toList();
          PinnedGraph graph =
              new PinnedGraph(pinned.version(), nextId, pinned.catalog(), manifests);
          return Fiber.await(
              CompletableFuture.supplyAsync(() -> work.apply(graph), Thread.ofPlatform()::start));
        }));
  }

  /** The size of each object, by name. */
  SortedMap<String, Long> objectSizes() {
    SortedMap<String, Long> sizes = new TreeMap<>();
    manifests.forEach(manifest -> sizes.putAll(manifest.objectSizes()));
    return sizes;
  }

  static PinnedGraph decode(ByteReader in) {
    return new PinnedGraph(
        in.readVarLong(), in.readVarLong(), Catalog.read(in), in.readList(Manifest::read));
  }

  void encode(ByteWriter out) {
    out.writeVarLong(version);
    out.writeVarLong(nextId);
    catalog.write(out);
    out.writeList(manifests, Manifest::write);
  }
}
