package keystone.cli.local;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import keystone.cli.CommandFailure;
import keystone.cli.Main;
import keystone.node.StorageSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Runs a whole cluster briefly inside this process. The build records the run in the JVM's
 * ahead-of-time cache, so that every command starts with its classes loaded and linked.
 */
@Command(
    name = "rehearse",
    hidden = true,
    description = "Exercises every role once, for the build's start-up cache.")
public final class RehearseCommand implements Callable<Integer> {
  private static final Duration SERVE_LIMIT = Duration.ofSeconds(60);
  private static final int PARTITIONS = 8;
  private static final int NODES = 3;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "FOLDER",
      description = "A scratch folder.")
  private Path root;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFolder folder = new ClusterFolder(Files.createDirectories(root));
    Ports ports = new Ports(folder.root());
    // So little memory that the statements cause a flush.
    Layout layout =
        Layout.found(PARTITIONS, NODES, ports.pick(1, _ -> false).getFirst(), ports)
            .tuned(Map.of(Tuning.MEMORY, String.valueOf(StorageSettings.MIN_MEMORY_BYTES)));
    folder.save(layout);
    for (Member member : layout.members()) {
      List<String> words = new RoleArguments(layout, member, folder.dataFolder(member)).command();
      Thread.ofPlatform().daemon().name(member.name()).start(() -> execute(words));
    }
    try (Health health = new Health(layout.addresses(Role.DIRECTORY))) {
      if (!Polling.until(() -> health.obstacle(layout).isEmpty(), SERVE_LIMIT)) {
        throw new CommandFailure("the rehearsal's cluster did not serve");
      }
    }
    // The members are threads here, which --dir would take for another cluster's processes.
    String proxy = "--address=" + layout.addresses(Role.PROXY).getFirst();
    String directory = "--directory=" + layout.directory();
    return execute(List.of("query", proxy, statements()))
        | rehearseImport(directory, layout)
        | execute(List.of("status", directory, "--json"))
        | execute(List.of("down", "--dir=" + root));
  }

  private int rehearseImport(String directory, Layout layout) throws IOException {
    Path vertices = Files.writeString(root.resolve("vertices.csv"), "id,name\n1,a\n2,b\n");
    Path edges = Files.writeString(root.resolve("edges.csv"), "from,to,weight\n1,2,0.5\n");
    return execute(
        List.of(
            "import",
            directory,
            "--blob-endpoint=" + layout.blobEndpoints().getFirst(),
            "--nodes=Imported=" + vertices,
            "--edges=IMPORTED:Imported:Imported=" + edges));
  }

  private int execute(List<String> words) {
    Main main = (Main) spec.root().userObject();
    return main.parserFor(words).execute(words.toArray(String[]::new));
  }

  private static String statements() throws IOException {
    try (InputStream in =
        Objects.requireNonNull(RehearseCommand.class.getResourceAsStream("rehearsal.cypher"))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
