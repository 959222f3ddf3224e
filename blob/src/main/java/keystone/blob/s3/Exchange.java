package keystone.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.blob.BlobException;
import keystone.blob.BlobException.Kind;
import org.jspecify.annotations.Nullable;

/** One attempt at a ranged GET, a PUT or a DELETE, and its answer as that arrives. */
final class Exchange extends Call {
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>([\\w.]+)</Code>");
  private static final int MAX_ERROR_BYTES = 4096;

  /** A request's body. Its digest is taken once, by the thread that asks and not by the loop. */
  private record Content(ByteBuffer bytes, String digest) {
    static final Content NONE = of(ByteBuffer.allocate(0));

    static Content of(ByteBuffer bytes) {
      return new Content(bytes, Signature.payloadOf(bytes));
    }
  }

  final String name;
  private final HttpMethod method;
  private final String query;
  private final Content content;
  private final long offset;
  private final int length;
  private @Nullable String location;
  private String entityTag = "";
  private @Nullable Long storeEpochMillis;
  private boolean skewed;
  private byte[] body = new byte[0];
  private int receivedBytes;

  private Exchange(
      HttpMethod method, String name, String query, Content content, long offset, int length) {
    this.method = method;
    this.name = name;
    this.query = query;
    this.content = content;
    this.offset = offset;
    this.length = length;
  }

  /** The same request, with no answer yet. */
  Exchange again() {
    return new Exchange(method, name, query, content, offset, length);
  }

  static Exchange get(String name, long offset, int length) {
    return new Exchange(HttpMethod.GET, name, "", Content.NONE, offset, length);
  }

  static Exchange put(String name, ByteBuffer content) {
    return new Exchange(HttpMethod.PUT, name, "", Content.of(content), 0, 0);
  }

  /** Its result is the part's entity tag, in UTF-8. */
  static Exchange part(String name, String uploadId, int number, ByteBuffer content) {
    String query = "?partNumber=" + number + "&uploadId=" + Signature.encode(uploadId);
    return new Exchange(HttpMethod.PUT, name, query, Content.of(content), 0, 0);
  }

  static Exchange delete(String name) {
    return new Exchange(HttpMethod.DELETE, name, "", Content.NONE, 0, 0);
  }

  /** The head, which {@link #content} follows. */
  HttpRequest request(String path, S3Dialect dialect) {
    HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, path + query);
    request.headers().add(Signature.PAYLOAD_HEADER, content.digest);
    if (method.equals(HttpMethod.GET)) {
      request.headers().add(HttpHeaderNames.RANGE, "bytes=" + offset + "-" + (offset + length - 1));
    } else if (method.equals(HttpMethod.PUT)) {
      request.headers().add(HttpHeaderNames.CONTENT_LENGTH, content.bytes.remaining());
      request.headers().add(dialect.checksum().header, dialect.checksum().of(content.bytes));
      // A part is encrypted as the start of its upload has asked.
      if (query.isEmpty() && dialect.encryption() != null) {
        request.headers().add(S3Dialect.ENCRYPTION_HEADER, dialect.encryption());
      }
      if (query.isEmpty() && dialect.kmsKey() != null) {
        request.headers().add(S3Dialect.KMS_KEY_HEADER, dialect.kmsKey());
      }
    }
    return request;
  }

  @Override
  ByteBuffer content() {
    return content.bytes;
  }

  @Override
  boolean isRead() {
    return method.equals(HttpMethod.GET);
  }

  /** Throws if the server is about to send other bytes than those asked for. */
  @Override
  void onHead(HttpResponse head) {
    status = head.status().code();
    location = head.headers().get(HttpHeaderNames.LOCATION);
    entityTag = head.headers().get(HttpHeaderNames.ETAG, "");
    storeEpochMillis = isSuccess() ? null : head.headers().getTimeMillis(HttpHeaderNames.DATE);
    String range = head.headers().get(HttpHeaderNames.CONTENT_RANGE, "");
    boolean rightStart = status == 200 ? offset == 0 : range.startsWith("bytes " + offset + "-");
    if (carriesRange() && !rightStart) {
      throw ignoredRange();
    }
    body = new byte[carriesRange() ? length : MAX_ERROR_BYTES];
  }

  @Override
  void onBytes(ByteBuf bytes) {
    int count = Math.min(bytes.readableBytes(), body.length - receivedBytes);
    if (carriesRange() && count < bytes.readableBytes()) {
      throw ignoredRange();
    }
    bytes.readBytes(body, receivedBytes, count);
    receivedBytes += count;
  }

  @Override
  void onEnd(S3Errors errors, LongConsumer storeTime) {
    String answer = carriesRange() ? "" : new String(body, 0, receivedBytes, UTF_8);
    if (!isSuccess() || answer.contains("<Error>")) {
      Matcher found = ERROR_CODE.matcher(answer);
      String code = found.find() ? found.group(1) : "";
      if (code.equals(S3Errors.SKEWED) && storeEpochMillis != null) {
        skewed = true;
        storeTime.accept(storeEpochMillis);
      }
      result.completeExceptionally(errors.ofStatus(name, status, code, location));
    } else if (receivedBytes < length) {
      result.completeExceptionally(BlobException.truncated(name, offset + length));
    } else {
      result.complete(query.isEmpty() ? body : entityTag.getBytes(UTF_8));
    }
  }

  /** Whether the refusal has said where, or by what clock, to send it instead. */
  boolean isWorthRepeating() {
    return skewed || (status == 307 && location != null);
  }

  private boolean carriesRange() {
    return isSuccess() && isRead();
  }

  private BlobException ignoredRange() {
    return new BlobException(Kind.REJECTED, "the blob store ignored a range of " + name);
  }
}
