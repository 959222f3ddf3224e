package keystone.verify;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.logging.LogManager;
import keystone.verify.check.Checker;
import keystone.verify.check.Verdict;
import keystone.verify.fault.CalmSpell;
import keystone.verify.fault.Commands;
import keystone.verify.fault.Copier;
import keystone.verify.fault.Fault;
import keystone.verify.fault.Folders;
import keystone.verify.fault.Importer;
import keystone.verify.fault.LocalCluster;
import keystone.verify.fault.Nemesis;
import keystone.verify.fault.SecondRegion;
import keystone.verify.fault.Upgrade;
import keystone.verify.load.Access;
import keystone.verify.load.FeedReader;
import keystone.verify.load.Proxies;
import keystone.verify.load.Workload;
import keystone.verify.record.Event;
import keystone.verify.record.Promise;
import keystone.verify.record.RecordFile;
import keystone.verify.record.Recorder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keystone verify}: puts a cluster under load and faults, and checks what clients saw. */
@Command(
    name = "keystone verify",
    sortOptions = false,
    description = "Runs a cluster under load and faults, and checks every reply that clients get.")
public final class Main implements Callable<Integer> {
  @Option(names = "--seconds", paramLabel = "N", description = "How long to run. Default: 60.")
  int seconds = 60;

  @Option(names = "--seed", description = "Picks the faults and the operations. Default: 1.")
  long seed = 1;

  @Option(
      names = "--dir",
      paramLabel = "FOLDER",
      description = "A new folder for the record and the cluster. Default: a temporary one.")
  @Nullable Path dir;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Default: all of ${COMPLETION-CANDIDATES}.")
  @Nullable List<Fault> faults;

  // Checks that planned work causes no error at all. It is off because it leaves out crashes and
  // pauses. Turn it on after a change to shutdown, moves or routing, and before a release. What it
  // adds was not measured. See journal/verification.md.
  @Option(
      names = "--planned",
      description = "Only restart gracefully and move, route as neo4j:// does, and allow no error.")
  boolean planned;

  @Option(
      names = "--upgrade-to",
      paramLabel = "FOLDER",
      description =
          "Also roll to the later build in this folder, back, and forward again, and finalize.")
  @Nullable Path later;

  @Option(
      names = "--upgrade-from",
      paramLabel = "FOLDER",
      description = "The same, but start on the earlier build in this folder.")
  @Nullable Path earlier;

  @Option(
      names = "--calm-every",
      paramLabel = "ROUNDS",
      description = "How often to wait and see that a healed cluster serves promptly. Default: 4.")
  int calmEvery = 4;

  // Checks that a healed cluster refuses no team for its share. It is off because a cluster without
  // users is the one that people try first. Turn it on after a change to sign-in or admission, and
  // before a release. What it adds was not measured. See journal/verification.md.
  @Option(
      names = "--teams",
      paramLabel = "N",
      description = "Send the requests as users of this many teams. Default: 0, without sign-in.")
  int teams;

  @Option(names = "--clients", paramLabel = "N", description = "Default: 16.")
  int clients = 16;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Most requests a second. Default: 1000.")
  int rate = 1000;

  @Option(names = "--no-indexes", description = "Don't build, drop and check indexes.")
  boolean noIndexes;

  // Checks that each backup and export is one version. It is off because it needs a second cluster,
  // and more time. Turn it on after a change to either, and before a release. What it adds was not
  // measured. See journal/verification.md.
  @Option(
      names = "--copies",
      description =
          "Also export, back up, follow and restore from the history all the time, and check each copy in a new cluster.")
  boolean copies;

  // Checks that an import is all or nothing. It is off because imports take cores from the other
  // checks. Turn it on after a change to import, and before a release. What it adds was not
  // measured. See journal/verification.md.
  @Option(names = "--imports", description = "Also import all the time, and kill some imports.")
  boolean imports;

  // Checks writes against changes of the catalog. It is off because releases up to 0.3.0 fail it,
  // and an upgrade runs those. Turn it on after a change to commits, fences or the schema, and
  // before a release. What it adds was not measured. See
  // journal/bugs/030-fault-tests-of-the-catalog.md.
  @Option(
      names = "--catalog",
      description =
          "Also change the schema, roles and expiry all the time, beside open writes and within them.")
  boolean catalog;

  // Checks that the change feed misses nothing. It is off because the feed is, in a new cluster.
  // Turn it on after a change to the feed or the archive, and before a release. See
  // journal/change-feed.md.
  @Option(
      names = "--feed",
      description = "Also follow the change feed, and compare its copy with the graph.")
  boolean feed;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long a healed cluster may take to recover. Default: 120.")
  int patienceSeconds = 120;

  @Mixin ClusterOptions shape;

  @Option(
      names = "--attach",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Use these running proxies, and cause no faults. The test data stays there.")
  List<String> attach = List.of();

  @Mixin Access access;

  @Option(
      names = "--import-flag",
      paramLabel = "FLAG",
      description = "With --attach and --imports: each flag that import needs to find the cluster.")
  List<String> importFlags = List.of();

  @Option(names = "--check", paramLabel = "RECORD", description = "Only check a saved record.")
  @Nullable Path saved;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  private final Path home = Path.of(System.getProperty("keystone.home", ""));
  private final Verdict verdict = new Verdict(System.out);
  private final Checker checker = new Checker(verdict);

  public static void main(String[] arguments) {
    System.exit(run(arguments));
  }

  /** Returns 0 if every promise was kept, 1 if not, and 2 if the run could not be made. */
  static int run(String... arguments) {
    // The driver logs each broken connection, and the record already has them.
    LogManager.getLogManager().reset();
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((e, command, _) -> {
          command.getErr().println("keystone verify: " + e);
          return 2;
        })
        .execute(arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (saved != null) {
      RecordFile.replay(saved, this::take);
    } else if (seconds < 1 || rate < 1 || calmEvery < 1 || clients < Math.max(2, attach.size())) {
      throw new IllegalArgumentException(
          "--seconds, --rate and --calm-every must be positive, and each proxy needs one of the --clients");
    } else if (teams < 0) {
      throw new IllegalArgumentException("--teams cannot be negative");
    } else if ((copies || feed || teams > 0) && !attach.isEmpty()) {
      throw new IllegalArgumentException(
          "--copies, --feed and --teams need a cluster of their own, not --attach");
    } else if (upgrades() && !(attach.isEmpty() && isBuild(firstBuild()) && isBuild(lastBuild()))) {
      throw new IllegalArgumentException(
          "--upgrade-to and --upgrade-from need a folder with a built keystone command, and no --attach");
    } else if (access.isGiven() && attach.isEmpty()) {
      throw new IllegalArgumentException("--user and --trust need --attach");
    } else if (importFlags.isEmpty() == (imports && !attach.isEmpty())) {
      throw new IllegalArgumentException("--import-flag goes with --attach and --imports together");
    } else {
      record(dir == null ? Files.createTempDirectory("keystone-verify") : dir.toAbsolutePath());
    }
    checker.finish();
    verdict.print();
    return verdict.broken().isEmpty() ? 0 : 1;
  }

  private void record(Path folder) throws IOException, InterruptedException {
    Path record = Files.createDirectories(folder).resolve("record.jsonl.gz");
    Path data = folder.resolve("cluster");
    if (Files.exists(record) || Files.exists(data)) {
      throw new IllegalArgumentException(folder + " holds an earlier run; name a new folder");
    }
    if (imports || attach.isEmpty()) {
      Commands.build(home);
    }
    System.out.println("Recording to " + record);
    try (Recorder recorder = new Recorder(record, this::take)) {
      if (attach.isEmpty()) {
        runLocally(recorder, data);
      } else {
        drive(
            recorder,
            attach,
            (_, workload, end) -> {
              workload.startDuties();
              startImports(
                  workload, new Commands(home, folder, importFlags), folder.resolve("import"));
              watch(recorder, workload, end);
            });
      }
    }
  }

  /** Keeps the cluster's data and logs only if they are evidence. */
  private void runLocally(Recorder recorder, Path data) throws IOException, InterruptedException {
    LocalCluster cluster = new LocalCluster(firstBuild(), data);
    Path oldDisks = data.resolveSibling("old-disks");
    Path copied = data.resolveSibling("copies");
    try (cluster;
        SecondRegion far = new SecondRegion(cluster.commands(), copied.resolve("far"))) {
      List<String> options = shape.forUp();
      recorder.note("seed " + seed + ", " + options);
      drive(
          recorder,
          cluster.start(options),
          (proxies, workload, end) -> {
            Upgrade.Sequel newestFeatures =
                () -> {
                  workload.startDuties();
                  if (copies) {
                    far.revive();
                  }
                };
            Upgrade upgrade = Upgrade.NONE;
            if (upgrades()) {
              upgrade = Upgrade.between(firstBuild(), lastBuild(), planned, newestFeatures);
            } else {
              newestFeatures.start();
            }
            if (copies) {
              workload.startCopies(
                  new Copier(cluster, far, shape::forCopy, copied, recorder, proxies::nudge),
                  far::hasBegun);
            }
            startImports(workload, cluster.commands(), data.resolveSibling("import"));
            new Nemesis(cluster, workload, recorder, oldDisks, patience())
                .run(faults(), upgrade, seed, calmEvery, end);
          });
    }
    if (verdict.broken().isEmpty()) {
      Folders.delete(oldDisks);
      Folders.delete(copied);
      Folders.delete(data);
    }
  }

  private void startImports(Workload workload, Commands commands, Path folder) {
    if (imports) {
      workload.startImports(new Importer(commands, folder));
    }
  }

  private boolean upgrades() {
    return earlier != null || later != null;
  }

  private Path firstBuild() {
    return earlier == null ? home : earlier.toAbsolutePath();
  }

  private Path lastBuild() {
    return later == null ? home : later.toAbsolutePath();
  }

  private static boolean isBuild(Path folder) {
    return Files.isExecutable(folder.resolve("keystone"));
  }

  private List<Fault> faults() {
    return faults != null ? faults : planned ? Fault.PLANNED : List.of(Fault.values());
  }

  private interface Phase {
    void run(Proxies proxies, Workload workload, Instant end)
        throws IOException, InterruptedException;
  }

  private void drive(Recorder recorder, List<String> addresses, Phase underLoad)
      throws IOException, InterruptedException {
    try (Proxies proxies = new Proxies(addresses, planned, teams, access, recorder);
        FeedReader reader = feed ? new FeedReader(proxies, recorder, upgrades()) : null) {
      Workload workload = new Workload(proxies, recorder, seed, clients);
      workload.start(rate, !noIndexes, planned);
      try {
        if (catalog) {
          workload.startParcels();
        }
        underLoad.run(proxies, workload, Instant.now().plusSeconds(seconds));
      } finally {
        workload.stop();
      }
      recorder.note("read back, after " + workload.acknowledgedWrites() + " writes");
      workload.readBack(patience());
      if (reader != null) {
        reader.finish(patience());
      }
    }
  }

  /** Somebody else causes the faults, so progress is demanded only at the end. */
  private void watch(Recorder recorder, Workload workload, Instant end)
      throws InterruptedException {
    while (Instant.now().isBefore(end)) {
      Thread.sleep(Duration.ofSeconds(Math.min(5, seconds)));
      recorder.note(workload.acknowledgedWrites() + " writes");
    }
    try (CalmSpell calm = new CalmSpell(recorder)) {
      boolean served = workload.awaitProgress(Instant.now().plus(patience()));
      recorder.observe(Promise.PROGRESS, served, "every client's writes must resume");
      calm.awaitJudgement();
    }
  }

  private void take(Event event) {
    if (saved == null && event instanceof Event.Note note) {
      System.out.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + note.text());
    }
    checker.accept(event);
  }

  private Duration patience() {
    return Duration.ofSeconds(patienceSeconds);
  }
}
