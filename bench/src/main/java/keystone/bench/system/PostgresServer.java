package keystone.bench.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import keystone.bench.graph.GraphCsv;
import keystone.bench.host.Cores;
import keystone.bench.host.Folders;
import keystone.bench.host.Programs;
import keystone.bench.load.Endpoint;
import keystone.bench.workload.Statement;

/**
 * PostgreSQL on loopback, with the graph in four tables and a covering index for each direction of
 * each edge type. Commits are durable, on every standby too. Queries go to the primary. It refuses
 * to run as root, so root runs it as {@code nobody}.
 */
public final class PostgresServer implements Target {
  private static final String TABLES =
      """
      CREATE TABLE account (id bigint NOT NULL, flagged boolean NOT NULL, risk bigint, country text);
      CREATE TABLE device (id bigint NOT NULL);
      CREATE TABLE used (account bigint NOT NULL, device bigint NOT NULL, ts int NOT NULL);
      CREATE TABLE transfer (
        payer bigint NOT NULL, payee bigint NOT NULL, ts int NOT NULL, amount int NOT NULL);
      """;
  private static final List<String> INDEXES =
      List.of(
          "CREATE INDEX paid ON transfer (payer, ts) INCLUDE (payee, amount)",
          "CREATE INDEX received ON transfer (payee, ts) INCLUDE (payer)",
          "CREATE UNIQUE INDEX devices_of ON used (account, device) INCLUDE (ts)",
          "CREATE INDEX users_of ON used (device, ts) INCLUDE (account)",
          "CREATE UNIQUE INDEX account_key ON account (id)",
          "CREATE INDEX flagged_accounts ON account (id) WHERE flagged",
          "CREATE UNIQUE INDEX device_key ON device (id)");
  private static final String SETTINGS =
      """
      listen_addresses=127.0.0.1 unix_socket_directories= max_connections=600
      work_mem=16MB maintenance_work_mem=1GB max_parallel_maintenance_workers=4
      jit=off max_parallel_workers_per_gather=0 plan_cache_mode=force_generic_plan
      random_page_cost=1.1 enable_bitmapscan=off enable_memoize=off
      wal_buffers=64MB min_wal_size=2GB max_wal_size=16GB
      autovacuum_naptime=5 autovacuum_vacuum_insert_scale_factor=0
      autovacuum_vacuum_insert_threshold=20000
      checkpoint_timeout=30min track_activities=off update_process_title=off
      """;

  private static final String PRIMARY = "data";

  private final Path programs;
  private final Path folder;
  private final Cores cores;
  private final int memoryMib;
  private final int standbys;
  private final InetSocketAddress address = Programs.freeLoopbackAddress();

  /** By the name of its folder, with the primary first. */
  private final SequencedMap<String, Process> running = new LinkedHashMap<>();

  /**
   * {@code programs} is the folder that holds {@code postgres}, {@code initdb} and {@code psql}.
   */
  public PostgresServer(Path programs, Path folder, Cores cores, int memoryMib, int standbys)
      throws IOException {
    this.programs = programs.toAbsolutePath();
    this.folder = folder.toAbsolutePath();
    this.cores = cores;
    this.memoryMib = memoryMib;
    this.standbys = standbys;
  }

  /** Installs PostgreSQL 18 from conda-forge into the build folder, and returns its programs. */
  public static Path install() throws IOException {
    Path prefix = Programs.home().resolve("bench/peers/target/postgresql");
    if (!Files.exists(prefix.resolve("bin/postgres"))) {
      String create = "micromamba create -y -q --override-channels -c conda-forge postgresql=18 -p";
      try {
        Programs.run(concat(List.of(create.split(" ", -1)), prefix.toString()));
      } catch (IOException e) {
        throw new IOException(
            "cannot install PostgreSQL; name your own with --postgres-bin. " + e.getMessage(), e);
      }
    }
    return prefix.resolve("bin");
  }

  @Override
  public void prepare() throws IOException {
    Files.createDirectories(folder);
    if (isRoot()) {
      Programs.run(List.of("chown", "nobody", folder.toString()));
    }
    Programs.run(
        server(
            "initdb",
            PRIMARY,
            List.of("-U", "postgres", "-A", "trust", "--no-locale", "--no-data-checksums")));
    start();
  }

  @Override
  public void load(GraphCsv files) throws IOException {
    sql(TABLES);
    List<String> copies = new ArrayList<>();
    for (GraphCsv.Table table : GraphCsv.Table.values()) {
      for (Path file : files.files(table)) {
        String quoted = file.toString().replace("'", "''");
        copies.add("\\copy " + table.label() + " FROM '" + quoted + "' CSV HEADER");
      }
    }
    sqlInParallel(copies);
    sqlInParallel(INDEXES);
    // Sampling takes skewed, clustered columns for far fewer values than they have, and the planner
    // then clears megabytes of hash table for each query.
    sql(
        "ALTER TABLE transfer ALTER payer SET (n_distinct = -0.1), ALTER payee SET (n_distinct = -0.1)");
    sqlInParallel(
        Stream.of(GraphCsv.Table.values())
            .map(table -> "VACUUM (FREEZE, ANALYZE) " + table.label())
            .toList());
    sql("CHECKPOINT");
  }

  @Override
  public void resume() throws IOException {
    start();
  }

  @Override
  public long storedBytes() {
    return Folders.bytes(folder.resolve(PRIMARY).resolve("base"));
  }

  @Override
  public Endpoint endpoint(List<Statement> statements) throws IOException {
    sql("CREATE EXTENSION IF NOT EXISTS pg_prewarm");
    sql("SELECT sum(pg_prewarm(oid)) FROM pg_class WHERE relnamespace = 'public'::regnamespace");
    // Returns once the standbys have replayed the load, which would otherwise take measured time.
    sql("SET synchronous_commit = remote_apply; SELECT pg_logical_emit_message(true, '', '')");
    return Product.POSTGRES.endpoint(List.of(address), statements);
  }

  @Override
  public List<ServerProcess> processes() {
    List<ServerProcess> all = new ArrayList<>();
    running.forEach((name, process) -> {
      String role = name.equals(PRIMARY) ? "postgres" : "standby";
      Stream.concat(Stream.of(process.toHandle()), process.descendants())
          .forEach(handle -> all.add(new ServerProcess(role, role, false, handle)));
    });
    return all;
  }

  @Override
  public void close() throws IOException {
    for (Map.Entry<String, Process> each : running.entrySet()) {
      if (each.getValue().isAlive()) {
        Programs.run(server("pg_ctl", each.getKey(), List.of("stop", "--mode=fast")));
      }
    }
  }

  private void start() throws IOException {
    serve(
        PRIMARY,
        address,
        standbys == 0
            ? List.of("--wal_level=minimal", "--max_wal_senders=0")
            : List.of("--synchronous_standby_names=FIRST " + standbys + " (*)"));
    for (int i = 1; i <= standbys; i++) {
      String name = "standby" + i;
      if (!Files.exists(folder.resolve(name))) {
        List<String> flags =
            List.of("-d", uri(address), "-R", "--checkpoint=fast", "--create-slot", "-S", name);
        Programs.run(server("pg_basebackup", name, flags));
      }
      serve(name, Programs.freeLoopbackAddress(), List.of("--primary_conninfo=" + uri(address)));
    }
  }

  private void serve(String name, InetSocketAddress at, List<String> ownFlags) throws IOException {
    List<String> flags = new ArrayList<>(ownFlags);
    flags.addAll(List.of("-p", "" + at.getPort(), "--shared_buffers=" + memoryMib + "MB"));
    for (String setting : SETTINGS.strip().split("\\s+", -1)) {
      flags.add("--" + setting);
    }
    Path log = folder.resolve(name + ".log");
    running.put(
        name, Programs.serve(server("postgres", name, flags), log, () -> sql(at, "SELECT 1")));
  }

  private void sqlInParallel(List<String> commands) throws IOException {
    try {
      commands.parallelStream()
          .forEach(command -> {
            try {
              sql(command);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Runs one command through {@code psql}. */
  public void sql(String command) throws IOException {
    sql(address, command);
  }

  private void sql(InetSocketAddress at, String command) throws IOException {
    Programs.run(cores.confine(List.of(programs + "/psql", "-Xq", "-c", command, uri(at))));
  }

  private static String uri(InetSocketAddress at) {
    return "postgresql://postgres@127.0.0.1:" + at.getPort();
  }

  private ProcessBuilder server(String program, String name, List<String> flags) {
    List<String> command = new ArrayList<>();
    if (isRoot()) {
      command.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
    }
    command.addAll(List.of(programs.resolve(program).toString(), "-D", folder + "/" + name));
    command.addAll(flags);
    return new ProcessBuilder(cores.confine(command)).directory(folder.toFile());
  }

  private static boolean isRoot() {
    return "root".equals(System.getProperty("user.name"));
  }

  private static List<String> concat(List<String> words, String last) {
    return Stream.concat(words.stream(), Stream.of(last)).toList();
  }
}
