package keystone.bulk.backup;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.bulk.Progress;
import keystone.bulk.backup.BackupFile.Source;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.BlobSink;
import keystone.store.segment.SegmentWriter;
import keystone.wire.directory.Mark;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.Lineage;
import org.jspecify.annotations.Nullable;

/** As much of a cluster as a backup to a bucket sees. A test says which segments its graph has. */
final class BackedUpCluster implements BucketBackup.Cluster {
  private final long id;
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private List<SegmentRef> graph = List.of();
  int level = Level.NEWEST;
  int ownerEpoch;
  long office = 1;
  long version = 100;

  /** Happens once, just before the next checkpoint is dropped. */
  Runnable beforeDrop = () -> {};

  BackedUpCluster(long id) {
    this.id = id;
  }

  /** The name of a segment in this cluster's folders. */
  String name(int job) {
    return new BucketLayout(id, 0).jobPrefix(0, 1, job, 7) + "0.seg";
  }

  BackedUpCluster holding(int... jobs) {
    return holding(IntStream.of(jobs).mapToObj(this::name).toList());
  }

  BackedUpCluster holding(List<String> names) {
    graph = names.stream().map(this::store).toList();
    return this;
  }

  BucketBackup.Result backUp(BlobStore target, @Nullable String name, int keep) {
    return backUp(target, name, new BucketBackup.Share(0, 1), keep);
  }

  BucketBackup.Result backUp(
      BlobStore target, @Nullable String name, BucketBackup.Share share, int keep) {
    return new BucketBackup(new Source(id, ownerEpoch), this, bucket, target, Progress.SILENT)
        .run(name, share, keep);
  }

  /** The version that a restore would give, once it has read all of the backup. */
  long check(BlobStore target, String name) {
    return check(target, new PointChoice(Instant.MAX, Description.BACKUP + name, id));
  }

  long checkLatest(BlobStore target) {
    return check(target, new PointChoice(Instant.MAX, null, id));
  }

  private static long check(BlobStore target, PointChoice choice) {
    try (HistoryRestore restore = new HistoryRestore(target, choice, Progress.SILENT)) {
      return restore.check().version();
    }
  }

  @Override
  public Mark mark() {
    return new Mark(office, version);
  }

  @Override
  public boolean includes(Mark mark) {
    return mark.office() == office;
  }

  @Override
  public int level() {
    return level;
  }

  @Override
  public List<Checkpoint> checkpoints() {
    return List.copyOf(checkpoints);
  }

  @Override
  public Optional<Checkpoint> take(String name) {
    Optional<Checkpoint> listed =
        checkpoints.stream().filter(each -> each.name().equals(name)).findAny();
    if (listed.isPresent()) {
      return listed;
    }
    version++;
    Checkpoint taken =
        new Checkpoint(version, name, Checkpoint.Stage.READY, true, ownerEpoch, version, 0, 0);
    checkpoints.add(taken);
    ByteWriter manifest = new ByteWriter();
    new Manifest(version, graph).write(manifest);
    bucket
        .put(
            new HistoryLayout(id, ownerEpoch).description(version, version, 7),
            Description.encode(
                Level.FIRST.number(),
                taken,
                1,
                PointChoiceTest.SCHEMA,
                List.of(manifest.toArray()),
                Lineage.UNKNOWN),
            Priority.DURABILITY)
        .join();
    return Optional.of(taken);
  }

  @Override
  public void drop(long at, String name) {
    Runnable event = beforeDrop;
    beforeDrop = () -> {};
    event.run();
    checkpoints.removeIf(each -> each.is(at, name));
  }

  private SegmentRef store(String name) {
    SegmentWriter writer =
        new SegmentWriter(
            new BlobSink(bucket, name, Priority.DURABILITY, CompletableFuture::join),
            Catalog.EMPTY);
    writer.vertex(1, 1, null);
    writer.row();
    writer.put(0, name);
    return writer.finish();
  }
}
