package keystone.query.execution;

import java.util.BitSet;
import java.util.Comparator;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.HiddenKeys;
import keystone.model.read.ReadSpec;
import keystone.model.value.ElementIds;
import keystone.query.graph.Visibility;

/**
 * The order in which a statement's scans give vertices. It is that of the hashes by which storage
 * goes, unless it would tell someone of a hidden key. Then it takes the catalog's secret.
 */
public final class ScanOrder implements Comparator<VertexId> {
  private final Catalog catalog;
  private final Visibility visibility;
  private final BitSet hiddenFromOthers;

  /**
   * A statement that writes shows its order to every user: by the ids that it draws, the rows that
   * a limit leaves it, and the order of its batches.
   */
  ScanOrder(Catalog catalog, Visibility visibility, boolean writes) {
    this.catalog = catalog;
    this.visibility = visibility;
    this.hiddenFromOthers = writes ? HiddenKeys.labelsIn(catalog) : new BitSet();
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isFor(Catalog other, Visibility sight) {
    return catalog == other && visibility == sight;
  }

  /** Whether it differs from storage's for a label, or for any. */
  boolean isSecret(int label) {
    return !visibility.showsKey(label)
        || (label == ReadSpec.ANY_LABEL
            ? !hiddenFromOthers.isEmpty()
            : label >= 0 && hiddenFromOthers.get(label));
  }

  /** Scans go by this number, unsigned. */
  public long placeOf(VertexId vertex) {
    return isSecret(vertex.label())
        ? VertexHash.mix(ElementIds.hashedId(vertex, catalog.idSecret()))
        : vertex.hash();
  }

  @Override
  public int compare(VertexId one, VertexId other) {
    int byPlace = Long.compareUnsigned(placeOf(one), placeOf(other));
    return byPlace != 0 ? byPlace : one.compareTo(other);
  }
}
