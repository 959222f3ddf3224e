package keystone.proxy.records;

import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;

/** Fetches any number of vertices, into a map of those that exist. */
public final class FetchedRows {
  private static final int VERTICES_A_READ = 8_192;

  private FetchedRows() {}

  /** Each with those of the properties that it has. */
  public static Map<VertexId, PropertyMap> of(
      EntryTable.Reader version, Collection<VertexId> vertices, int... properties) {
    return fetch(version, vertices, new Projection(false, false, properties, false, false));
  }

  public static Map<VertexId, PropertyMap> whole(
      EntryTable.Reader version, Collection<VertexId> vertices) {
    return fetch(version, vertices, new Projection(false, false, new int[0], true, false));
  }

  private static Map<VertexId, PropertyMap> fetch(
      EntryTable.Reader version, Collection<VertexId> vertices, Projection columns) {
    Map<VertexId, PropertyMap> found = new LinkedHashMap<>();
    VertexId[] all = vertices.toArray(VertexId[]::new);
    for (int from = 0; from < all.length; from += VERTICES_A_READ) {
      VertexId[] some = Arrays.copyOfRange(all, from, Math.min(all.length, from + VERTICES_A_READ));
      ReadInput input = ReadInput.of(VertexColumn.of(some));
      try (Read read = version.open(new ReadSpec.Fetch(List.of(), columns), input, Guess.NONE)) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          for (int row = 0; row < rows.groupCount(); row++) {
            found.put(some[rows.input(row)], rowAt(rows, row, columns));
          }
        }
      }
    }
    return found;
  }

  private static PropertyMap rowAt(Rows rows, int row, Projection columns) {
    PropertyMap found = columns.wholeRows() ? rows.wholeRows().get(row) : PropertyMap.EMPTY;
    for (int i = 0; i < columns.properties().length; i++) {
      Object value = rows.property(i).get(row);
      found = value == null ? found : found.with(columns.properties()[i], value);
    }
    return found;
  }
}
