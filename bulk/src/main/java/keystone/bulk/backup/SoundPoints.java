package keystone.bulk.backup;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.lease.Markers;
import keystone.bulk.BulkException;
import keystone.bulk.Fibers;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.model.change.Change;
import keystone.model.io.FormatException;
import keystone.runtime.Loop;
import keystone.store.history.Replay;
import keystone.store.history.RestorePoint;
import keystone.store.history.StoredHistory;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;

/** Finds a point of a bucket's history whose objects are all there (A9). Its methods block. */
record SoundPoints(BlobStore source, Loop loop, Progress progress) {
  /**
   * An upload that came late can leave a description whose objects nothing has kept. An earlier
   * checkpoint then leads to the same version.
   *
   * @param target the cluster that is restored into, or 0
   */
  RestorePoint find(PointChoice choice, long target) {
    try (EndpointList endpoints = new EndpointList(source)) {
      // A listing from another store would be short, and an earlier point pass for the last (B10).
      boolean isRecognized = endpoints.check() || recognizeByMarkers(choice, target);
      RestorePoint point = firstSound(choose(choice, target, this::noteEarlierStart), choice);
      if (isRecognized) {
        return point;
      }
      recognizeByObjects(endpoints, point, choice);
      RestorePoint checked = choose(choice, target, _ -> {});
      if (checked.version() != point.version() || !checked.layout().equals(point.layout())) {
        point = firstSound(checked, choice);
        recognizeByObjects(endpoints, point, choice);
      }
      return point;
    }
  }

  private static void recognizeByObjects(
      EndpointList endpoints, RestorePoint point, PointChoice choice) {
    List<String> seen = new ArrayList<>(point.checkpoint().objectSizes().keySet());
    seen.addAll(endpoints.descriptionsInPlace());
    Optional<Endpoint> unknown = endpoints.recognizeByObjects(seen);
    if (unknown.isPresent() && choice.isLatest()) {
      throw new BulkException(
          "%s shows nothing of its own, so it may be another store, and a later point may be missed. The latest that shows is of %s. Check the endpoints, and give that as --to-time if they are right."
              .formatted(unknown.get(), Instant.ofEpochMilli(point.timeMillis())));
    }
  }

  private RestorePoint firstSound(RestorePoint wanted, PointChoice choice) {
    for (RestorePoint point = wanted; ; ) {
      Optional<String> missing = firstMissing(point.checkpoint().objectSizes());
      if (missing.isEmpty()) {
        return point;
      }
      String lack =
          "the checkpoint '%s' of %s lacks the object %s"
              .formatted(
                  point.checkpoint().name(),
                  Instant.ofEpochMilli(point.checkpoint().timeMillis()),
                  missing.get());
      point =
          fromEarlierCheckpoint(point)
              .filter(_ -> choice.checkpoint() == null)
              .orElseThrow(() -> new BulkException(lack + "."));
      noteEarlierStart(lack);
    }
  }

  /** Returns whether every endpoint has one. */
  private boolean recognizeByMarkers(PointChoice choice, long target) {
    Long named = choice.cluster();
    Markers markers =
        new Markers(
            source, named != null ? named : choose(choice, target, _ -> {}).layout().clusterId());
    Markers.Recognition found = Copies.await(markers.recognizeEndpoints());
    if (!found.swapped().isEmpty()) {
      throw new BulkException(
          found.swapped().getFirst()
              + " has another endpoint's marker. Check the list and order of its endpoints.");
    }
    return found.isWhole();
  }

  private RestorePoint choose(PointChoice choice, long target, Consumer<String> passedOver) {
    return Fibers.call(loop, () -> chooseOnFiber(choice, target, passedOver));
  }

  /** A running cluster deletes what a listing has shown, and a new listing then lacks it. */
  private RestorePoint chooseOnFiber(PointChoice choice, long target, Consumer<String> passedOver) {
    Set<String> losses = new HashSet<>();
    while (true) {
      StoredHistory history = new StoredHistory(source);
      try {
        RestorePoint point = choice.find(history, target);
        history.passedOver().forEach(passedOver);
        return point;
      } catch (CompletionException e) {
        if (!BlobException.of(e).isLoss() || !losses.add(String.valueOf(e.getMessage()))) {
          throw e;
        }
      }
    }
  }

  private void noteEarlierStart(String reason) {
    progress.note("Starting from an earlier checkpoint, since " + reason + ".");
  }

  /**
   * Throws unless the changes since the checkpoint are sound, and what they attach is there.
   * Returns the sizes of that.
   */
  Map<String, Long> requireChanges(RestorePoint point) {
    Map<String, Long> attached = new ConcurrentHashMap<>();
    List<ChangeFileRef> files = point.files();
    new Workers(Copies.WORKERS, progress)
        .forEach(
            "Checking changes",
            files.size(),
            (_, at) -> {
              ChangeFileRef file = files.get(at);
              byte[] bytes =
                  Copies.await(source.get(file.name(), 0, file.sizeBytes(), Replay.PATIENT));
              try {
                attached.putAll(attachedBy(file, bytes));
              } catch (FormatException e) {
                throw new BulkException(e.getMessage() + ".", e);
              }
            });
    firstMissing(attached)
        .ifPresent(name -> {
          throw new BulkException("the bucket lacks the imported object " + name + ".");
        });
    return attached;
  }

  /** Checks a file of changes, and returns the sizes of the objects that its commits attach. */
  static Map<String, Long> attachedBy(ChangeFileRef file, byte[] bytes) {
    Map<String, Long> attached = new HashMap<>();
    ChangeFile.read(
        file,
        bytes,
        _ -> true,
        part -> {
          for (Change change : part.changes()) {
            if (change instanceof Change.AttachSegment segment) {
              attached.putAll(new Manifest(0, List.of(SegmentRef.of(segment))).objectSizes());
            }
          }
        });
    return attached;
  }

  /** Throws unless every page of some objects is sound. */
  void readThrough(Map<String, Long> sizes) {
    List<Map.Entry<String, Long>> objects = List.copyOf(sizes.entrySet());
    try (Passage passage = new Passage()) {
      new Workers(Copies.WORKERS, progress)
          .forEach(
              "Checking",
              objects.size(),
              (_, at) ->
                  passage.check(source, objects.get(at).getKey(), objects.get(at).getValue()));
    }
  }

  private Optional<RestorePoint> fromEarlierCheckpoint(RestorePoint point) {
    return Fibers.call(
        loop,
        () ->
            new StoredHistory(source, entry -> entry.through() < point.checkpoint().version())
                .endingAt(point.layout(), point.version()));
  }

  private Optional<String> firstMissing(Map<String, Long> sizes) {
    List<Map.Entry<String, Long>> objects = List.copyOf(sizes.entrySet());
    Set<String> missing = new ConcurrentSkipListSet<>();
    new Workers(Copies.WORKERS, progress)
        .forEach(
            "Finding objects",
            objects.size(),
            (_, at) -> {
              Map.Entry<String, Long> object = objects.get(at);
              if (!Copies.exists(source, object.getKey(), object.getValue())) {
                missing.add(object.getKey());
              }
            });
    return missing.stream().findFirst();
  }
}
