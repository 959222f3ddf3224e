package keystone.cli.bulk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.blob.BlobStore;
import keystone.blob.CommandBlobs;
import keystone.bulk.BulkException;
import keystone.bulk.ImportRequest;
import keystone.bulk.ImportSummary;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.cluster.CommandLease;
import keystone.bulk.crew.Share;
import keystone.bulk.export.ExportImporter;
import keystone.bulk.load.Importer;
import keystone.bulk.mapping.EdgeFiles;
import keystone.bulk.mapping.VertexFiles;
import keystone.cli.BadFlags;
import keystone.cli.CommandFailure;
import keystone.cli.Units;
import keystone.cli.local.ClusterTarget;
import keystone.cli.role.BlobOptions;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Loads files into a running cluster. */
@Command(
    name = "import",
    description = "Load CSV or Parquet files into a running cluster, all or nothing.",
    sortOptions = false,
    abbreviateSynopsis = true,
    footer = {
      "%nExample:",
      "  keystone import --dir cluster --nodes Account=accounts.csv \\",
      "      --edges TRANSFER:Account:Account=transfers.csv"
    })
public final class ImportCommand implements Callable<Integer> {
  private static final int MAX_THREADS = 1024;
  private static final Pattern PART = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

  @Spec private CommandSpec command;
  @Mixin private ClusterTarget cluster;

  @Option(
      names = "--nodes",
      paramLabel = "LABEL=FILES",
      description =
          "Vertices, as LABEL[.COLUMN]=FILE[,FILE...]. The key is in the named column, or in"
              + " id, or in the first.")
  private List<String> nodes = new ArrayList<>();

  @Option(
      names = {"--edges", "--relationships"},
      paramLabel = "TYPE:FROM:TO=FILES",
      description =
          "Edges, as TYPE:LABEL[.COLUMN]:LABEL[.COLUMN]=FILE[,FILE...]. The ends are in the named"
              + " columns, or the first two. What a neo4j-admin header says can be left out."
              + " LABEL@PROPERTY finds an end by that unique property.")
  private List<String> edges = new ArrayList<>();

  @Mixin private ExportFlags from;

  // Loads files that are known to be incomplete. Off because a missing end usually means a wrong
  // file or key, and skipping costs a further pass, which was not timed. Use it for a sample cut
  // from a larger graph. See journal/import.md.
  @Option(
      names = "--skip-dangling-edges",
      description = "Leave out edges with a missing end, instead of loading nothing.")
  private boolean skipDanglingEdges;

  @Mixin private FormatFlags format;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Share the work with other machines: run the same command on N of them, with 1/N to N/N.")
  private @Nullable String part;

  @Option(
      names = "--job",
      paramLabel = "NAME",
      description = "The name by which those parts find each other. Default: ${DEFAULT-VALUE}.")
  private String job = "import";

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--memory",
      paramLabel = "BYTES",
      converter = Units.Bytes.class,
      description = "The heap that rows may take. Default and most: half of the JVM's.")
  private long memoryBytes = Long.MAX_VALUE;

  @Option(
      names = "--temp-dir",
      paramLabel = "FOLDER",
      description = "Where rows are sorted. It needs about three times their size as CSV.")
  private Path tempFolder = Path.of(System.getProperty("java.io.tmpdir"));

  @Mixin private BlobOptions blob;

  @Override
  public Integer call() throws IOException {
    try (ConsoleProgress progress = new ConsoleProgress(command.commandLine().getErr())) {
      checkFlags();
      ExportImporter export = from.open();
      ImportSummary loaded = load(request(export), export, progress);
      progress.close();

      command
          .commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "Loaded %,d vertices and %,d edges (%s) in %s.%s%n",
              loaded.vertices(),
              loaded.edges(),
              Units.formatBytes(loaded.storedBytes()),
              progress.elapsed(),
              loaded.skippedEdges() == 0
                  ? ""
                  : String.format(
                      Locale.ROOT,
                      " Skipped %,d edges with a missing end.",
                      loaded.skippedEdges()));
      return 0;
    } catch (BulkException | UncheckedIOException e) {
      throw new CommandFailure(e.getMessage() + "\nNothing was loaded.", e);
    } catch (KeystoneException e) {
      throw new CommandFailure(
          e.getMessage()
              + (e.code() == ErrorCode.OUTCOME_UNKNOWN
                  ? "\nEither everything was loaded or nothing: look before importing again."
                  : "\nNothing was loaded."),
          e);
    }
  }

  private ImportSummary load(
      ImportRequest request, @Nullable ExportImporter export, ConsoleProgress progress)
      throws IOException {
    try (BlobStore blobs = CommandBlobs.forUploading(blob.settings(cluster.blobEndpoints()));
        ClusterSession session = new ClusterSession(cluster.directory())) {
      CommandLease.require(session, blobs);
      return export == null
          ? Importer.run(request, new ClusterImportTarget(session), blobs, progress)
          : export.run(request, session, blobs, progress);
    }
  }

  private Share share() {
    if (part == null) {
      return Share.WHOLE;
    }
    Matcher numbers = PART.matcher(part);
    if (!numbers.matches()) {
      throw new BadFlags("--part takes a form such as 2/4, for the second of four parts");
    }
    return BadFlags.checking(() ->
        new Share(job, Integer.parseInt(numbers.group(1)) - 1, Integer.parseInt(numbers.group(2))));
  }

  private void checkFlags() {
    if (from.namesAnExport() != (nodes.isEmpty() && edges.isEmpty())) {
      throw new BadFlags("name the files with --nodes and --edges, or an export with --from");
    }
    if (threads < 1 || threads > MAX_THREADS) {
      throw new BadFlags("--threads must be from 1 to " + MAX_THREADS);
    }
    if (!Files.isDirectory(tempFolder) || !Files.isWritable(tempFolder)) {
      throw new CommandFailure(
          "--temp-dir: " + tempFolder + " is not a folder that can be written");
    }
  }

  private ImportRequest request(@Nullable ExportImporter export) {
    return new ImportRequest(
        export != null
            ? export.manifest().vertices()
            : BadFlags.checking(() -> nodes.stream().map(VertexFiles::parse).toList()),
        export != null
            ? export.manifest().edges()
            : BadFlags.checking(() -> edges.stream().map(EdgeFiles::parse).toList()),
        format.reading(export != null),
        export != null ? export.spelled(format.columns()) : format.columns(),
        skipDanglingEdges,
        share(),
        tempFolder,
        threads,
        Math.min(memoryBytes, Runtime.getRuntime().maxMemory() / 2));
  }
}
