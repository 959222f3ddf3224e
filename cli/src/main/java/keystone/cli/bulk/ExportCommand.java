package keystone.cli.bulk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import keystone.bulk.BulkException;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.export.Exporter;
import keystone.cli.CommandFailure;
import keystone.cli.local.ClusterTarget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes a running cluster's graph to files. */
@Command(
    name = "export",
    description =
        "Write one consistent version of the graph as CSV with its schema, for import --from, or as Parquet.")
public final class ExportCommand implements Callable<Integer> {
  private static final int MAX_WRITERS = 4;

  @Spec private CommandSpec command;
  @Mixin private ClusterTarget cluster;

  @Option(
      names = {"--to", "--out"},
      required = true,
      paramLabel = "FOLDER",
      description = "A new or empty folder.")
  private Path folder;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv (the default), or parquet: a folder for each label and type, for Spark, DuckDB or pandas.")
  private Exporter.Format format = Exporter.Format.CSV;

  @Override
  public Integer call() throws IOException {
    int writers = Math.min(MAX_WRITERS, Runtime.getRuntime().availableProcessors());
    ConsoleProgress progress = new ConsoleProgress(command.commandLine().getErr());
    Exporter.Summary written;
    try (progress;
        ClusterSession session = new ClusterSession(cluster.directory())) {
      written = Exporter.run(session, folder, format, writers, progress);
    } catch (BulkException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    command
        .commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "Exported %,d vertices and %,d edges to %s in %s.%n",
            written.vertices(),
            written.edges(),
            folder,
            progress.elapsed());
    written.omissions().forEach(what -> progress.note("Not exported: " + what + "."));
    return 0;
  }
}
