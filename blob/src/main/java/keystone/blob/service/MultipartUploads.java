package keystone.blob.service;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import keystone.blob.BlobInfo;
import keystone.blob.BlobUpload;

/**
 * Uploads in progress. They live in memory and in scratch files: after a restart their clients are
 * told NoSuchUpload, and nothing that was confirmed as an object is affected. Any thread may call.
 */
final class MultipartUploads {
  private static final long ABANDONED_AFTER_NANOS = TimeUnit.DAYS.toNanos(1);

  private record Upload(
      String name, long startedNanos, Instant started, Map<Integer, Path> parts) {}

  private final ObjectFolder folder;
  private final Map<String, Upload> uploads = new HashMap<>();

  MultipartUploads(ObjectFolder folder) {
    this.folder = folder;
  }

  synchronized String start(String name) throws IOException {
    long nowNanos = System.nanoTime();
    for (Map.Entry<String, Upload> old : Map.copyOf(uploads).entrySet()) {
      if (nowNanos - old.getValue().startedNanos > ABANDONED_AFTER_NANOS) {
        abort(old.getKey(), old.getValue().name);
      }
    }
    String id = UUID.randomUUID().toString();
    uploads.put(id, new Upload(name, nowNanos, Instant.now(), new HashMap<>()));
    return id;
  }

  /** The answer to ListMultipartUploads, on one page. */
  synchronized Xml list(String bucket, String prefix) {
    Xml result = new Xml("ListMultipartUploadsResult").add("IsTruncated", false);
    uploads.forEach((id, upload) -> {
      if (upload.name.startsWith(bucket + "/" + prefix)) {
        result.add(
            new Xml("Upload")
                .add("Key", upload.name.substring(bucket.length() + 1))
                .add("UploadId", id)
                .add("Initiated", upload.started));
      }
    });
    return result;
  }

  /** Takes over a scratch file as a part, replacing any earlier one of that number. */
  synchronized void addPart(String id, String name, int number, Path body) throws IOException {
    Upload upload = find(id, name);
    Path replaced = upload.parts.put(number, Files.move(body, folder.newScratchPath()));
    if (replaced != null) {
      Files.delete(replaced);
    }
  }

  BlobInfo complete(String id, String name, List<Integer> numbers) throws IOException {
    List<Path> parts = partsOf(id, name, numbers);
    Path whole = folder.newScratchPath();
    try (FileChannel target = FileChannel.open(whole, CREATE_NEW, WRITE)) {
      for (Path part : parts) {
        try (FileChannel source = FileChannel.open(part)) {
          for (long done = 0; done < source.size(); ) {
            done += source.transferTo(done, source.size() - done, target);
          }
        }
      }
      BlobInfo info = folder.publish(whole, name);
      abort(id, name);
      return info;
    } finally {
      Files.deleteIfExists(whole);
    }
  }

  synchronized void abort(String id, String name) throws IOException {
    Upload upload = find(id, name);
    uploads.remove(id);
    for (Path part : upload.parts.values()) {
      Files.delete(part);
    }
  }

  private synchronized List<Path> partsOf(String id, String name, List<Integer> numbers)
      throws IOException {
    Upload upload = find(id, name);
    if (numbers.isEmpty() || !numbers.equals(numbers.stream().distinct().sorted().toList())) {
      throw new S3Error(400, "InvalidPartOrder", "List at least one part, in ascending order");
    }
    List<Path> parts = new ArrayList<>();
    for (int number : numbers) {
      Path part = upload.parts.get(number);
      if (part == null) {
        throw new S3Error(400, "InvalidPart", "Part " + number + " was never uploaded");
      }
      if (number != numbers.getLast() && Files.size(part) < BlobUpload.MIN_PART_BYTES) {
        throw new S3Error(400, "EntityTooSmall", "Only the last part may be under 5 MiB");
      }
      parts.add(part);
    }
    return parts;
  }

  private Upload find(String id, String name) {
    Upload upload = uploads.get(id);
    if (upload == null || !upload.name.equals(name)) {
      throw new S3Error(404, "NoSuchUpload", "There is no upload " + id + " of " + name);
    }
    return upload;
  }
}
