package keystone.acceptance.deploy;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fabric8.kubernetes.api.model.HasMetadata;
import io.fabric8.kubernetes.client.utils.KubernetesSerialization;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import keystone.acceptance.Keystone;

/** The Helm chart with the tests' values, as the release "graph" in the namespace "fraud". */
final class Chart {
  static final String DOMAIN = ".fraud.svc.cluster.local";

  private static final String VALUES =
      """
      image: keystone:test
      tlsSecret: tls
      scraperSecret: scrapers
      admin: {passwordSecret: admin}
      blob: {endpoint: "https://s3.store.test:9000", bucket: graph, credentialsSecret: bucket}
      zones: [a, b, c]
      partitions: 16
      directory: {memory: 512Mi}
      proxy: {cores: 2, memory: 1Gi}
      storage:
        nodesPerZone: 1
        cores: 2
        memory: 1536Mi
        diskCache: 256m
        flags: [--blob-addressing=host, --blob-checksum=md5, --blob-encryption=AES256]
      """;

  private Chart() {}

  static Path program(String name) {
    Path program = Keystone.HOME.resolve("target/drivers/deploy/bin").resolve(name);
    assumeTrue(Files.exists(program), "install-drivers needs micromamba to install " + name);
    return program;
  }

  static Keystone.Outcome template(String setting) {
    return Keystone.runProgram(
        program("helm"),
        VALUES,
        "template",
        "graph",
        Keystone.HOME.resolve("deploy/helm/keystone"),
        "--namespace=fraud",
        "--values=-",
        "--set",
        setting);
  }

  static List<HasMetadata> render(String setting) {
    return new KubernetesSerialization().unmarshal(template(setting).succeeded().out());
  }
}
