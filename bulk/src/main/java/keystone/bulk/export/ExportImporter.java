package keystone.bulk.export;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.blob.BlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.ImportRequest;
import keystone.bulk.ImportSummary;
import keystone.bulk.ImportTarget;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.load.Importer;
import keystone.bulk.mapping.ColumnOptions;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;

/**
 * Loads an export: its schema, and then its rows. If they are not loaded, the schema goes again.
 */
public record ExportImporter(ExportManifest manifest, boolean withSchema) {
  /** The options with their new names in the export's spelling. */
  public ColumnOptions spelled(ColumnOptions given) {
    if (!manifest.hasSchema()) {
      return given;
    }
    Map<String, String> renames = new TreeMap<>(given.renames());
    renames.replaceAll((_, name) -> NameEscapes.escapeProperty(name));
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
    SchemaImport schema =
        new SchemaImport(session, target, name -> renamed(name, request.columns().renames()));
    boolean appliesSchema = withSchema && request.share().index() == 0;
    List<String> notes;
    ImportSummary loaded;
    try {
      // The other parts read nothing until the first has joined them.
      notes = appliesSchema ? List.copyOf(applied(schema)) : List.of();
      loaded = Importer.run(request, target, blobs, progress);
    } catch (IOException | RuntimeException e) {
      if (!(e instanceof KeystoneException known && known.code() == ErrorCode.OUTCOME_UNKNOWN)) {
        undo(schema, progress);
      }
      throw e;
    }
    if (appliesSchema) {
      complete(schema, progress);
    }
    notes.forEach(progress::note);
    manifest.omissions().forEach(what -> progress.note("Not in the export: " + what + "."));
    return loaded;
  }

  /** However this fails, it is certain that no row was loaded. */
  private List<String> applied(SchemaImport schema) {
    try {
      return schema.apply(manifest.schema());
    } catch (KeystoneException e) {
      throw new BulkException("cannot apply the export's schema: " + e.getMessage(), e);
    }
  }

  /** A rival import that failed may have taken back what this one found in place. */
  private void complete(SchemaImport schema, Progress progress) {
    try {
      schema.apply(manifest.schema());
    } catch (KeystoneException | BulkException e) {
      progress.note(
          "The rows are loaded, but some of the export's schema may be missing: " + e.getMessage());
    }
  }

  private static void undo(SchemaImport schema, Progress progress) {
    try {
      schema
          .undo()
          .forEach(name ->
              progress.note(
                  "Of the export's schema, "
                      + name
                      + " stays, since others have used or changed it meanwhile."));
    } catch (KeystoneException e) {
      progress.note("Some of the export's schema may stay in the cluster: " + e.getMessage());
    }
  }

  /** A flag names a column exactly, or else in any letter case. */
  private static String renamed(String column, Map<String, String> renames) {
    Map<String, String> inAnyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    inAnyCase.putAll(renames);
    return renames.getOrDefault(column, inAnyCase.getOrDefault(column, column));
  }
}
