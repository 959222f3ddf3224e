package keystone.monitor.page;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.monitor.http.Reply;

/** The page's requests and replies. A record's components name its fields, as in types.d.ts. */
final class Json {
  static final String TYPE = "application/json";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private record Failure(String code, String message) {}

  private Json() {}

  static Reply reply(Object value) {
    return reply(HttpResponseStatus.OK, value);
  }

  static Reply failure(KeystoneException failure) {
    return reply(
        Reply.statusOf(failure), new Failure(failure.code().status(), failure.getMessage()));
  }

  /** A field of the object that a request holds. */
  static String text(byte[] body, String field) {
    String value;
    try {
      value = MAPPER.readTree(body).path(field).textValue();
    } catch (IOException e) {
      throw new KeystoneException(ErrorCode.INVALID_REQUEST, "The request is not JSON", e);
    }
    if (value == null) {
      throw new KeystoneException(ErrorCode.INVALID_REQUEST, "The request has no text " + field);
    }
    return value;
  }

  private static Reply reply(HttpResponseStatus status, Object value) {
    try {
      return new Reply(
          status, TYPE, MAPPER.writeValueAsString(value).getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
