package keystone.bulk.backup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import keystone.blob.BlobStore;
import keystone.bulk.Fibers;
import keystone.bulk.Workers;
import keystone.model.catalog.Catalog;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.history.Split;
import keystone.store.manifest.SegmentRef;
import keystone.wire.netty.NettyLoop;

/** The threads on which a restore replays changes and divides segments. */
final class RestoreLoops implements AutoCloseable {
  /** For each thread's cache. It holds several times as much in changes. */
  static final StoreSettings SETTINGS = StoreSettings.withMemory(16 << 20);

  private static final int MAX_THREADS = 16;

  private final List<NettyLoop> loops;

  RestoreLoops() {
    long fit = Runtime.getRuntime().maxMemory() / (32 * SETTINGS.memoryBytes());
    int threads =
        Math.clamp(Math.min(fit, Runtime.getRuntime().availableProcessors()), 1, MAX_THREADS);
    loops =
        IntStream.range(0, threads).mapToObj(number -> new NettyLoop("restore-" + number)).toList();
  }

  List<NettyLoop> all() {
    return loops;
  }

  /**
   * Shares each partition's segments out among a multiple of the partitions.
   *
   * @param blobs has those segments, and takes the new ones
   */
  List<List<SegmentRef>> split(
      List<List<SegmentRef>> segments,
      int count,
      Catalog catalog,
      BlobStore blobs,
      Staging staging) {
    List<Split> splits =
        loops.stream()
            .map(loop ->
                Fibers.call(
                    loop, () -> new Split(new Store(blobs, SETTINGS, loop), catalog, count)))
            .toList();
    List<List<SegmentRef>> shares = new ArrayList<>(Collections.nCopies(count, List.of()));
    new Workers(loops.size(), staging.progress())
        .forEach(
            "Dividing",
            count,
            (worker, partition) ->
                shares.set(
                    partition,
                    segments.get(partition / (count / segments.size())).stream()
                        .flatMap(segment ->
                            staging
                                .once(
                                    partition,
                                    segment.name() + " " + segment.span(),
                                    prefix ->
                                        Fibers.call(
                                            loops.get(worker),
                                            () ->
                                                splits
                                                    .get(worker)
                                                    .shareOf(segment, partition, prefix)))
                                .stream())
                        .map(share -> Adoption.withKeptFiles(share, catalog))
                        .toList()));
    return shares;
  }

  @Override
  public void close() {
    loops.forEach(NettyLoop::close);
  }
}
