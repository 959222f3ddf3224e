package keystone.monitor.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What an HTTP port serves. It is called on the port's loop. */
public interface Site {
  /**
   * A whole request.
   *
   * @param anonymous whether it came over TLS from a client that showed no certificate
   * @param allowance what a large body was read under
   * @param abandoned completes if the client goes away before it is answered
   * @param ended completes once the reply has been sent, or could not be
   */
  record Request(
      String clientHost,
      boolean anonymous,
      HttpMethod method,
      String path,
      HttpHeaders headers,
      byte[] body,
      @Nullable Allowance allowance,
      CompletableFuture<?> abandoned,
      CompletableFuture<?> ended) {
    /** In lower case, and without its parameters. Empty if there is none. */
    public String contentType() {
      return headers
          .get(HttpHeaderNames.CONTENT_TYPE, "")
          .split(";", 2)[0]
          .strip()
          .toLowerCase(Locale.ROOT);
    }

    Request with(byte[] whole, @Nullable Allowance given) {
      return new Request(
          clientHost, anonymous, method, path, headers, whole, given, abandoned, ended);
    }
  }

  /** Says whether a body may grow to a size: with nothing, or else with the refusal. */
  interface Allowance {
    Optional<Reply> refusalOf(long bytes);
  }

  /** Asked, with a request that lacks its body, if that is larger than anyone may send. */
  default CompletableFuture<Allowance> allowanceFor(Request head) {
    return CompletableFuture.completedFuture(_ ->
        Optional.of(
            Reply.text(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "The request is too large")));
  }

  CompletableFuture<Reply> answer(Request request);

  /** Comes before any reply but a success is sent, whoever made that reply. */
  default void refused(Request head, boolean hasAllHeaders) {}
}
