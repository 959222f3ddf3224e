package keystone.bulk.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import keystone.blob.service.BlobServer;
import keystone.blob.service.BlobSettings;
import keystone.store.history.HistoryLayout;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The first of two endpoints' name leads to the second's server for a while, in a bucket that has
 * recorded no places, as release 0.3.0 left it (B10).
 */
final class UnrecordedEndpointsTest {
  private static final int ALL = Integer.MAX_VALUE;
  private static final long ID = 0xa;

  private final BackedUpCluster cluster = new BackedUpCluster(ID);
  private final Queue<Socket> clients = new ConcurrentLinkedQueue<>();
  private BlobServer one;
  private BlobServer two;
  private ServerSocket name;
  private BlobStore direct;
  private BlobStore byName;
  private boolean misleads;

  /** A request that matches drops every connection, and the name then leads to the other server. */
  private @Nullable String turningPoint;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    one = BlobServer.start(BlobSettings.loopback(folder.resolve("one")));
    two = BlobServer.start(BlobSettings.loopback(folder.resolve("two")));
    name = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(this::accept);
    direct = open(one.endpoint());
    byName = open(URI.create("http://127.0.0.1:" + name.getLocalPort()));
    cluster.holding(IntStream.range(0, 16).toArray());
  }

  @AfterEach
  void stop() throws IOException {
    direct.close();
    byName.close();
    name.close();
    one.close();
    two.close();
  }

  @Test
  void aRestoreTakesTheLatestBackupAlthoughItsFirstListingsLackIt() {
    backUpWithDescriptionOn(1, "monday");
    long latest = backUpWithDescriptionOn(0, "tuesday");
    removePlaces();
    lead(true, "GET \\S+\\.seg .*");

    assertThat(cluster.checkLatest(byName)).isEqualTo(latest);
  }

  @Test
  void aBackupPutsNoPlaceOnTheWrongServer() {
    long made = cluster.backUp(direct, "monday", ALL).version();
    removePlaces();
    lead(false, "PUT .*");

    assertThat(catchThrowable(() -> cluster.backUp(byName, "tuesday", ALL)))
        .hasMessageContaining("may be another store");

    assertThat(cluster.check(direct, "monday")).isEqualTo(made);
    assertThat(cluster.backUp(direct, "tuesday", ALL).missing()).isZero();
  }

  /** Nothing tells two empty servers apart, or either from two addresses of one. */
  @Test
  void aFirstBackupThatWentToOneServerIsSpreadByTheNext() {
    lead(false, "PUT .*");
    long monday = cluster.backUp(byName, "monday", ALL).version();

    long tuesday = cluster.backUp(direct, "tuesday", ALL).version();

    assertThat(cluster.check(direct, "monday")).isEqualTo(monday);
    assertThat(cluster.check(direct, "tuesday")).isEqualTo(tuesday);
    assertThat(catchThrowable(() -> cluster.backUp(byName, "friday", ALL)))
        .hasMessageContaining("was not endpoint 1 of 2");
  }

  @Test
  void placesThatWereSwappedAreWrittenAgainWhileThereIsNothingElse() {
    S3Settings inReverse = S3Settings.local(List.of(two.endpoint(), one.endpoint()));
    try (BlobStore swapped = S3BlobStore.open(inReverse);
        EndpointList endpoints = new EndpointList(swapped)) {
      endpoints.establish(new BucketContents(swapped), _ -> true);
    }

    long made = cluster.backUp(direct, "monday", ALL).version();

    assertThat(cluster.check(direct, "monday")).isEqualTo(made);
    try (BlobStore swapped = S3BlobStore.open(inReverse)) {
      assertThat(catchThrowable(() -> cluster.backUp(swapped, "tuesday", ALL)))
          .hasMessageContaining("was not endpoint 1 of 2");
    }
  }

  @Test
  void noBackupIsTakenForTheLatestIfAnEndpointShowsNothingOfItsOwn() {
    cluster.holding(
        IntStream.range(0, 16)
            .mapToObj(cluster::name)
            .filter(object -> Endpoint.indexOf(object, 2) == 1)
            .toList());
    long monday = backUpWithDescriptionOn(1, "monday");
    backUpWithDescriptionOn(0, "tuesday");
    removePlaces();
    lead(true, "NEVER");

    assertThat(catchThrowable(() -> cluster.checkLatest(byName)))
        .hasMessageContaining("may be another store");
    assertThat(cluster.check(byName, "monday")).isEqualTo(monday);
  }

  private long backUpWithDescriptionOn(int endpoint, String backup) {
    HistoryLayout layout = new HistoryLayout(ID, 0);
    while (Endpoint.indexOf(layout.description(cluster.version + 1, cluster.version + 1, 7), 2)
        != endpoint) {
      cluster.version++;
    }
    return cluster.backUp(direct, backup, ALL).version();
  }

  private void removePlaces() {
    for (Endpoint endpoint : direct.endpoints()) {
      try (BlobStore store = endpoint.store()) {
        store.recognizeBy(null, false);
        store.list("history/endpoints/").join().forEach(each -> store.delete(each.name()).join());
      }
    }
  }

  private BlobStore open(URI first) {
    return S3BlobStore.open(S3Settings.local(List.of(first, two.endpoint())));
  }

  private synchronized void lead(boolean astray, String until) {
    misleads = astray;
    turningPoint = until;
  }

  private void accept() {
    try {
      while (true) {
        connect(name.accept());
      }
    } catch (IOException e) {
      // The test has ended.
    }
  }

  private synchronized void connect(Socket client) throws IOException {
    clients.add(client);
    Socket server =
        new Socket(InetAddress.getLoopbackAddress(), (misleads ? two : one).endpoint().getPort());
    Thread.startVirtualThread(() -> relay(client, server));
    Thread.startVirtualThread(() -> relay(server, client));
  }

  private void relay(Socket from, Socket to) {
    byte[] bytes = new byte[1 << 16];
    try (from;
        to) {
      for (int count = from.getInputStream().read(bytes);
          count > 0 && !turnsAt(new String(bytes, 0, count, ISO_8859_1), from);
          count = from.getInputStream().read(bytes)) {
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException e) {
      // The other direction has ended first.
    }
  }

  private synchronized boolean turnsAt(String request, Socket from) throws IOException {
    if (turningPoint != null && request.matches("(?s)" + turningPoint)) {
      turningPoint = null;
      misleads = !misleads;
      for (Socket client : clients) {
        client.close();
      }
    }
    return from.isClosed();
  }
}
