package keystone.model.change;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.Strings;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;

/** Finds changes that no flush could store, or no read find again. Only a bug can make one. */
public final class Misfits {
  private Misfits() {}

  /** Whether a change names something that has no token, or has a key that UTF-8 cannot hold. */
  public static boolean isMalformed(Change change) {
    return isMalformed(change.vertex())
        || (change instanceof Change.EdgeChange edge
            && (isNoToken(edge.type()) || isMalformed(edge.far())))
        || switch (change) {
          case Change.PutVertex put -> lacksToken(put.properties());
          case Change.PatchVertex patch -> lacksToken(patch.patch());
          case Change.AddEdge edge -> lacksToken(edge.properties());
          case Change.ReplaceEdge edge -> lacksToken(edge.properties());
          default -> false;
        };
  }

  /**
   * Whether a partition must refuse a change. The vertex of an attached segment or a capture means
   * nothing.
   */
  public static boolean isMisfit(Change change, int partition, int partitionCount) {
    return !(change instanceof Change.AttachSegment || change instanceof Change.Capture)
        && (isMalformed(change) || change.vertex().partition(partitionCount) != partition);
  }

  public static KeystoneException refusal() {
    return new KeystoneException(
        ErrorCode.INTERNAL, "A change was malformed, and has been refused. Nothing was applied");
  }

  private static boolean isMalformed(VertexId vertex) {
    String text = vertex.text();
    return isNoToken(vertex.label()) || (text != null && !Strings.isWellFormed(text));
  }

  /** A label or a type shares its number with a flag when it is sent, and so loses its sign. */
  private static boolean isNoToken(int token) {
    return token < 0 || token >= 2 * Catalog.FIRST_INTERNAL_LABEL;
  }

  /** Tokens are in ascending order. */
  private static boolean lacksToken(PropertyMap properties) {
    return properties.size() > 0 && properties.keyAt(0) < 0;
  }
}
