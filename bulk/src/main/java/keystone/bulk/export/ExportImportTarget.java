package keystone.bulk.export;

import java.util.List;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.io.Level;
import keystone.wire.directory.SessionCommand;

/** A cluster as the import of an export sees it: by the export's {@link NameEscapes spellings}. */
final class ExportImportTarget extends ClusterImportTarget {
  private final ClusterSession session;
  private final ExportManifest manifest;

  ExportImportTarget(ClusterSession session, ExportManifest manifest) {
    super(session);
    this.session = session;
    this.manifest = manifest;
  }

  @Override
  public Catalog catalog() {
    return manifest.escapes().escaped(super.catalog());
  }

  @Override
  public Catalog defineNames(List<String> labels, List<String> types, List<String> properties) {
    List<String> realLabels = unescaped(labels);
    List<String> realTypes = unescaped(types);
    List<String> realProperties = unescaped(properties);
    if (manifest.exceedsNameLimits()) {
      // A mark is made only the usual way, which asks whom it would lock out.
      SessionCommand asFirstMade =
          new SessionCommand.MakeTokensInFormat1(
              realLabels,
              realTypes,
              realProperties.stream().filter(name -> !LabelMarks.isHidden(name)).toList());
      session.run(cluster -> cluster.call(asFirstMade).orThrow());
    }
    return manifest.escapes().escaped(super.defineNames(realLabels, realTypes, realProperties));
  }

  @Override
  protected Catalog.Key usualKey(int label, int property, Catalog catalog) {
    return manifest.schema().keys().stream()
        .filter(key -> key.label().equals(catalog.labels().name(label)))
        .findAny()
        .map(key -> new Catalog.Key(key.name(), label, property, storable(key.origin())))
        .orElseGet(() -> super.usualKey(label, property, catalog));
  }

  private Catalog.Key.Origin storable(Catalog.Key.Origin origin) {
    return origin == Catalog.Key.Origin.IS_UNIQUE && !Level.THIRD.isIn(session.level())
        ? Catalog.Key.Origin.IMPLIED
        : origin;
  }

  private static List<String> unescaped(List<String> spellings) {
    return spellings.stream().map(NameEscapes::unescape).toList();
  }
}
