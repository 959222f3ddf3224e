package keystone.query.graph;

import java.util.function.IntPredicate;
import keystone.model.PropertyMap;
import org.jspecify.annotations.Nullable;

/**
 * What of the graph a transaction's user may see, by the tokens of {@link Graph#catalog}.
 *
 * <p>{@link Graph#open} applies it to every read. Only code that learns of data in another way,
 * such as from statistics or a log of changes, has to ask. Labels are identifying ones. A second
 * label can hide a vertex or its properties, so that only some of a label's vertices show.
 */
public interface Visibility {
  Visibility ALL = new Visibility() {};

  default boolean hidesAnything() {
    return false;
  }

  /** False if no vertex of the label can show. */
  default boolean showsSomeVertices(int label) {
    return true;
  }

  /** False if the property can show on no vertex of the label. */
  default boolean showsOnSomeVertices(int label, int property) {
    return true;
  }

  /** Whether all vertices of a label, or of any label, show, with all of these properties. */
  default boolean showsAllVertices(int label, int... properties) {
    return true;
  }

  /** Whether the property can be hidden on a vertex of the label that shows. */
  default boolean mayHide(int label, int property) {
    return false;
  }

  /** Whether any property can be hidden on any vertex that shows. */
  default boolean mayHideProperties() {
    return false;
  }

  /** Whether what shows of a label's vertices can depend on their marks. */
  default boolean goesByMarks(int label) {
    return false;
  }

  /** Whether a label's key, which is part of each vertex's identity, may be shown. */
  default boolean showsKey(int label) {
    return true;
  }

  /** How many labels' keys are hidden only since some of their vertices have had a second label. */
  default int keysHiddenByMarks() {
    return 0;
  }

  /** Whether any property would show on a vertex with this row's marks. */
  default boolean showsWholeVertex(int label, PropertyMap row) {
    return true;
  }

  /** Whether any property would show on a visible edge of the type. */
  default boolean showsWholeEdges(int type) {
    return true;
  }

  /** Whether the edges of a type show, with all of these properties, where both their ends do. */
  default boolean showsEdges(int type, int... properties) {
    return true;
  }

  /** Whether a label's name is listed. It may be only a second label. */
  default boolean listsLabel(String name) {
    return true;
  }

  /** Whether a property's name is listed. */
  default boolean listsProperty(int property) {
    return true;
  }

  /**
   * Which properties show of a vertex whose stored row has these marks, or null if it is hidden.
   */
  default @Nullable IntPredicate ofVertex(int label, PropertyMap row) {
    return _ -> true;
  }
}
