package keystone.bench.system;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import keystone.bench.graph.GraphCsv;
import keystone.bench.host.Cores;
import keystone.bench.host.Folders;
import keystone.bench.host.Programs;
import keystone.bench.load.BoltClient;
import keystone.bench.load.Endpoint;
import keystone.bench.workload.Statement;
import org.jspecify.annotations.Nullable;

/**
 * Neo4j Community in a process of its own, for benchmarks and for tests that compare answers. Maven
 * fetches it on first use, from a {@code pom.xml} under {@code bench/peers}; it is never on our
 * class path. It listens on loopback only, with no sign-in, and neither reports usage nor announces
 * itself.
 *
 * <p>A test calls {@link #start}, connects a driver to {@link #uri}, and closes it.
 */
public final class Neo4jServer implements Target {
  private static final int TEST_MEMORY_MIB = 768;

  /** Which Neo4j runs. */
  public enum Release {
    LATEST(
        "neo4j",
        "Neo4jCommunity",
        "dbms.fleet_manager.enabled=false\nserver.fleet_discovery.enabled=false"),
    WITH_APOC("apoc", "CommunityEntryPoint", "dbms.security.procedures.unrestricted=apoc.*");

    private final String peer;
    private final String mainClass;
    private final String settings;

    Release(String peer, String mainClass, String settings) {
      this.peer = peer;
      this.mainClass = mainClass;
      this.settings = settings;
    }
  }

  private final Release release;
  private final Path folder;
  private final Cores cores;
  private final int memoryMib;
  private final InetSocketAddress address = Programs.freeLoopbackAddress();
  private @Nullable Process process;

  /** The heap and the page cache each get {@code memoryMib}. Nothing runs yet. */
  public Neo4jServer(Path folder, Cores cores, int memoryMib) throws IOException {
    this(Release.LATEST, folder, cores, memoryMib);
  }

  private Neo4jServer(Release release, Path folder, Cores cores, int memoryMib) throws IOException {
    this.release = release;
    this.folder = folder.toAbsolutePath();
    this.cores = cores;
    this.memoryMib = memoryMib;
  }

  /** Starts a small server on the folder's database, which is empty if the folder is new. */
  public static Neo4jServer start(Path folder) throws IOException {
    return start(Release.LATEST, folder);
  }

  public static Neo4jServer start(Release release, Path folder) throws IOException {
    Neo4jServer server = new Neo4jServer(release, folder, Cores.ANY, TEST_MEMORY_MIB);
    server.resume();
    return server;
  }

  public String uri() {
    return "bolt://127.0.0.1:" + address.getPort();
  }

  @Override
  public void prepare() throws IOException {
    Path plugins = Files.createDirectories(folder.resolve("plugins"));
    for (String entry : Files.readString(classPathFile()).strip().split(":", -1)) {
      Path jar = Path.of(entry);
      if (jar.getFileName().toString().startsWith("apoc-")) {
        Files.copy(jar, plugins.resolve(jar.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    Path conf = Files.createDirectories(folder.resolve("conf"));
    Files.writeString(conf.resolve("neo4j.conf"), settings());
  }

  @Override
  public void load(GraphCsv files) throws IOException {
    load(files.importArguments(), List.of("Account", "Device"));
    FlagIndex.set(new BoltClient(address), true);
  }

  /** Imports the files that these arguments name, and makes {@code id} the key of these labels. */
  public void load(List<String> importArguments, List<String> keyedLabels) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("database", "import", "full", "neo4j"));
    arguments.add("--auto-skip-subsequent-headers=true");
    arguments.addAll(importArguments);
    Programs.run(java("org.neo4j.cli.AdminTool", arguments));
    resume();
    BoltClient client = new BoltClient(address);
    for (String label : keyedLabels) {
      client.run("CREATE CONSTRAINT FOR (n:" + label + ") REQUIRE n.id IS UNIQUE");
    }
    client.run("CALL db.awaitIndexes(3600)");
  }

  @Override
  public void resume() throws IOException {
    prepare();
    List<String> arguments = List.of("--home-dir=" + folder, "--config-dir=" + folder + "/conf");
    process =
        Programs.serve(
            java("org.neo4j.server." + release.mainClass, arguments),
            folder.resolve("server.log"),
            () -> new BoltClient(address).run("RETURN 1"));
  }

  @Override
  public long storedBytes() {
    return Folders.bytes(folder.resolve("data/databases/neo4j"));
  }

  @Override
  public Endpoint endpoint(List<Statement> statements) {
    return Product.NEO4J.endpoint(List.of(address), statements);
  }

  @Override
  public List<ServerProcess> processes() {
    return process == null
        ? List.of()
        : List.of(new ServerProcess("neo4j", "neo4j", false, process.toHandle()));
  }

  @Override
  public void close() throws IOException {
    if (process != null) {
      Programs.stop(process);
    }
  }

  private String settings() {
    return """
    server.default_listen_address=127.0.0.1
    server.bolt.listen_address=127.0.0.1:%d
    server.http.enabled=false
    server.https.enabled=false
    dbms.security.auth_enabled=false
    dbms.usage_report.enabled=false
    %s
    server.bolt.telemetry.enabled=false
    server.memory.pagecache.size=%dm
    server.bolt.thread_pool_min_size=64
    db.relationship_grouping_threshold=10
    db.tx_log.preallocate=%b
    """
        .formatted(address.getPort(), release.settings, memoryMib, memoryMib > TEST_MEMORY_MIB);
  }

  private ProcessBuilder java(String mainClass, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xms" + memoryMib + "m", "-Xmx" + memoryMib + "m"));
    command.addAll(List.of("-XX:+UseParallelGC", "-XX:+UseTransparentHugePages"));
    command.addAll(List.of("-XX:+UnlockExperimentalVMOptions", "-XX:+TrustFinalNonStaticFields"));
    command.add("-XX:+DisableExplicitGC");
    command.add("--enable-native-access=ALL-UNNAMED");
    for (String opened : List.of("java.nio", "java.io", "sun.nio.ch", "java.util.concurrent")) {
      command.add("--add-opens=java.base/" + opened + "=ALL-UNNAMED");
    }
    command.add(mainClass);
    command.addAll(arguments);
    ProcessBuilder java = new ProcessBuilder(cores.confine(command)).directory(folder.toFile());
    java.environment().put("CLASSPATH", Files.readString(classPathFile()).strip());
    java.environment().put("NEO4J_HOME", folder.toString());
    java.environment().put("NEO4J_CONF", folder.resolve("conf").toString());
    return java;
  }

  private Path classPathFile() throws IOException {
    Path pom = Programs.home().resolve("bench/peers/" + release.peer + "/pom.xml");
    Path file = pom.resolveSibling("target/classpath.txt");
    if (file.toFile().lastModified() < pom.toFile().lastModified()) {
      ProcessBuilder maven =
          new ProcessBuilder("mvn", "-B", "-q", "-f", pom.toString(), "dependency:build-classpath");
      maven.environment().put("JAVA_HOME", System.getProperty("java.home"));
      Programs.run(maven);
    }
    return file;
  }
}
