package keystone.monitor.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import keystone.model.KeystoneException;

/** An answer to an HTTP request. */
public record Reply(
    HttpResponseStatus status, String contentType, ByteBuf body, Map<String, String> headers) {
  public Reply(HttpResponseStatus status, String contentType, byte[] body) {
    this(status, contentType, Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(body)), Map.of());
  }

  /** Sending a view leaves the reply whole, so one that was made of an array can be sent again. */
  @Override
  public ByteBuf body() {
    return body.duplicate();
  }

  public Reply withHeaders(Map<String, String> others) {
    return new Reply(status, contentType, body, others);
  }

  public static HttpResponseStatus statusOf(KeystoneException failure) {
    return switch (failure.code()) {
      case UNAUTHORIZED, SIGN_IN_EXPIRED, TOKEN_EXPIRED -> HttpResponseStatus.UNAUTHORIZED;
      case FORBIDDEN, PASSWORD_EXPIRED -> HttpResponseStatus.FORBIDDEN;
      case DATABASE_NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
      default ->
          failure.code().isTransient()
              ? HttpResponseStatus.SERVICE_UNAVAILABLE
              : HttpResponseStatus.BAD_REQUEST;
    };
  }

  public static Reply text(HttpResponseStatus status, String line) {
    return new Reply(
        status, "text/plain; charset=utf-8", (line + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
