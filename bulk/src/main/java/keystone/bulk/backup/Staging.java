package keystone.bulk.backup;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.runtime.ActiveLevel;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.KeyTermFiles;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.wire.history.Framed;
import org.jspecify.annotations.Nullable;

/**
 * Puts a restore's objects in the new cluster's bucket, under names that follow from their sources.
 * So a restore that is run again makes only what is missing (A11). Its methods block.
 *
 * @param salt empty, unless nothing of an earlier run may be used
 */
record Staging(BlobStore blobs, BucketLayout layout, String salt, Progress progress) {
  /** Makes an object of the new cluster from one of the source. */
  interface Copier {
    void copy(String name, long sizeBytes, String newName) throws IOException;
  }

  private record Staged(String name, long sizeBytes, String newName) {}

  /**
   * Returns each partition's segments under their new names.
   *
   * @param identity tells an object's contents from all others, given its name. It is null for one
   *     that stays where it is
   */
  List<List<SegmentRef>> copy(
      List<List<SegmentRef>> segments,
      Function<String, @Nullable String> identity,
      String step,
      Copier copier) {
    List<Staged> objects = new ArrayList<>();
    Map<String, String> newNames = new HashMap<>();
    for (int partition = 0; partition < segments.size(); partition++) {
      for (Map.Entry<String, Long> object :
          new Manifest(0, segments.get(partition)).objectSizes().entrySet()) {
        String name = object.getKey();
        String source = identity.apply(name);
        if (source != null) {
          String newName =
              layout.stagingPrefix(partition, source + salt)
                  + object.getValue()
                  + KeyTermFiles.suffixOf(name);
          newNames.put(name, newName);
          objects.add(new Staged(name, object.getValue(), newName));
        }
      }
    }
    LongAdder found = new LongAdder();
    new Workers(Copies.WORKERS, progress)
        .forEach(
            step,
            objects.size(),
            (_, at) -> {
              Staged object = objects.get(at);
              if (Copies.find(blobs, object.newName).isPresent()) {
                found.increment();
              } else {
                copier.copy(object.name, object.sizeBytes, object.newName);
              }
            });
    if (found.sum() > 0) {
      progress.note(
          "%d of %d objects were there from an earlier run."
              .formatted(found.sum(), objects.size()));
    }
    return segments.stream()
        .map(refs ->
            refs.stream()
                .map(ref -> ref.renamed(name -> newNames.getOrDefault(name, name)))
                .toList())
        .toList();
  }

  /**
   * The segments that some work makes of a source, unless an earlier run has left their references.
   *
   * @param work is given the start of its objects' names
   */
  List<SegmentRef> once(int partition, String source, Function<String, List<SegmentRef>> work) {
    String prefix = layout.stagingPrefix(partition, source + salt);
    String receipt = prefix + "made";
    Optional<BlobInfo> earlier = Copies.find(blobs, receipt);
    if (earlier.isPresent()) {
      return Framed.open(Copies.piece(blobs, receipt, 0, earlier.get().sizeBytes()), receipt, 1)
          .readList(SegmentRef::read);
    }
    List<SegmentRef> made = work.apply(prefix + Long.toHexString(new SecureRandom().nextLong()));
    Copies.await(
        blobs.put(
            receipt,
            Framed.encode(
                1,
                ActiveLevel.OF_THIS_PROCESS.number(),
                out -> out.writeList(made, SegmentRef::write)),
            Priority.DURABILITY));
    return made;
  }
}
