package keystone.model.change;

import keystone.model.PropertyMap;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/** What puts, patches and deletes do to a vertex's row. */
public final class RowChanges {
  private RowChanges() {}

  public static boolean isOne(Change change) {
    return change instanceof Change.PutVertex
        || change instanceof Change.PatchVertex
        || change instanceof Change.DeleteVertex;
  }

  /** The change of a row that has the effect of two. */
  public static Change combine(Change first, Change second) {
    if (!(second
        instanceof Change.PatchVertex(VertexId vertex, PropertyMap patch, boolean shared))) {
      return second;
    }
    return switch (first) {
      case Change.PutVertex put -> new Change.PutVertex(vertex, put.properties().patched(patch));
      case Change.PatchVertex earlier ->
          new Change.PatchVertex(vertex, earlier.patch().then(patch), shared);
      default -> first;
    };
  }

  /** A row after a change, if there is one. Null stands for a vertex that does not exist. */
  public static @Nullable PropertyMap apply(@Nullable Change change, @Nullable PropertyMap row) {
    return switch (change) {
      case null -> row;
      case Change.PutVertex put -> put.properties();
      case Change.PatchVertex patch when row != null -> row.patched(patch.patch());
      default -> null;
    };
  }
}
