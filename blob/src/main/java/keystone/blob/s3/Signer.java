package keystone.blob.s3;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Signs requests, and with them the digests of their bodies. For one thread. */
final class Signer {
  private static final String TOKEN_HEADER = "x-amz-security-token";

  /** Those of them that a request has are signed, in this order. */
  private static final List<String> SIGNED =
      List.of(
          S3Dialect.Checksum.MD5.header,
          "host",
          S3Dialect.Checksum.CRC32.header,
          Signature.PAYLOAD_HEADER,
          Signature.DATE_HEADER,
          TOKEN_HEADER,
          S3Dialect.ENCRYPTION_HEADER,
          S3Dialect.KMS_KEY_HEADER);

  private final String region;
  private String secretKey = "";
  private Signature signature = new Signature(secretKey);
  private long epochSecond = -1;
  private String timestamp = "";
  private String scope = "";

  Signer(String region) {
    this.region = region;
  }

  /** Adds the host, the time and the signature to a request that has its body's digest. */
  void sign(HttpRequest request, String host, Keys keys, long epochMillis) {
    if (!keys.secretKey().equals(secretKey)) {
      secretKey = keys.secretKey();
      signature = new Signature(secretKey);
    }
    if (epochMillis / 1000 != epochSecond) {
      epochSecond = epochMillis / 1000;
      timestamp = Signature.TIMESTAMP.format(Instant.ofEpochSecond(epochSecond));
      scope = String.join("/", timestamp.substring(0, 8), region, "s3", "aws4_request");
    }
    HttpHeaders headers = request.headers();
    headers.add("host", host).add(Signature.DATE_HEADER, timestamp);
    if (keys.sessionToken() != null) {
      headers.add(TOKEN_HEADER, keys.sessionToken());
    }
    List<String> signed = new ArrayList<>(SIGNED);
    signed.removeIf(name -> !headers.contains(name));
    headers.add(
        "authorization",
        Signature.ALGORITHM
            + " Credential="
            + keys.accessKey()
            + "/"
            + scope
            + ", SignedHeaders="
            + String.join(";", signed)
            + ", Signature="
            + signature.of(request, scope, signed));
  }
}
