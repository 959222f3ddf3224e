package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Mistyped buckets, copied disks and a replacement's backups lose nothing, on real clusters. */
@Timeout(900)
final class BucketTest {
  private final List<Process> started = new ArrayList<>();

  @TempDir private Path scratch;

  @AfterEach
  void stopWhatWasStartedByHand() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void onlyTheClustersOwnProcessesWriteToItsBucket() throws Exception {
    try (TestCluster original = TestCluster.reopen(StoredFiles.VERSION_1::unpack)) {
      Path backups = original.folder().resolve("backups");
      original.run("backup", "--to", backups).succeeded();
      refusesAMistypedBucket(original, backups);

      original.run("down").succeeded();
      Path disks = scratch.resolve("disks");
      copyOf(original).putIn(disks, TestCluster.freePort());
      try (TestCluster moved = TestCluster.reopen(copyOf(original))) {
        // It has a copy of the bucket too, and so needs no operator for its new ports.
        moved.run("backup", "--to", scratch.resolve("moved")).succeeded();
        showsAMissingObject(moved);
      }
      original.run("up").succeeded();
      sharesNothingUntilTheHandOver(original, disks);
    }
  }

  @Test
  void aReplacementLeavesTheOldClustersBackupsAlone() throws IOException {
    StoredFiles.VERSION_1.unpack(scratch, 0);
    Path backups = scratch.resolve("backups");
    List<Path> before = files(backups);
    try (TestCluster replacement = TestCluster.start(StoredFiles.PARTITIONS)) {
      assertRefused(replacement.run("backup", "--to", backups, "--keep", 1), "another cluster");
      assertThat(files(backups)).isEqualTo(before);
      Keystone.run("restore", "--check", "--from", backups).succeeded();

      Path own = scratch.resolve("own");
      replacement.run("backup", "--to", own).succeeded();
      assertRefused(Keystone.run("restore", "--check", "--from", own), "no vertex and no edge");

      // As release 0.1.0 would have left the folder: the replacement's backup is the latest.
      Files.copy(files(own).getFirst(), backups.resolve("000003-2030-01-01T000000Z.backup"));
      Path damaged = Files.writeString(backups.resolve("000001-2020-01-01T000000Z.backup"), "x");
      assertRefused(replacement.run("restore", "--from", backups), "several clusters");
      replacement.run("backup", "--to", backups, "--keep", 1).succeeded();
      assertThat(files(backups)).containsAll(before).contains(damaged).hasSize(before.size() + 2);
    }
  }

  private void refusesAMistypedBucket(TestCluster cluster, Path backups) throws IOException {
    String reason = "lacks this cluster's marker";
    Path people = Files.writeString(scratch.resolve("people.csv"), "id\n1\n");
    assertRefused(cluster.run("import", "--nodes=P=" + people, "--blob-bucket=typo"), reason);
    assertRefused(cluster.run("backup", "--to", backups, "--blob-bucket=typo"), reason);
    assertRefused(cluster.run("admin take-bucket", "--blob-bucket=typo"), reason);
    cluster.kill("storage-0"::equals);
    List<Object> node = storage(cluster.folder(), 0, cluster.addresses("directory"), cluster);
    node.add("--blob-bucket=typo");
    assertRefused(Keystone.run(node.toArray()), reason);
    assertThat(objects(cluster)).noneMatch(file -> file.toString().contains("typo"));
  }

  private static void showsAMissingObject(TestCluster cluster) throws Exception {
    for (Path file : objects(cluster)) {
      if (file.toString().endsWith(".idx")) {
        Files.delete(file);
      }
    }
    // A node goes through its objects once it has started, and then every minute.
    cluster.kill(name -> name.startsWith("storage"));
    cluster.run("up").succeeded();
    await(() -> cluster.run("status").out().contains("the bucket lacks"));
    assertThat(cluster.status().path("serving").asBoolean()).isFalse();
  }

  private void sharesNothingUntilTheHandOver(TestCluster original, Path disks) throws Exception {
    List<String> members = Stream.generate(BucketTest::unusedAddress).distinct().limit(3).toList();
    String copy = String.join(",", members);
    for (int i = 0; i < members.size(); i++) {
      Path folder = disks.resolve("directory-" + i);
      started.add(
          Keystone.start(
              "directory", "--dir", folder, "--listen", members.get(i), "--members", copy));
      started.add(Keystone.start(storage(disks, i, copy, original).toArray()));
    }
    String inUse = "is in use by a cluster whose directory is at";
    String directory = "--directory=" + copy;
    await(() -> Keystone.run("status", directory).out().split(inUse, -1).length == 4);
    Path backups = scratch.resolve("of-copy");
    assertRefused(Keystone.run("backup", directory, endpoint(original), "--to", backups), inUse);
    original.run("status").succeeded();

    Keystone.run("admin", "take-bucket", directory, endpoint(original)).succeeded();
    Keystone.run("backup", directory, endpoint(original), "--to", backups).succeeded();
    for (int i = 0; i < members.size(); i++) {
      Path log = original.folder().resolve("logs/storage-" + i + ".log");
      await(() -> Files.readString(log).contains("an operator has handed"));
    }
    started.add(Keystone.start("proxy", "--listen", unusedAddress(), directory));
    await(() -> Keystone.run("status", directory).exitCode() == 0);
    assertThat(original.status().path("serving").asBoolean()).isFalse();
  }

  private static TestCluster.Contents copyOf(TestCluster cluster) {
    return (folder, boltPort) -> {
      Keystone.runProgram("cp", "", "-r", cluster.folder(), folder).succeeded();
      StoredFiles.changePorts(folder, boltPort);
    };
  }

  private static List<Object> storage(Path disks, int number, String directory, TestCluster owner) {
    return new ArrayList<>(
        List.of(
            "storage",
            "--dir=" + disks.resolve("storage-" + number),
            "--name=storage-" + number,
            "--listen=" + unusedAddress(),
            "--read-listen=" + unusedAddress(),
            "--directory=" + directory,
            "--memory=64m",
            "--threads=1",
            endpoint(owner)));
  }

  private static String endpoint(TestCluster cluster) {
    return "--blob-endpoint=http://" + cluster.addresses("blob");
  }

  private static String unusedAddress() {
    return "127.0.0.1:" + TestCluster.freePort();
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(200);
    }
  }

  private static void assertRefused(Keystone.Outcome outcome, String reason) {
    assertThat(outcome.err()).contains(reason);
    assertThat(outcome.exitCode()).isNotZero();
  }

  private static List<Path> objects(TestCluster cluster) throws IOException {
    return files(cluster.folder().resolve("blob-0"));
  }

  private static List<Path> files(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
