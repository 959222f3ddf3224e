package keystone.blob.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import software.amazon.awssdk.http.SdkHttpFullResponse;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/** A request that the SDK has made and signed. Its result is the body, whatever the status. */
final class SdkCall extends Call {
  private final SdkHttpRequest signed;
  private final ByteBuffer content;
  private final SdkHttpFullResponse.Builder answer = SdkHttpResponse.builder();
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  SdkCall(SdkHttpRequest signed, byte[] content) {
    this.signed = signed;
    this.content = ByteBuffer.wrap(content);
  }

  HttpRequest request() {
    String path = signed.encodedPath().isEmpty() ? "/" : signed.encodedPath();
    HttpRequest request =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(signed.method().name()),
            path + signed.encodedQueryParameters().map(query -> "?" + query).orElse(""));
    signed.forEachHeader(request.headers()::add);
    return request;
  }

  SdkHttpResponse head() {
    return answer.statusCode(status).build();
  }

  @Override
  ByteBuffer content() {
    return content;
  }

  @Override
  boolean isRead() {
    return false;
  }

  @Override
  void onHead(HttpResponse head) {
    status = head.status().code();
    head.headers().forEach(header -> answer.appendHeader(header.getKey(), header.getValue()));
    answer.statusText(head.status().reasonPhrase());
  }

  @Override
  void onBytes(ByteBuf bytes) {
    body.writeBytes(ByteBufUtil.getBytes(bytes));
  }

  @Override
  void onEnd(S3Errors errors, LongConsumer storeTime) {
    result.complete(body.toByteArray());
  }
}
