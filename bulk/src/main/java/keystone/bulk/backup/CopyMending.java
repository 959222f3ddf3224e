package keystone.bulk.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.bulk.Progress;
import keystone.model.io.FormatException;
import keystone.store.manifest.BucketLayout;
import keystone.wire.history.ChangeFileRef;

/**
 * Reads one object of a follower's copy back, and copies it again if it is missing or damaged
 * (K21). A result is empty, or false, if neither bucket has it sound. Its methods block.
 */
record CopyMending(FollowerBucket bucket, Passage passage, Progress progress) {
  /** For a header, a description or a file of changes, whose decoder checks it. */
  <T> Optional<T> decoded(String name, BiFunction<byte[], String, T> decoder) {
    return contents(bucket.target(), name)
        .flatMap(bytes -> ifSound(bytes, name, decoder))
        .or(() ->
            contents(bucket.source(), name)
                .flatMap(bytes -> {
                  Optional<T> sound = ifSound(bytes, name, decoder);
                  sound.ifPresent(_ -> replace(name, bytes));
                  return sound;
                }));
  }

  /** Gives the sizes of the objects that the file's commits attach. */
  Optional<Map<String, Long>> changes(ChangeFileRef file) {
    return decoded(
        file.name(),
        (bytes, name) -> {
          // A file that is cut between two sections has no wrong checksum.
          if (bytes.length != file.sizeBytes()) {
            throw new FormatException(name + " has another size");
          }
          return SoundPoints.attachedBy(file, bytes);
        });
  }

  /** For a segment or an index file. */
  boolean paged(String name, long sizeBytes) throws IOException {
    if (isSound(bucket.target(), name, sizeBytes)) {
      return true;
    }
    if (!isSound(bucket.source(), name, sizeBytes)) {
      return false;
    }
    bucket.requireHeld(Set.of(BucketLayout.clusterOf(name)));
    passage.copy(bucket.source(), name, sizeBytes, bucket.target(), name);
    noteMended(name);
    return true;
  }

  private boolean isSound(BlobStore store, String name, long sizeBytes) throws IOException {
    return Copies.find(store, name).map(BlobInfo::sizeBytes).equals(Optional.of(sizeBytes))
        && passage.isSound(store, name, sizeBytes);
  }

  private void replace(String name, byte[] sound) {
    bucket.requireHeld(Set.of(BucketLayout.clusterOf(name)));
    bucket.put(name, ByteBuffer.wrap(sound));
    noteMended(name);
  }

  private void noteMended(String name) {
    progress.note("Copied " + name + " again, since it was missing or damaged in the copy.");
  }

  private static Optional<byte[]> contents(BlobStore store, String name) {
    return Copies.find(store, name)
        .filter(object -> object.sizeBytes() > 0)
        .flatMap(object -> Copies.unlessGone(store, object));
  }

  private static <T> Optional<T> ifSound(
      byte[] bytes, String name, BiFunction<byte[], String, T> decoder) {
    try {
      return Optional.of(decoder.apply(bytes, name));
    } catch (FormatException _) {
      return Optional.empty();
    }
  }
}
