package keystone.blob.s3;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * What stores and bucket policies differ in.
 *
 * @param encryption what each new object asks to be encrypted with, or null for the bucket's
 *     default
 * @param kmsKey the key for that, or null for the store's own
 */
public record S3Dialect(
    Addressing addressing,
    Checksum checksum,
    @Nullable String encryption,
    @Nullable String kmsKey) {
  static final String ENCRYPTION_HEADER = "x-amz-server-side-encryption";
  static final String KMS_KEY_HEADER = ENCRYPTION_HEADER + "-aws-kms-key-id";

  private static final List<String> ENCRYPTIONS = List.of("AES256", "aws:kms", "aws:kms:dsse");

  public static final S3Dialect USUAL = new S3Dialect(Addressing.PATH, Checksum.CRC32, null, null);

  /** Where in a URL the bucket is named. */
  public enum Addressing {
    PATH,
    HOST
  }

  /** The server refuses a body that was damaged on the way, before the log is cut on its word. */
  public enum Checksum {
    CRC32("x-amz-checksum-crc32"),
    MD5("content-md5");

    final String header;

    Checksum(String header) {
      this.header = header;
    }

    String of(ByteBuffer content) {
      return Base64.getEncoder()
          .encodeToString(this == MD5 ? Signature.digest("MD5", content) : crc32(content));
    }

    private static byte[] crc32(ByteBuffer content) {
      CRC32 crc = new CRC32();
      crc.update(content.duplicate());
      return ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
    }
  }

  public S3Dialect {
    if (encryption != null && !ENCRYPTIONS.contains(encryption)) {
      throw new IllegalArgumentException("the encryption must be one of " + ENCRYPTIONS);
    }
    if (kmsKey != null && (encryption == null || !encryption.startsWith("aws:kms"))) {
      throw new IllegalArgumentException("a KMS key needs the encryption aws:kms");
    }
    if (kmsKey != null && !kmsKey.matches("\\p{Graph}+")) {
      throw new IllegalArgumentException("a KMS key is an id, an alias or an ARN");
    }
  }
}
