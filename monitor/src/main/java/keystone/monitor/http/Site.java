package keystone.monitor.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;

/** What an HTTP port serves. It is called on the port's loop. */
public interface Site {
  /**
   * A whole request.
   *
   * @param anonymous whether it came over TLS from a client that showed no certificate
   * @param abandoned completes if the client goes away before it is answered
   */
  record Request(
      String clientHost,
      boolean anonymous,
      HttpMethod method,
      String path,
      HttpHeaders headers,
      byte[] body,
      CompletableFuture<?> abandoned) {}

  CompletableFuture<Reply> answer(Request request);
}
