package keystone.bulk.export;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import keystone.blob.BlobStore;
import keystone.bulk.ImportRequest;
import keystone.bulk.ImportSchema;
import keystone.bulk.ImportSummary;
import keystone.bulk.ImportTarget;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.load.Importer;
import keystone.bulk.mapping.ColumnOptions;

/** Loads an export: its rows, and its schema. */
public record ExportImporter(ExportManifest manifest, boolean withSchema) {
  /** The options with their new names in the export's spelling. */
  public ColumnOptions spelled(ColumnOptions given) {
    if (!manifest.hasSchema()) {
      return given;
    }
    Map<String, String> renames = new TreeMap<>(given.renames());
    renames.replaceAll((_, name) -> manifest.escapes().escapeProperty(name));
    return new ColumnOptions(given.types(), renames, given.idType());
  }

  /** As {@link Importer#run}, for a request with {@link #spelled} options. */
  public ImportSummary run(
      ImportRequest request, ClusterSession session, BlobStore blobs, Progress progress)
      throws IOException {
    ImportTarget target =
        manifest.hasSchema()
            ? new ExportImportTarget(session, manifest)
            : new ClusterImportTarget(session);
    ImportSchema schema =
        withSchema
            ? new SchemaImport(
                session,
                new SchemaPlanner(
                    manifest.schema(), name -> renamed(name, request.columns().renames())),
                target,
                progress)
            : ImportSchema.NONE;
    ImportSummary loaded = Importer.run(request, target, schema, blobs, progress);
    manifest.omissions().forEach(what -> progress.note("Not in the export: " + what + "."));
    return loaded;
  }

  /** A flag names a column exactly, or else in any letter case. */
  private static String renamed(String column, Map<String, String> renames) {
    Map<String, String> inAnyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    inAnyCase.putAll(renames);
    return renames.getOrDefault(column, inAnyCase.getOrDefault(column, column));
  }
}
