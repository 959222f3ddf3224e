package keystone.acceptance.stored;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.stream.IntStream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;

/**
 * The committed archives, one for each version of the formats. Each holds a killed cluster's
 * folder, with a backup of it in {@code backups}.
 */
enum StoredFiles {
  VERSION_1("stored-cluster.tar.gz"),
  VERSION_2("stored-cluster-2.tar.gz"),
  VERSION_3("stored-cluster-3.tar.gz"),
  VERSION_4("stored-cluster-4.tar.gz"),
  VERSION_5("stored-cluster-5.tar.gz"),
  VERSION_6("stored-cluster-6.tar.gz");

  static final int PARTITIONS = 4;

  /** The backup was taken after so many rounds. One more is only in the logs. */
  static final int ROUNDS_IN_SEGMENTS = 2;

  private final String name;

  StoredFiles(String name) {
    this.name = name;
  }

  Path archive() {
    return Keystone.HOME.resolve("acceptance").resolve(name);
  }

  boolean isAtLeast(StoredFiles other) {
    return compareTo(other) >= 0;
  }

  /** Unpacks the cluster, and gives its processes ports that are free, the first proxy this one. */
  void unpack(Path folder, int boltPort) throws IOException {
    unpack(archive(), folder, boltPort);
  }

  static void unpack(Path archive, Path folder, int boltPort) throws IOException {
    Files.createDirectories(folder);
    Keystone.runProgram("tar", "", "-xzf", archive, "-C", folder).succeeded();
    changePorts(folder, boltPort);
  }

  static void changePorts(Path folder, int boltPort) throws IOException {
    Path settings = folder.resolve("cluster.json");
    ObjectMapper json = new ObjectMapper();
    JsonNode layout = json.readTree(settings.toFile());
    Iterator<Integer> free =
        IntStream.generate(TestCluster::freePort)
            .filter(port -> port != boltPort)
            .distinct()
            .iterator();
    for (JsonNode member : layout.get("members")) {
      ArrayNode ports = (ArrayNode) member.get("ports");
      for (int i = 0; i < ports.size(); i++) {
        boolean bolt = i == 0 && member.get("name").asText().equals("proxy-0");
        ports.set(i, bolt ? boltPort : free.next());
      }
    }
    json.writeValue(settings.toFile(), layout);
  }
}
