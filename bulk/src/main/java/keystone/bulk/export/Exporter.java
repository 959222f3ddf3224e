package keystone.bulk.export;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterSession;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.RestoreFence;
import keystone.model.io.Level;
import keystone.proxy.system.Administration;
import keystone.runtime.Fiber;

/**
 * Writes the graph as of one version, while writes go on. If it loses the pin of that version,
 * everything written is discarded and the export starts again at a new one.
 */
public final class Exporter {
  /** What an export wrote, and in words what it left out. */
  public record Summary(long vertices, long edges, List<String> omissions) {}

  /** CSV is what import reads back. Parquet is for other tools. */
  public enum Format {
    CSV,
    PARQUET
  }

  private record Written(Catalog catalog, GraphPass pass, List<String> omissions) {}

  private final ExportFolder folder;
  private final ExecutorService threads;
  private final int threadCount;
  private final Progress progress;

  private Exporter(
      ExportFolder folder, ExecutorService threads, int threadCount, Progress progress) {
    this.folder = folder;
    this.threads = threads;
    this.threadCount = threadCount;
    this.progress = progress;
  }

  /** Exports into a new or empty folder. If this throws, the folder is left empty. */
  public static Summary run(
      ClusterSession session, Path path, Format format, int threadCount, Progress progress)
      throws IOException {
    ExportFolder folder = new ExportFolder(path, Level.FOURTH.isIn(session.level()));
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      Exporter exporter = new Exporter(folder, threads, threadCount, progress);
      Written done =
          session.call(cluster ->
              cluster.readPinned(
                  pinned -> exporter.attempt(format, pinned.catalog(), pinned.reader())));
      switch (format) {
        case CSV -> folder.complete(done.catalog);
        case PARQUET -> folder.completeWithMarker();
      }
      return new Summary(done.pass.vertices(), done.pass.edges(), done.omissions);
    } catch (IOException | RuntimeException e) {
      folder.clear();
      throw e;
    }
  }

  private Written attempt(Format format, Catalog catalog, Administration.Reader reader) {
    RestoreFence.requireLifted(catalog);
    Fiber.await(CompletableFuture.runAsync(folder::clear, threads));
    if (format == Format.CSV) {
      NameEscapes.formulaIn(catalog).ifPresent(name -> folder.useVersion4("the name " + name));
      Catalog escaped = NameEscapes.VERSION_4.escaped(catalog);
      return new Written(
          catalog,
          pass("Exported", catalog, () -> new ExportWriter(folder, escaped)).run(reader),
          Omissions.of(catalog));
    }
    // All files of a table need the same columns, so those are found first.
    ParquetTables tables = new ParquetTables(catalog);
    pass("Surveyed", catalog, tables::surveyor).run(reader);
    tables.fixColumns();
    return new Written(
        catalog,
        pass("Exported", catalog, () -> new ParquetFiles(folder, tables)).run(reader),
        tables.omissions());
  }

  private GraphPass pass(String verb, Catalog catalog, Supplier<RowWriter> writers) {
    return new GraphPass(
        Stream.generate(writers).limit(threadCount).toList(), catalog, threads, progress, verb);
  }
}
