package keystone.model.value;

import keystone.model.PropertyMap;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * An edge inside a running query. Its id alone decides equality.
 *
 * @param properties as they were read; the transaction may have changed them since
 * @param formerStart the start in its element id, if a merge has given that vertex another key
 *     since the edge was deleted (W31)
 */
public record EdgeValue(
    long id,
    int type,
    VertexId start,
    VertexId end,
    PropertyMap properties,
    @Nullable VertexId formerStart) {
  public EdgeValue(long id, int type, VertexId start, VertexId end, PropertyMap properties) {
    this(id, type, start, end, properties, null);
  }

  /** The same edge, with the same element id, where its ends now have these values. */
  public EdgeValue between(VertexId newStart, VertexId newEnd) {
    return new EdgeValue(id, type, newStart, newEnd, properties, formerStart);
  }

  /** Keeps its element id, although its start's key has changed from one to the other. */
  public EdgeValue keepingId(VertexId was, VertexId is) {
    return formerStart != null || was.equals(is)
        ? this
        : new EdgeValue(id, type, start, end, properties, was);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EdgeValue edge && edge.id == id;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }
}
