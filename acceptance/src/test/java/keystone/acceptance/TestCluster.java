package keystone.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Record;
import org.neo4j.driver.Session;

/**
 * A real cluster in a temporary folder. Starting one takes seconds, so a test class shares one:
 * keep it in a static field marked {@code @AutoClose}.
 */
public final class TestCluster implements AutoCloseable {
  private static final int LOG_BYTES_SHOWN = 16 << 10;
  private static final int PORTS_PER_JVM = 250;
  private static final int FIRST_PORT =
      16_000 + PORTS_PER_JVM * (Integer.getInteger("keystone.fork", 0) % 64);
  private static final AtomicInteger PORTS_DRAWN = new AtomicInteger();

  private final Scratch scratch;
  private final int port;
  private @Nullable Driver driver;

  private TestCluster(Scratch scratch, int port) {
    this.scratch = scratch;
    this.port = port;
  }

  /** Starts a cluster, with any further flags of {@code up}. */
  public static TestCluster start(int partitions, Object... flags) {
    return reopen((_, _) -> {}, concat(List.of("--partitions", partitions), flags));
  }

  /** Fills a cluster's folder before it starts. */
  public interface Contents {
    void putIn(Path folder, int boltPort) throws IOException;
  }

  /** Starts whatever cluster the contents are of. */
  public static TestCluster reopen(Contents contents, Object... flags) {
    TestCluster cluster;
    try {
      cluster = new TestCluster(new Scratch(), freePort());
      contents.putIn(cluster.folder(), cluster.port);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try {
      cluster.run("up", concat(List.of("--port", cluster.port), flags)).succeeded();
      return cluster;
    } catch (AssertionError e) {
      cluster.close();
      throw e;
    }
  }

  /**
   * A port that is free now, from below the range that outgoing connections draw on. Test classes
   * run side by side, and a port may be idle while its process restarts. So each test JVM has a
   * range of its own, which it hands out in turn.
   */
  public static int freePort() {
    while (true) {
      int port = FIRST_PORT + PORTS_DRAWN.getAndIncrement() % PORTS_PER_JVM;
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return port;
      } catch (IOException _) {
        // In use: draw another.
      }
    }
  }

  public Path folder() {
    return scratch.path().resolve("cluster");
  }

  public int port() {
    return port;
  }

  /** The address for a routing driver. */
  public String uri() {
    return "neo4j://127.0.0.1:" + port;
  }

  /** The official Java driver, which closes with the cluster. */
  public synchronized Driver driver() {
    if (driver == null) {
      driver = GraphDatabase.driver(uri(), AuthTokens.none());
    }
    return driver;
  }

  public List<Record> query(String cypher) {
    return query(cypher, Map.of());
  }

  /** Runs one auto-commit statement to its end. */
  public List<Record> query(String cypher, Map<String, Object> parameters) {
    try (Session session = driver().session()) {
      return session.run(cypher, parameters).list();
    }
  }

  /**
   * Runs a command, which may be two words such as {@code admin drain}, with this {@code --dir}.
   */
  public Keystone.Outcome run(String command, Object... arguments) {
    return Keystone.run(
        concat(List.of(command.split(" ", -1)), concat(List.of("--dir", folder()), arguments)));
  }

  /** Runs a command that signs in. Any password that it sets is the same. */
  public Keystone.Outcome runAs(String user, String password, String command, String... words) {
    List<Object> start =
        List.of(
            "KEYSTONE_PASSWORD=" + password,
            "KEYSTONE_NEW_PASSWORD=" + password,
            Keystone.HOME.resolve("keystone"),
            command);
    Object[] flags = {"--user", user, "--dir", folder()};
    return Keystone.runProgram("env", "", concat(start, concat(List.of(words), flags)));
  }

  public JsonNode status() {
    try {
      return new ObjectMapper().readTree(run("status", "--json").out());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Where the processes of a role listen. */
  public List<Address> addressesOf(String role) {
    return status()
        .path("processes")
        .valueStream()
        .filter(process -> process.path("role").asText().equals(role))
        .map(process -> Address.parse(process.path("address").asText()))
        .toList();
  }

  /** The same with commas between, as a flag takes them. */
  public String addresses(String role) {
    return addressesOf(role).stream().map(Address::toString).collect(Collectors.joining(","));
  }

  /** Kills the running processes whose names pass, as in a crash, and waits until they are gone. */
  public void kill(Predicate<String> name) {
    kill(processes(name));
  }

  public static void kill(List<ProcessHandle> victims) {
    assertThat(victims).isNotEmpty().allMatch(ProcessHandle::destroyForcibly);
    victims.forEach(victim -> victim.onExit().join());
  }

  /** Asks a process to hand over its work and end, and does not wait. */
  public ProcessHandle stop(String name) {
    ProcessHandle process = processes(name::equals).getFirst();
    assertThat(process.destroy()).isTrue();
    return process;
  }

  /** Fails if any whose name passes has ended. */
  public List<ProcessHandle> processes(Predicate<String> name) {
    return status()
        .path("processes")
        .valueStream()
        .filter(process -> name.test(process.path("name").asText()))
        .map(process ->
            ProcessHandle.of(process.path("pid").asLong())
                .orElseThrow(() -> notRunning(process.path("name").asText())))
        .toList();
  }

  /** Quotes the log, which is deleted with the cluster. */
  private AssertionError notRunning(String name) {
    try {
      byte[] log = Files.readAllBytes(folder().resolve("logs").resolve(name + ".log"));
      int from = Math.max(0, log.length - LOG_BYTES_SHOWN);
      return new AssertionError(
          name
              + " is not running. Its log ends:\n"
              + new String(log, from, log.length - from, UTF_8));
    } catch (IOException e) {
      return new AssertionError(name + " is not running, and its log cannot be read", e);
    }
  }

  @Override
  public void close() {
    if (driver != null) {
      driver.close();
    }
    run("down");
    scratch.close();
  }

  private static Object[] concat(List<?> first, Object[] rest) {
    return Stream.concat(first.stream(), Stream.of(rest)).toArray();
  }
}
