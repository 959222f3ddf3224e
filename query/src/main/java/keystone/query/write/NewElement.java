package keystone.query.write;

import keystone.model.PropertyMap;

/** A vertex or an edge that CREATE or MERGE makes for each row. */
public sealed interface NewElement {
  /** Where the new element is left. */
  int slot();

  Properties properties();

  /**
   * A vertex. Its key is taken from its properties, or generated if its label has none.
   *
   * @param marks those of its other labels
   */
  record NewVertex(int slot, int label, PropertyMap marks, Properties properties)
      implements NewElement {}

  /** An edge between the vertices in two slots. */
  record NewEdge(int slot, int type, int startSlot, int endSlot, Properties properties)
      implements NewElement {}
}
