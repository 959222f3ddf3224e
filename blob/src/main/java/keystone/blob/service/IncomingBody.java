package keystone.blob.service;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import keystone.blob.s3.Signature;
import org.jspecify.annotations.Nullable;

/**
 * A request's body, on its way into a scratch file. It is written on the connection's event loop:
 * the writes only reach the page cache, and a full one pushes back on the sender.
 */
final class IncomingBody implements AutoCloseable {
  private static final long MAX_BYTES = 5L << 30;
  private static final Pattern SHA_256 = Pattern.compile("\\p{XDigit}{64}");

  private final Path path;
  private @Nullable FileChannel file;
  private final HttpHeaders headers;
  private final @Nullable AwsChunkedDecoder chunks;
  private final CRC32 checksum = new CRC32();
  private final MessageDigest digest = Signature.newDigest();

  /** What the request's signature covers. A trailer, which it does not cover, cannot replace it. */
  private final String payload;

  private long sizeBytes;

  IncomingBody(Path path, HttpHeaders headers) {
    this.path = path;
    this.headers = headers;
    this.payload = headers.get(Signature.PAYLOAD_HEADER, "");
    boolean chunked =
        payload.startsWith("STREAMING-")
            || headers.containsValue("content-encoding", "aws-chunked", true);
    this.chunks = chunked ? new AwsChunkedDecoder(this::store, headers) : null;
  }

  void append(ByteBuf bytes) throws IOException {
    if (chunks == null) {
      store(bytes);
    } else {
      chunks.decode(bytes);
    }
  }

  /** Checks the whole body against what its sender said of it, and returns the file. */
  Path verify() throws IOException {
    String declaredBytes = headers.get("x-amz-decoded-content-length");
    if ((chunks != null && !chunks.isComplete())
        || (declaredBytes != null && !declaredBytes.equals(Long.toString(sizeBytes)))) {
      throw new S3Error(400, "IncompleteBody", "The body is not as long as declared");
    }
    String declaredChecksum = headers.get("x-amz-checksum-crc32");
    byte[] actual = ByteBuffer.allocate(4).putInt((int) checksum.getValue()).array();
    if (declaredChecksum != null
        && !declaredChecksum.equals(Base64.getEncoder().encodeToString(actual))) {
      throw new S3Error(400, "BadDigest", "The body does not match its CRC32");
    }
    if (SHA_256.matcher(payload).matches()
        && !payload.equalsIgnoreCase(HexFormat.of().formatHex(digest.digest()))) {
      throw new S3Error(
          400, "XAmzContentSHA256Mismatch", "The body is not the one that was signed");
    }
    file();
    return path;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Deletes the scratch file, unless it has been moved into place. */
  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      Files.deleteIfExists(path);
    }
  }

  /** Made on first use, since a delete has no body. */
  private FileChannel file() throws IOException {
    if (file == null) {
      file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }
    return file;
  }

  private void store(ByteBuf bytes) throws IOException {
    sizeBytes += bytes.readableBytes();
    if (sizeBytes > MAX_BYTES) {
      throw new S3Error(400, "EntityTooLarge", "One request carries at most 5 GiB");
    }
    ByteBuffer buffer = bytes.nioBuffer();
    checksum.update(buffer.duplicate());
    digest.update(buffer.duplicate());
    while (buffer.hasRemaining()) {
      file().write(buffer);
    }
  }
}
