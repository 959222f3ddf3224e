package keystone.query.graph;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;

/**
 * What the running statement's writes mean for what its user sees. Until it ends, a stored vertex
 * goes by the labels that the statement found on it, and every value that the statement has written
 * shows. So it does not matter when, how or how often an element is read.
 */
public final class OwnSight {
  /** While no statement writes. Nothing is noted in it. */
  static final OwnSight NONE = new OwnSight(_ -> false);

  private static final int ENTRY_BYTES = 112;
  private static final int[] NO_PROPERTIES = {};

  private final Predicate<VertexId> isNew;

  /** For each stored vertex, the patch that undoes the changes of its marks. */
  private final Map<VertexId, PropertyMap> undoing = new HashMap<>();

  /** The written properties that may be hidden, in order, by stored vertex or by edge id. */
  private final Map<Object, int[]> written = new HashMap<>();

  /** The statement's own values among the rows of one read. */
  public record Values(Set<VertexId> created, Map<Object, int[]> written) {
    public static final Values NONE = new Values(Set.of(), Map.of());

    public boolean isEmpty() {
      return created.isEmpty() && written.isEmpty();
    }

    /** The properties of a stored vertex, or of the edge with an id. */
    public int[] of(Object element) {
      return written.getOrDefault(element, NO_PROPERTIES);
    }
  }

  /** Takes the test of whether the statement has created a vertex. */
  OwnSight(Predicate<VertexId> isNew) {
    this.isNew = isNew;
  }

  /** Takes a patch of marks, each of which it changes. Returns the memory that it adds. */
  int noteRelabelling(VertexId vertex, PropertyMap patch) {
    PropertyMap undo = PropertyMap.EMPTY;
    for (int i = 0; i < patch.size(); i++) {
      undo = undo.with(patch.keyAt(i), patch.valueAt(i) == null ? true : null);
    }
    int count = undoing.size();
    undoing.merge(vertex, undo, (earlier, later) -> later.then(earlier));
    return (undoing.size() - count) * ENTRY_BYTES;
  }

  /** Returns the memory that it adds. */
  int noteValue(Object element, int property) {
    int[] known = written.getOrDefault(element, NO_PROPERTIES);
    if (Arrays.binarySearch(known, property) >= 0) {
      return 0;
    }
    written.put(
        element, IntStream.concat(Arrays.stream(known), IntStream.of(property)).sorted().toArray());
    return known.length == 0 ? ENTRY_BYTES : Integer.BYTES;
  }

  /**
   * Takes the changes that a read is sent with. It gives the stored value for any later write, and
   * that must not show.
   */
  Values among(List<Change> changes) {
    Values values = new Values(new HashSet<>(), new HashMap<>());
    for (Change change : changes) {
      Object element =
          change instanceof Change.EdgeChange edge ? (Object) edge.edgeId() : change.vertex();
      int[] properties = written.get(element);
      if (change instanceof Change.PutVertex && isNew(change.vertex())) {
        values.created.add(change.vertex());
      } else if (properties != null) {
        values.written.put(element, properties);
      }
    }
    return values;
  }

  public boolean isNew(VertexId vertex) {
    return isNew.test(vertex);
  }

  /** Takes a vertex's current row, or a part of it, and gives it the marks that it goes by. */
  public PropertyMap in(VertexId vertex, PropertyMap row) {
    PropertyMap undo = undoing.get(vertex);
    return undo == null ? row : row.patched(undo);
  }

  /** The same for one of these vertices. */
  public PropertyMap in(VertexColumn vertices, int at, PropertyMap row) {
    return undoing.isEmpty() ? row : in(vertices.get(at), row);
  }

  /** Comes when another vertex takes the key. */
  public void forget(VertexId vertex) {
    undoing.remove(vertex);
  }
}
