package keystone.blob.service;

import static io.netty.handler.codec.http.HttpHeaderNames.ETAG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import keystone.blob.BlobInfo;

/**
 * PutObject, DeleteObject and the multipart calls. These wait for the disk, so they never run on an
 * event loop, and an object is durable before its reply exists.
 */
final class ObjectWrites {
  private static final Pattern PART_NUMBER = Pattern.compile("<PartNumber>(\\d{1,5})</PartNumber>");
  private static final int MAX_PARTS = 10_000;
  private static final int MAX_PART_LIST_BYTES = 4 << 20;
  private static final Set<String> KNOWN_PARAMETERS =
      Set.of("uploads", "uploadId", "partNumber", "x-id");
  private static final List<String> UNSUPPORTED_HEADERS =
      List.of("x-amz-copy-source", "if-match", "if-none-match");

  private final ObjectFolder folder;
  private final MultipartUploads uploads;
  private final Traffic traffic;

  ObjectWrites(ObjectFolder folder, MultipartUploads uploads, Traffic traffic) {
    this.folder = folder;
    this.uploads = uploads;
    this.traffic = traffic;
  }

  Reply apply(S3Request request, IncomingBody body) throws IOException {
    refuseWhatWouldBeMisread(request);
    return switch (request.method().name()) {
      case "PUT" -> request.key().isEmpty() ? Reply.empty(200) : put(request, body);
      case "POST" -> request.has("uploads") ? startUpload(request) : completeUpload(request, body);
      case "DELETE" -> delete(request);
      default -> throw S3Error.notImplemented(request.method().name());
    };
  }

  /** Taken for a plain put, a copy or a change of tags would replace the object's bytes. */
  private static void refuseWhatWouldBeMisread(S3Request request) {
    for (String parameter : request.parameters().keySet()) {
      if (!KNOWN_PARAMETERS.contains(parameter)) {
        throw S3Error.notImplemented("?" + parameter);
      }
    }
    for (String header : UNSUPPORTED_HEADERS) {
      if (request.headers().contains(header)) {
        throw S3Error.notImplemented(header);
      }
    }
  }

  private Reply put(S3Request request, IncomingBody body) throws IOException {
    traffic.puts.increment();
    traffic.putBytes.add(body.sizeBytes());
    if (!request.has("uploadId")) {
      BlobInfo info = folder.publish(body.verify(), request.name());
      return Reply.empty(200).with(ETAG, ObjectReads.entityTag(info));
    }
    int number = (int) request.number("partNumber", 0);
    if (number < 1 || number > MAX_PARTS) {
      throw S3Error.invalid("partNumber must be from 1 to " + MAX_PARTS);
    }
    uploads.addPart(uploadId(request), request.name(), number, body.verify());
    return Reply.empty(200).with(ETAG, "\"part-" + number + "\"");
  }

  private Reply startUpload(S3Request request) throws IOException {
    return Reply.xml(
        200,
        describe("InitiateMultipartUploadResult", request)
            .add("UploadId", uploads.start(request.name())));
  }

  private Reply completeUpload(S3Request request, IncomingBody body) throws IOException {
    if (body.sizeBytes() > MAX_PART_LIST_BYTES) {
      throw S3Error.invalid("The list of parts is too long");
    }
    List<Integer> numbers =
        PART_NUMBER
            .matcher(Files.readString(body.verify(), ISO_8859_1))
            .results()
            .map(match -> Integer.parseInt(match.group(1)))
            .toList();
    BlobInfo info = uploads.complete(uploadId(request), request.name(), numbers);
    return Reply.xml(
        200,
        describe("CompleteMultipartUploadResult", request)
            .add("ETag", ObjectReads.entityTag(info)));
  }

  private Reply delete(S3Request request) throws IOException {
    if (request.key().isEmpty()) {
      throw S3Error.notImplemented("DeleteBucket");
    }
    if (request.has("uploadId")) {
      uploads.abort(uploadId(request), request.name());
    } else {
      traffic.deletes.increment();
      folder.delete(request.name());
    }
    return Reply.empty(204);
  }

  private static String uploadId(S3Request request) {
    return request.parameter("uploadId", "");
  }

  private static Xml describe(String root, S3Request request) {
    return new Xml(root).add("Bucket", request.bucket()).add("Key", request.key());
  }
}
