package keystone.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** AWS Signature Version 4, for both the side that signs and the side that checks. One thread. */
public final class Signature {
  public static final String ALGORITHM = "AWS4-HMAC-SHA256";
  public static final String DATE_HEADER = "x-amz-date";
  public static final String PAYLOAD_HEADER = "x-amz-content-sha256";
  public static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private static final String EMPTY_DIGEST = digestOf(ByteBuffer.allocate(0));

  private final String secretKey;
  private final MessageDigest sha256 = newDigest();
  private final Mac hmac;
  private String keyScope = "";

  public Signature(String secretKey) {
    this.secretKey = secretKey;
    try {
      hmac = Mac.getInstance("HmacSHA256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  public static MessageDigest newDigest() {
    return newDigest("SHA-256");
  }

  private static MessageDigest newDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + algorithm, e);
    }
  }

  /** The payload header of a request with this body. */
  static String payloadOf(ByteBuffer body) {
    return body.hasRemaining() ? digestOf(body) : EMPTY_DIGEST;
  }

  private static String digestOf(ByteBuffer body) {
    return HexFormat.of().formatHex(digest("SHA-256", body));
  }

  static byte[] digest(String algorithm, ByteBuffer body) {
    MessageDigest digest = newDigest(algorithm);
    digest.update(body.duplicate());
    return digest.digest();
  }

  /**
   * The signature of a request that has its date and payload headers.
   *
   * @param scope {@code day/region/s3/aws4_request}
   * @param signed the names of the headers that it covers, in order
   */
  public String of(HttpRequest request, String scope, List<String> signed) {
    if (!scope.equals(keyScope)) {
      deriveKey(scope);
    }
    QueryStringDecoder uri = new QueryStringDecoder(request.uri());
    StringJoiner canonical = new StringJoiner("\n");
    canonical.add(request.method().name()).add(uri.rawPath()).add(canonicalQuery(uri.parameters()));
    for (String header : signed) {
      canonical.add(header + ":" + String.join(",", request.headers().getAll(header)));
    }
    canonical.add("").add(String.join(";", signed)).add(request.headers().get(PAYLOAD_HEADER));
    String digest = HexFormat.of().formatHex(sha256.digest(canonical.toString().getBytes(UTF_8)));
    String text = String.join("\n", ALGORITHM, request.headers().get(DATE_HEADER), scope, digest);
    return HexFormat.of().formatHex(hmac.doFinal(text.getBytes(UTF_8)));
  }

  private static String canonicalQuery(Map<String, List<String>> parameters) {
    StringJoiner query = new StringJoiner("&");
    new TreeMap<>(parameters)
        .forEach((name, values) ->
            values.forEach(value -> query.add(encode(name) + "=" + encode(value))));
    return query.toString();
  }

  static String encode(String text) {
    return URLEncoder.encode(text, UTF_8)
        .replace("+", "%20")
        .replace("*", "%2A")
        .replace("%7E", "~");
  }

  private void deriveKey(String scope) {
    useKey(("AWS4" + secretKey).getBytes(UTF_8));
    for (String part : scope.split("/", -1)) {
      useKey(hmac.doFinal(part.getBytes(UTF_8)));
    }
    keyScope = scope;
  }

  private void useKey(byte[] key) {
    try {
      hmac.init(new SecretKeySpec(key, "HmacSHA256"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HMAC takes any key", e);
    }
  }
}
