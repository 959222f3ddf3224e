package keystone.bulk.export;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.bulk.cell.CellParser;
import keystone.bulk.cell.ScalarType;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.column.VertexColumn;
import keystone.model.read.Rows;
import org.jspecify.annotations.Nullable;

/** Turns chunks of rows into files with neo4j-admin's headers. For one thread at a time. */
final class ExportWriter implements RowWriter {
  /** Import skips a row of nothing but blanks, so one whose ids are blank gets this cell too. */
  private static final String FILLER = "-";

  /** The ids of one label that are of one type. */
  private record Space(int label, CellParser type) {}

  /** Rows that can share files. Vertices have no second space. */
  private record Kind(int token, Space first, @Nullable Space second, Extra extra) {}

  /** The column that follows the ids. */
  private enum Extra {
    NONE,
    FILLER,
    LABELS;

    static Extra after(String id) {
      return looksBlank(id) ? FILLER : NONE;
    }
  }

  private final ExportFolder folder;
  private final Catalog catalog;
  private final Map<Kind, PartFiles> files = new HashMap<>();

  /** Takes a catalog with {@link NameEscapes escaped} names. */
  ExportWriter(ExportFolder folder, Catalog catalog) {
    this.folder = folder;
    this.catalog = catalog;
  }

  @Override
  public void writeVertices(Rows rows) throws IOException {
    for (int row = 0; row < rows.size(); row++) {
      VertexId vertex = rows.vertices().get(row);
      TypedText id = TypedText.of(vertex.keyValue());
      // A key that is being released is in the row too.
      int key = catalog.keyProperty(vertex.label());
      PropertyMap stored = rows.wholeRows().get(row).only(property -> property != key);
      List<String> labels = LabelMarks.labelsOf(vertex.label(), stored, catalog);
      int label =
          labels.remove(catalog.labels().name(vertex.label()))
              ? vertex.label()
              : Catalog.UNLABELLED;
      filesOf(
              new Kind(
                  label,
                  new Space(vertex.label(), id.type()),
                  null,
                  labels.isEmpty() ? Extra.after(id.text()) : Extra.LABELS))
          .write(stored, id.text(), labels.isEmpty() ? FILLER : String.join(";", labels));
    }
  }

  @Override
  public void writeEdges(VertexColumn starts, Rows rows) throws IOException {
    for (int group = 0; group < rows.groupCount(); group++) {
      VertexId start = starts.get(rows.input(group));
      TypedText startId = TypedText.of(start.keyValue());
      Space ofStart = new Space(start.label(), startId.type());
      for (int row = rows.start(group); row < rows.end(group); row++) {
        VertexId end = rows.vertices().get(row);
        TypedText endId = TypedText.of(end.keyValue());
        Space ofEnd = new Space(end.label(), endId.type());
        filesOf(new Kind(rows.type(group), ofStart, ofEnd, Extra.after(startId.text())))
            .write(rows.wholeRows().get(row), startId.text(), endId.text(), FILLER);
      }
    }
  }

  /** Writes a file with only a header, which carries the key of a label that has no vertices. */
  @Override
  public void writeEmpty(int label) throws IOException {
    filesOf(new Kind(label, new Space(label, ScalarType.LONG), null, Extra.NONE)).open();
  }

  @Override
  public void finish() throws IOException {
    for (PartFiles parts : files.values()) {
      parts.finish();
    }
  }

  @Override
  public void abandon() throws IOException {
    for (PartFiles parts : files.values()) {
      parts.abandon();
    }
  }

  private PartFiles filesOf(Kind kind) {
    return files.computeIfAbsent(kind, this::newFiles);
  }

  private PartFiles newFiles(Kind kind) {
    List<String> ids = new ArrayList<>();
    if (kind.second == null) {
      if (kind.first.type == ScalarType.ENCODED) {
        folder.useVersion4("a key of " + catalog.labels().name(kind.first.label));
      }
      int key = catalog.keyProperty(kind.token);
      String role = "ID(%s){id-type:%s}".formatted(nameOf(kind.first), kind.first.type);
      ids.add((key == Catalog.UNKNOWN ? "" : catalog.properties().name(key)) + ":" + role);
    } else {
      ids.add(":START_ID(" + nameOf(kind.first) + ")");
      ids.add(":END_ID(" + nameOf(kind.second) + ")");
    }
    if (kind.extra != Extra.NONE) {
      ids.add(kind.extra == Extra.LABELS ? ":LABEL" : ":IGNORE");
    }
    boolean edges = kind.second != null;
    String name = (edges ? catalog.types() : catalog.labels()).name(kind.token);
    return new PartFiles(folder, catalog, edges, name, ids);
  }

  /** No plain name has a dash, so the suffixes keep all spaces apart. */
  private String nameOf(Space space) {
    return ExportFolder.plain(catalog.labels().name(space.label), space.label)
        + (space.type == ScalarType.LONG
            ? ""
            : space.type == ScalarType.STRING ? "-text" : "-encoded");
  }

  private static boolean looksBlank(String id) {
    return id.isEmpty() || Character.isSpaceChar(id.charAt(0)) || id.charAt(0) == '\t';
  }
}
