package keystone.directory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keystone.directory.client.AdminClient;
import keystone.directory.client.ProxySession;
import keystone.runtime.FileDisk;
import keystone.wire.Address;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three real members, on JRaft, sockets and folders, with stand-in nodes and a real session. */
@Timeout(300)
final class DirectoryServerTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  @TempDir Path root;
  private final NettyLoop loop = new NettyLoop("clients");
  private final NettyNetwork network = new NettyNetwork(loop);
  private final Map<Integer, DirectoryServer> servers = new HashMap<>();
  private List<Address> members = List.of(freeAddress(), freeAddress(), freeAddress());
  private final AdminClient admin = new AdminClient(loop, network, members);
  private ProxySession session =
      new ProxySession(loop, network, members, null, () -> Long.MAX_VALUE);
  private long nextFreeId;
  private int snapshotSeconds = 1;

  @BeforeEach
  void startCluster() throws Exception {
    start(0, 1, 2);
    for (int i = 0; i < 3; i++) {
      var _ =
          new StandInNode(
              loop, network, new FileDisk(root.resolve("node" + i)), members, "node" + i, "");
    }
    leaseFreshIds();
    awaitAdmission();
  }

  @AfterEach
  void stopCluster() {
    servers.values().forEach(DirectoryServer::close);
    loop.close();
  }

  @Test
  void everyMemberInTurnReturnsWithAnEmptyFolder() throws Exception {
    for (int round = 0; round < 3; round++) {
      int leader = admin.status(LIMIT).join().leader();
      stop(leader);
      do {
        leaseFreshIds();
      } while (admin.status(LIMIT).join().absentMembers() == 0);
      FileUtils.deleteDirectory(folder(leader).toFile());
      start(leader);
      awaitAdmission();
      leaseFreshIds();
    }
  }

  @Test
  void anOldFolderAndALaggingMemberCannotOutvoteTheOnlyOneWithAnEntry() throws Exception {
    stop(0, 1, 2);
    FileUtils.copyDirectory(folder(0).toFile(), root.resolve("old").toFile());
    start(0, 1, 2);
    awaitAdmission();
    stop(1);
    leaseFreshIds();
    stop(0, 2);
    FileUtils.deleteDirectory(folder(0).toFile());
    FileUtils.moveDirectory(root.resolve("old").toFile(), folder(0).toFile());

    start(0, 1);
    assertThatThrownBy(() -> admin.status(Duration.ofSeconds(2)).join())
        .hasMessageContaining("no leader");
    start(2);
    leaseFreshIds();
  }

  @Test
  void aSurvivorStopsToCompareWhenTheOtherTwoRestart() throws Exception {
    stop(0, 1);
    FileUtils.deleteDirectory(folder(1).toFile());
    start(0, 1);
    leaseFreshIds();
  }

  @Test
  void snapshotsAndDamagedFilesLoseNothing() throws Exception {
    while (files(0, "state").isEmpty() || files(1, "state").isEmpty()) {
      leaseFreshIds();
    }
    leaseFreshIds();
    stop(0, 1, 2);
    for (Path file : files(1, "state")) {
      Files.write(file, new byte[] {1, 2, 3});
    }
    start(0, 1, 2);
    leaseFreshIds();
  }

  @Test
  void aFollowerThatFallsBehindTheCutLogCatchesUpFromASnapshot() throws Exception {
    int leader = admin.status(LIMIT).join().leader();
    int laggard = (leader + 1) % 3;
    SnapshotGate gate = restartBehindAGate(laggard);

    gate.shut = admin.status(LIMIT).join().leader() != laggard;
    while (gate.shut) {
      leaseFreshIds();
    }
    stop(leader);
    leaseFreshIds();
  }

  @Test
  void aFollowerThatGetsOnlyHeartbeatsIsNotReadyUntilItCatchesUp() throws Exception {
    int laggard = (admin.status(LIMIT).join().leader() + 1) % 3;
    SnapshotGate gate = restartBehindAGate(laggard);
    while (admin.status(LIMIT).join().leader() == laggard) {
      stop(laggard);
      startBehind(gate, laggard);
      awaitAdmission();
    }

    gate.starving = true;
    while (!obstacle(laggard).contains("lacks entries")) {
      leaseFreshIds();
    }
    while (admin.status(LIMIT).join().absentMembers() == 0) {
      leaseFreshIds();
    }
    gate.starving = false;
    while (!obstacle(laggard).isEmpty()) {
      leaseFreshIds();
    }
    stop((laggard + 1) % 3);
    leaseFreshIds();
  }

  @Test
  void aFollowerThatIsNeverFedEndsTheTerm() throws Exception {
    int laggard = (admin.status(LIMIT).join().leader() + 1) % 3;
    SnapshotGate gate = restartBehindAGate(laggard);
    while (admin.status(LIMIT).join().leader() == laggard) {
      stop(laggard);
      startBehind(gate, laggard);
      awaitAdmission();
    }

    gate.starving = true;
    while (gate.starving && admin.status(LIMIT).join().leader() != laggard) {
      leaseFreshIds();
    }
    stop((laggard + 1) % 3);
    leaseFreshIds();
  }

  /** No member takes a snapshot here, so only the appends themselves can feed it. */
  @Test
  void aReadmittedMemberIsFedByALeaderWhoseLogStartsBelowItsSnapshot() throws Exception {
    snapshotSeconds = 3_600;
    stop(0, 1, 2);
    start(0, 1, 2);
    awaitAdmission();
    int leader = admin.status(LIMIT).join().leader();
    int restarted = (leader + 1) % 3;

    stop(restarted);
    for (int i = 0; i < 20; i++) {
      leaseFreshIds();
    }
    start(restarted);
    while (!obstacle(restarted).isEmpty()) {
      leaseFreshIds();
    }
    stop((leader + 2) % 3);
    leaseFreshIds();
  }

  @Test
  void anOldSurvivorOfTwoEmptiedFoldersServesNothingUntilAGoodOneIsBack() throws Exception {
    stop(0);
    leaseFreshIds();
    stop(1, 2);
    FileUtils.moveDirectory(folder(1).toFile(), root.resolve("good").toFile());
    FileUtils.deleteDirectory(folder(2).toFile());

    start(0, 1, 2);
    while (!obstacle(0).contains("back in time")) {
      assertThatThrownBy(() -> admin.status(Duration.ofMillis(200)).join())
          .hasMessageContaining("no leader");
    }

    stop(1);
    FileUtils.deleteDirectory(folder(1).toFile());
    FileUtils.moveDirectory(root.resolve("good").toFile(), folder(1).toFile());
    start(1);
    leaseFreshIds();
  }

  @Test
  void aLostMemberIsReplacedAtAnotherAddress() throws Exception {
    stop(2);
    FileUtils.deleteDirectory(folder(2).toFile());
    leaseFreshIds();
    members = List.of(members.get(0), members.get(1), freeAddress());
    session = new ProxySession(loop, network, members, null, () -> Long.MAX_VALUE);
    stop(0, 1);
    start(0, 1, 2);
    leaseFreshIds();
    AdminClient told = new AdminClient(loop, network, members);
    while (told.status(LIMIT).join().absentMembers() > 0) {
      leaseFreshIds();
    }
    stop(0);
    leaseFreshIds();
  }

  @Test
  void aFolderIsRefusedByAGroupOfAnotherSize() {
    stop(0, 1, 2);
    DirectorySettings alone =
        new DirectorySettings(
            folder(0), members.getFirst(), members.subList(0, 1), new ClusterShape(8, 3));
    assertThatThrownBy(() -> DirectoryServer.start(alone)).hasMessageContaining("3 members, not 1");
  }

  private SnapshotGate restartBehindAGate(int laggard) throws Exception {
    SnapshotGate gate = new SnapshotGate(network, freeAddress());
    stop(laggard);
    network.listen(members.get(laggard), gate);
    startBehind(gate, laggard);
    while (files(laggard, "generation-1").size() == 1
        || admin.status(LIMIT).join().absentMembers() > 0) {
      leaseFreshIds();
    }
    return gate;
  }

  private void startBehind(SnapshotGate gate, int position) {
    servers.put(
        position,
        DirectoryServer.start(
            new DirectorySettings(
                folder(position), gate.member, members, position, new ClusterShape(8, 3), 1, 1)));
  }

  private String obstacle(int position) {
    return requireNonNull(servers.get(position)).obstacle().join().orElse("");
  }

  /** If the directory forgot an acknowledged entry, it would hand out the same ids again. */
  private void leaseFreshIds() throws Exception {
    CompletableFuture<CommandResult> result = new CompletableFuture<>();
    loop.execute(() -> session.submit(new SessionCommand.LeaseIds(10), result::complete));
    long first = result.get(LIMIT.toSeconds(), SECONDS).orThrow().value();
    assertThat(first).isGreaterThanOrEqualTo(nextFreeId);
    nextFreeId = first + 10;
  }

  private void awaitAdmission() throws Exception {
    while (admin.status(LIMIT).join().absentMembers() > 0) {
      leaseFreshIds();
    }
  }

  private List<Path> files(int member, String name) throws IOException {
    try (Stream<Path> all = Files.walk(folder(member))) {
      return all.filter(path -> path.endsWith(name)).toList();
    } catch (UncheckedIOException changedMeanwhile) {
      return List.of();
    }
  }

  private void start(int... positions) {
    for (int position : positions) {
      servers.put(
          position,
          DirectoryServer.start(
              new DirectorySettings(
                  folder(position),
                  members.get(position),
                  members,
                  position,
                  new ClusterShape(8, 3),
                  snapshotSeconds,
                  1 + position)));
    }
  }

  private void stop(int... positions) {
    for (int position : positions) {
      requireNonNull(servers.remove(position)).close();
    }
  }

  private Path folder(int position) {
    return root.resolve("member" + position);
  }

  private static Address freeAddress() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return Address.loopback(socket.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
