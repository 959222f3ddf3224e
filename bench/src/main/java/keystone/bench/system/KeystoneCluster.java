package keystone.bench.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import keystone.bench.graph.GraphCsv;
import keystone.bench.host.Cores;
import keystone.bench.host.Folders;
import keystone.bench.host.Programs;
import keystone.bench.load.BoltClient;
import keystone.bench.load.Endpoint;
import keystone.bench.load.Login;
import keystone.bench.workload.Statement;
import keystone.blob.s3.S3Settings;
import keystone.wire.netty.Security;

/** A local Keystone cluster, driven as a user would: by the {@code keystone} command and Bolt. */
public final class KeystoneCluster implements BoltTarget {
  private final Path folder;
  private final Launcher launcher;
  private final List<String> upFlags;

  /** The flags go to {@code keystone up} when it makes the cluster. */
  public KeystoneCluster(Launcher launcher, Path folder, List<String> upFlags) {
    this.launcher = launcher;
    this.folder = folder;
    this.upFlags = upFlags;
  }

  /** A cluster of this build's servers. */
  public KeystoneCluster(Path folder, Cores cores, List<String> upFlags) {
    this(new Launcher(Programs.launcher(), cores), folder, upFlags);
  }

  /** The same cluster, for commands that are not to take the servers' cores. */
  public KeystoneCluster commandedFrom(Cores cores) {
    return new KeystoneCluster(launcher.on(cores), folder, upFlags);
  }

  @Override
  public void prepare() throws IOException {
    up(upFlags);
  }

  @Override
  public void load(GraphCsv files) throws IOException {
    load(files.importArguments());
  }

  /** Imports the files that these arguments name. */
  public void load(List<String> importArguments) throws IOException {
    command(List.of("import"), importArguments);
  }

  /** Starts whichever processes are missing. */
  @Override
  public void resume() throws IOException {
    up(List.of());
  }

  /** Where accounts cannot be told apart, {@code up} makes certificates by itself. */
  private void up(List<String> flags) throws IOException {
    command(List.of("up"), flags);
    if (Files.exists(certificates())) {
      Security.useCertificates(certificates());
    }
  }

  private Path certificates() {
    return folder.resolve("tls");
  }

  @Override
  public long storedBytes() throws IOException {
    return status("blob").stream()
        .mapToLong(blob -> Folders.bytes(Path.of(blob.path("dataDir").asText())))
        .sum();
  }

  /** How many GETs the blob service has answered since it started. */
  public long blobGets() throws IOException {
    return new BlobService(blobService()).totals().gets();
  }

  public List<InetSocketAddress> proxies() throws IOException {
    return status("proxy").stream()
        .map(proxy -> Endpoint.address(proxy.path("address").asText()))
        .toList();
  }

  /** The sum over the proxies of a metric that has no labels. */
  public double proxyMetric(String name) throws IOException {
    double sum = 0;
    for (JsonNode proxy : status("proxy")) {
      InetSocketAddress monitor = Endpoint.address(proxy.path("monitor").asText());
      sum +=
          new String(HttpPorts.call("GET", monitor, "/metrics"), UTF_8)
              .lines()
              .filter(line -> line.startsWith(name + " "))
              .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
              .findFirst()
              .orElseThrow(() -> new IOException("a proxy has no metric " + name));
    }
    return sum;
  }

  public InetSocketAddress blobService() throws IOException {
    return Endpoint.address(status("blob").getFirst().path("address").asText());
  }

  /** Runs a command of the launcher on this cluster, and returns what it printed. */
  public String command(String... words) throws IOException {
    return command(List.of(words), List.of());
  }

  /** Runs {@code bench audit}, with lookups through a proxy, and throws if it fails. */
  public String audit() throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "bench",
                "audit",
                "--directory=" + addresses("directory", ""),
                "--blob-endpoint=" + addresses("blob", S3Settings.OWN_SCHEME + "://"),
                "--attach=" + status("proxy").getFirst().path("address").asText()));
    if (Files.exists(certificates())) {
      command.add("--tls=" + certificates());
    }
    return launcher.run(command);
  }

  private String addresses(String role, String prefix) throws IOException {
    return status(role).stream()
        .map(process -> prefix + process.path("address").asText())
        .collect(Collectors.joining(","));
  }

  /** The folder of the named process. */
  public Path folderOf(String process) throws IOException {
    return status()
        .valueStream()
        .filter(each -> each.path("name").asText().equals(process))
        .map(each -> Path.of(each.path("dataDir").asText()))
        .findFirst()
        .orElseThrow(() -> new IOException("there is no process " + process));
  }

  @Override
  public Endpoint endpoint(List<Statement> statements) throws IOException {
    return endpoint(statements, List.of(Login.NONE));
  }

  @Override
  public Endpoint endpoint(List<Statement> statements, List<Login> logins) throws IOException {
    return Product.KEYSTONE.endpoint(proxies(), statements, logins).through(Transport.current());
  }

  @Override
  public BoltClient client(Login login) throws IOException {
    return new BoltClient(proxies().getFirst(), login, Transport.current());
  }

  /** Gives the cluster certificates, for its processes and its clients, unless it has them. */
  public void useTls() throws IOException {
    if (!Files.exists(certificates())) {
      launcher.run(
          List.of(
              "certificates", "--out", certificates().toString(), "--proxy-hosts", "127.0.0.1"));
    }
    Security.useCertificates(certificates());
  }

  @Override
  public List<ServerProcess> processes() throws IOException {
    List<ServerProcess> running = new ArrayList<>();
    for (JsonNode process : status()) {
      String name = process.path("name").asText();
      String role = process.path("role").asText();
      boolean leader = process.path("leader").asBoolean();
      ProcessHandle.of(process.path("pid").asLong(-1))
          .ifPresent(handle -> running.add(new ServerProcess(name, role, leader, handle)));
    }
    return running;
  }

  /** Runs a shell command on the servers' cores, with the cluster's folder in {@code $DIR}. */
  public String shell(String command) throws IOException {
    ProcessBuilder shell =
        new ProcessBuilder(launcher.cores().confine(List.of("sh", "-c", command)));
    shell.environment().put("DIR", folder.toString());
    shell.environment().put("KEYSTONE_NO_BUILD", "1");
    return Programs.run(shell);
  }

  @Override
  public void close() throws IOException {
    if (Files.exists(folder)) {
      command("down");
    }
  }

  private List<JsonNode> status(String role) throws IOException {
    return status().valueStream().filter(each -> each.path("role").asText().equals(role)).toList();
  }

  private JsonNode status() throws IOException {
    return new ObjectMapper().readTree(command("status", "--json")).path("processes");
  }

  private String command(List<String> subcommand, List<String> flags) throws IOException {
    List<String> words = new ArrayList<>(subcommand);
    words.addAll(List.of("--dir", folder.toString()));
    words.addAll(flags);
    return launcher.run(words);
  }
}
