package keystone.blob.service;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keystone.blob.BlobInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes each whole request to what carries it out, and turns failures into S3's errors. */
final class Operations {
  private static final Logger LOG = LoggerFactory.getLogger(Operations.class);

  private final ObjectFolder folder;
  private final FaultInjector faults;
  private final Traffic traffic;
  private final Executor diskThreads;
  private final ObjectReads reads;
  private final ObjectWrites writes;
  private final BucketQueries queries;

  Operations(ObjectFolder folder, FaultInjector faults, Traffic traffic, Executor diskThreads) {
    this.folder = folder;
    this.faults = faults;
    this.traffic = traffic;
    this.diskThreads = diskThreads;
    this.reads = new ObjectReads(folder, traffic);
    MultipartUploads uploads = new MultipartUploads(folder);
    this.writes = new ObjectWrites(folder, uploads, traffic);
    this.queries = new BucketQueries(uploads);
  }

  /** Called on a request's head. Returns where its body goes, or null if it changes no object. */
  @Nullable IncomingBody admit(S3Request request) throws IOException {
    if (request.isControl()) {
      return null;
    }
    if (faults.drawError()) {
      traffic.injectedErrors.increment();
      throw new S3Error(503, "SlowDown", "Please reduce your request rate");
    }
    boolean reading =
        request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
    return reading ? null : new IncomingBody(folder.newScratchPath(), request.headers());
  }

  /** Answers a request without a body, on the calling thread. */
  Reply read(S3Request request) {
    try {
      if (request.isControl()) {
        return control(request);
      }
      if (request.method().equals(HttpMethod.HEAD)) {
        return request.key().isEmpty() ? Reply.empty(200) : reads.head(request);
      }
      return request.key().isEmpty()
          ? queries.answer(request).orElseGet(() -> reads.list(request))
          : reads.get(request);
    } catch (IOException | RuntimeException e) {
      return failure(e);
    }
  }

  /** Answers a request with a body on a disk thread, and disposes of the body. */
  CompletableFuture<Reply> write(S3Request request, IncomingBody body) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (body) {
            return writes.apply(request, body);
          } catch (IOException | RuntimeException e) {
            return failure(e);
          }
        },
        diskThreads);
  }

  static Reply failure(Exception e) {
    if (e instanceof S3Error refusal) {
      return refusal.toReply();
    }
    if (e instanceof IllegalArgumentException) {
      return S3Error.invalid(String.valueOf(e.getMessage())).toReply();
    }
    LOG.warn("A request failed", e);
    return new S3Error(500, "InternalError", e.toString()).toReply();
  }

  private Reply control(S3Request request) {
    if (request.bucket().equals("_stats")) {
      LongSummaryStatistics sizes =
          folder.from("").stream().mapToLong(BlobInfo::sizeBytes).summaryStatistics();
      return Reply.text(200, "application/json", traffic.toJson(sizes.getCount(), sizes.getSum()));
    }
    if (request.bucket().equals("_faults") && request.method().equals(HttpMethod.PUT)) {
      Faults old = faults.faults();
      faults.set(
          new Faults(
              request.number("medianLatencyMillis", old.medianLatencyMillis()),
              request.number("p99LatencyMillis", old.p99LatencyMillis()),
              (long) request.number("bytesPerSecond", (double) old.bytesPerSecond()),
              request.number("errorRate", old.errorRate())));
      return Reply.text(200, "text/plain", faults.faults() + "\n");
    }
    throw S3Error.notImplemented(request.method() + " /" + request.bucket());
  }
}
