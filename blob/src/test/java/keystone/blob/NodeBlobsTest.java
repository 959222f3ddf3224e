package keystone.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.cache.Rank;
import keystone.blob.s3.S3Settings;
import keystone.blob.service.BlobServer;
import keystone.blob.service.BlobSettings;
import keystone.blob.service.Faults;
import keystone.wire.netty.NettyLoop;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The whole stack, on real threads, sockets and files, over a service that throttles. */
class NodeBlobsTest extends BlobStoreContract {
  private final NettyLoop readLoop = new NettyLoop("read");
  private BlobServer server;
  private NodeBlobs blobs;
  private Path cacheFolder;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    server = BlobServer.start(BlobSettings.loopback(folder.resolve("service")));
    cacheFolder = folder.resolve("cache");
    server.setFaults(new Faults(1, 5, 0, 0.01));
    blobs = NodeBlobs.open(S3Settings.local(List.of(server.endpoint())), cacheFolder, 64 << 20);
    blobs.attach(List.of(readLoop));
  }

  @AfterEach
  void stop() throws IOException {
    readLoop.close();
    blobs.close();
    server.close();
  }

  @Override
  protected BlobStore store() {
    return blobs.store();
  }

  @Test
  void aKeptObjectOutlastsTheService() throws IOException {
    byte[] content = kept(1_000_001);
    server.close();
    assertThat(get("kept", 3, 999_998).join()).isEqualTo(Arrays.copyOfRange(content, 3, 1_000_001));
  }

  @Test
  void aNodeWithNoCacheDeletesItsEarlierOne() throws IOException {
    var _ = kept(1_000_001);
    readLoop.close();
    blobs.close();
    assertThat(cacheFolder).isNotEmptyDirectory();

    blobs = NodeBlobs.open(S3Settings.local(List.of(server.endpoint())), cacheFolder, 0);

    assertThat(cacheFolder).isEmptyDirectory();
  }

  @Test
  void manySmallReadsAtOnceComeFromTheDisk() throws IOException {
    byte[] content = kept(1_000_001);
    server.close();
    checkSmallReads(content, 1500);
  }

  @Test
  void smallReadsOfDamagedOrDeletedFilesComeFromTheService() throws IOException {
    byte[] content = kept(1_000_001);
    try (Stream<Path> listed = Files.list(cacheFolder)) {
      List<Path> files = listed.toList();
      Files.write(files.get(0), new byte[100_000], StandardOpenOption.WRITE);
      Files.write(files.get(1), new byte[5000]);
      Files.delete(files.get(2));
    }
    checkSmallReads(content, 100);
  }

  /** Its deadline is the latest, so only its priority can save it. */
  @Test
  void aLookupIsAnsweredWhileQueriesAreRefused() throws IOException {
    byte[] content = kept(1_000_001);
    server.close();
    List<CompletableFuture<byte[]>> queries = new ArrayList<>();
    CompletableFuture<byte[]> lookup =
        onReadLoop(() -> {
          for (int i = 0; i < 10_000; i++) {
            queries.add(blobs.store().get("kept", i, 1, Urgency.query(60_000 + i)));
          }
          return read(7, 1, Priority.LOOKUP);
        });
    assertThat(lookup.join()).containsExactly(content[7]);
    assertThat(queries.getFirst().join()).containsExactly(content[0]);
    assertThat(queries.getLast()).failsWithin(Duration.ofMinutes(1));
  }

  @Test
  void readsOfOnePageAreAnsweredWhicheverOfThemAreWithdrawn() throws IOException {
    byte[] content = kept(1_000_001);
    server.close();
    List<CompletableFuture<byte[]>> reads =
        onReadLoop(() -> {
          List<CompletableFuture<byte[]>> all =
              IntStream.range(0, 1000).mapToObj(i -> read(i * 1000L, 9, Priority.QUERY)).toList();
          IntStream.range(0, 1000).filter(i -> i % 7 < 5).forEach(i -> all.get(i).cancel(false));
          return all;
        });

    for (int i = 0; i < 1000; i++) {
      CompletableFuture<byte[]> read = reads.get(i);
      long offset = i * 1000L;
      byte[] bytes =
          (read.isCancelled() ? onReadLoop(() -> read(offset, 9, Priority.QUERY)) : read).join();
      assertThat(bytes).isEqualTo(Arrays.copyOfRange(content, i * 1000, i * 1000 + 9));
    }
  }

  private <T> T onReadLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, readLoop).join();
  }

  private CompletableFuture<byte[]> read(long offset, int length, Priority priority) {
    return blobs.store().get("kept", offset, length, new Urgency(priority, 600_000));
  }

  private byte[] kept(int sizeBytes) {
    byte[] content = randomBytes(sizeBytes);
    blobs.scheduler().put("kept", ByteBuffer.wrap(content), Priority.BACKGROUND).join();
    blobs.store().keep("kept", content.length, Rank.SERVED).join();
    return content;
  }

  private void checkSmallReads(byte[] content, int count) {
    int step = (content.length - 5000) / count;
    List<CompletableFuture<byte[]>> reads =
        onReadLoop(() ->
            IntStream.range(0, count)
                .mapToObj(i -> read((long) i * step, 1 + i * 37 % 5000, Priority.QUERY))
                .toList());
    for (int i = 0; i < count; i++) {
      assertThat(reads.get(i).join())
          .isEqualTo(Arrays.copyOfRange(content, i * step, i * step + 1 + i * 37 % 5000));
    }
  }
}
