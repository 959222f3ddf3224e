package keystone.bulk.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.cluster.CommandLease;
import keystone.directory.client.HistoryClient;
import keystone.model.VertexHash;
import keystone.proxy.system.Administration;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Replay;
import keystone.store.history.StoredHistory;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;
import org.jspecify.annotations.Nullable;

/**
 * Copies a checkpoint to another bucket, where it is a history of its own (K10). Objects keep their
 * names, so a run copies only what is missing, and any number of processes can share the work. The
 * description goes last. Its methods block.
 *
 * @param source the cluster's bucket. Both stores try failed reads again
 * @param scratch an empty folder, through which each object passes to be checked
 */
public record BucketBackup(
    ClusterSession session, BlobStore source, BlobStore target, Path scratch, Progress progress) {
  private static final String CHECKPOINT = "backup:";

  /** One process's part of the objects. */
  public record Share(int worker, int workers) {}

  /**
   * How the backup stands.
   *
   * @param missing how many objects other workers have yet to copy
   */
  public record Result(
      String checkpoint, long version, long sizeBytes, long copiedBytes, long missing) {}

  private record Stored(BlobInfo object, byte[] bytes, Description description) {
    SortedMap<String, Long> objectSizes() {
      SortedMap<String, Long> sizes = new TreeMap<>();
      description.manifests().forEach(manifest -> sizes.putAll(manifest.objectSizes()));
      return sizes;
    }

    Result result(long copiedBytes, long missing) {
      return new Result(
          description.name(),
          description.version(),
          objectSizes().values().stream().mapToLong(size -> size).sum(),
          copiedBytes,
          missing);
    }
  }

  /**
   * Whoever finds every object there completes the backup, and then removes all but the latest few.
   *
   * @param name runs with one name make one backup. With none, the run starts a new one
   */
  public Result run(@Nullable String name, Share share, int keep) throws IOException {
    CommandLease.require(session, source);
    requireUnclaimed();
    String checkpoint = CHECKPOINT + Objects.requireNonNullElse(name, "");
    if (name == null) {
      drop(checkpoint);
    }
    Supplier<Optional<Stored>> complete =
        () -> name == null ? Optional.empty() : named(target, checkpoint);
    Optional<Stored> taken = complete.get().or(() -> take(checkpoint));
    // Another worker may have completed it meanwhile, and dropped its checkpoint.
    Result result =
        copy(
            complete
                .get()
                .or(() -> taken)
                .orElseThrow(() ->
                    new BulkException(
                        "the cluster did not keep the checkpoint '%s'. It may have only %d named ones."
                            .formatted(checkpoint, Checkpoint.MAX_NAMED))),
            share);
    if (result.missing == 0) {
      drop(checkpoint);
      prune(keep);
    }
    return result;
  }

  /**
   * A cluster marks the bucket that it runs on, and so does one that is restored there in place.
   */
  private void requireUnclaimed() {
    if (!Copies.await(target.list("%016x/claim".formatted(session.bucketLayout().clusterId())))
        .isEmpty()) {
      throw new BulkException(
          "that bucket is the cluster's own, or one that it has been restored to in place. Use another.");
    }
  }

  private Result copy(Stored backup, Share share) throws IOException {
    List<Map.Entry<String, Long>> own =
        lacking(backup).entrySet().stream()
            .filter(object ->
                Math.floorMod(VertexHash.ofText(object.getKey()), share.workers) == share.worker)
            .toList();
    Copies files = new Copies(BackupFolder.forWriting(scratch));
    new Workers(Copies.WORKERS, progress)
        .forEach(
            "Copying",
            own.size(),
            (_, at) -> {
              String name = own.get(at).getKey();
              files.upload(
                  files.download(source, name, own.get(at).getValue(), null), target, name);
              Files.delete(files.folder().fileOf(name));
            });
    int missing = lacking(backup).size();
    if (missing == 0) {
      Copies.await(
          target.put(backup.object.name(), ByteBuffer.wrap(backup.bytes), Priority.DURABILITY));
    }
    return backup.result(own.stream().mapToLong(Map.Entry::getValue).sum(), missing);
  }

  private SortedMap<String, Long> lacking(Stored backup) {
    SortedMap<String, Long> sizes = backup.objectSizes();
    Copies.await(target.list(""))
        .forEach(object -> sizes.remove(object.name(), object.sizeBytes()));
    return sizes;
  }

  /** Objects that no backup names may be those of one under way, and then stay. */
  private void prune(int keep) {
    long cluster = session.bucketLayout().clusterId();
    Set<String> unused =
        Copies.await(target.list("")).stream()
            .map(BlobInfo::name)
            .filter(name -> BucketLayout.clusterOf(name) == cluster)
            .collect(Collectors.toCollection(HashSet::new));
    boolean underWay =
        state().listed().stream().anyMatch(each -> each.name().startsWith(CHECKPOINT));
    List<Stored> backups = descriptionsIn(target).toList();
    for (int age = 0; age < backups.size(); age++) {
      Stored backup = backups.get(age);
      unused.remove(backup.object.name());
      if (age < keep) {
        backup.objectSizes().keySet().forEach(unused::remove);
      } else {
        Copies.await(target.delete(backup.object.name()));
      }
    }
    List<String> doomed = underWay ? List.of() : List.copyOf(unused);
    new Workers(Copies.WORKERS, progress)
        .forEach("Removing", doomed.size(), (_, at) -> Copies.await(target.delete(doomed.get(at))));
  }

  private Optional<Stored> take(String name) {
    progress.update("Flushing", 0);
    long keepSeconds =
        ask(HistoryClient::look, state -> state.maxKeepSeconds() > 0).maxKeepSeconds();
    ask(history -> history.apply(new HistoryCommand.Take(name, keepSeconds)), _ -> true);
    return ask(
            HistoryClient::look, state -> state.named(name).map(Checkpoint::isReady).orElse(true))
        .named(name)
        .flatMap(_ -> named(source, name));
  }

  private void drop(String name) {
    state()
        .named(name)
        .ifPresent(checkpoint ->
            ask(
                history -> history.apply(new HistoryCommand.Drop(checkpoint.version(), name)),
                _ -> true));
  }

  private HistoryState state() {
    return ask(HistoryClient::look, _ -> true);
  }

  private HistoryState ask(
      Function<HistoryClient, CompletableFuture<HistoryReply>> call, Predicate<HistoryState> done) {
    return session
        .call(cluster ->
            HistoryClient.repeat(
                () -> call.apply(session.history()),
                reply -> done.test(reply.state()),
                () -> requireAllUp(cluster)))
        .state();
  }

  private static void requireAllUp(Administration cluster) {
    cluster.catalog();
    ClusterImage image = cluster.image();
    if (image.placements().stream().anyMatch(placement -> image.liveCopies(placement) == 0)) {
      throw new BulkException("a partition is down. 'keystone status' shows which.");
    }
  }

  private Optional<Stored> named(BlobStore bucket, String name) {
    return descriptionsIn(bucket)
        .filter(stored -> stored.description.name().equals(name))
        .findFirst();
  }

  /** The cluster's, latest first. */
  private Stream<Stored> descriptionsIn(BlobStore bucket) {
    String folder = new HistoryLayout(session.bucketLayout().clusterId(), 0).descriptionFolder();
    return HistoryLayout.parse(Copies.await(bucket.list(folder))).stream()
        .sorted(StoredHistory.IN_ORDER.reversed())
        .map(HistoryLayout.Entry::object)
        .map(object -> {
          byte[] bytes =
              Copies.await(
                  bucket.get(
                      object.name(), 0, Math.toIntExact(object.sizeBytes()), Replay.PATIENT));
          return new Stored(object, bytes, Description.decode(bytes, object.name()));
        });
  }
}
