package keystone.cli.bulk;

import java.nio.file.Path;
import keystone.bulk.export.ExportImporter;
import keystone.bulk.export.ExportManifest;
import keystone.cli.BadFlags;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags with which an import loads an export. */
final class ExportFlags {
  @Option(
      names = "--from",
      paramLabel = "FOLDER",
      description = "Load what export wrote, with its constraints, indexes and stopped retentions.")
  private @Nullable Path folder;

  // Loads rows that break a constraint of the export's. Off because the copy would otherwise take
  // writes that the original refuses. Use it when the cluster is to have another schema. See
  // journal/bugs/export-drops-the-schema.md.
  @Option(
      names = "--skip-schema",
      description = "With --from: apply only the keys of the export's schema.")
  private boolean skipSchema;

  // Loads an export that has no checksums and no end mark. Off because one that has lost its last
  // files looks whole. Use it if the old cluster is gone, and compare the counts. See
  // journal/bugs/found-cut-export-imports-as-whole.md.
  @Option(
      names = "--allow-unverified",
      description =
          "With --from: load an export by release 0.2.0 or earlier, which cannot be shown to be whole.")
  private boolean allowUnverified;

  boolean namesAnExport() {
    return folder != null;
  }

  /** Checks the export's files. Null if the flags name no export. */
  @Nullable ExportImporter open() {
    if (folder == null && (skipSchema || allowUnverified)) {
      throw new BadFlags("--skip-schema and --allow-unverified go with --from");
    }
    return folder == null
        ? null
        : new ExportImporter(ExportManifest.read(folder, allowUnverified), !skipSchema);
  }
}
