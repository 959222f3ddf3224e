package keystone.wire.locate;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import keystone.model.catalog.Arc;
import keystone.model.catalog.Fingerprints;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes locate which fingerprints (N2). Each live node has a point on a ring, and keeps the
 * arc from the last node but one before it. So every value has two locators, and a node that comes
 * or goes changes the arcs of two others. No answer depends on processes having the same ring.
 */
public final class LocatorRing {
  public static final int COPIES = 2;

  /** Its multiples leave gaps of which the widest is at most 2.6 times the narrowest. */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final List<NodeInfo> all;
  private final List<NodeInfo> members;
  private final long[] points;

  public LocatorRing(List<NodeInfo> nodes) {
    all = nodes;
    members =
        nodes.stream()
            .filter(node -> node.alive() && !node.draining())
            .sorted(Comparator.comparingLong(node -> pointOf(node.id())))
            .toList();
    points = members.stream().mapToLong(node -> pointOf(node.id())).toArray();
  }

  /** The ring of an image. Images share their list of nodes until one of those changes. */
  @SuppressWarnings("ReferenceEquality")
  public LocatorRing at(ClusterImage image) {
    return image.nodes() == all ? this : new LocatorRing(image.nodes());
  }

  public List<NodeInfo> members() {
    return members;
  }

  /** A fingerprint's first locator for the copy 0, and its second for 1. Null if there is none. */
  public @Nullable NodeInfo locatorOf(long fingerprint, int copy) {
    int found = Arrays.binarySearch(points, fingerprint);
    return copy >= points.length
        ? null
        : members.get(((found < 0 ? -found - 1 : found) + copy) % points.length);
  }

  /** The values of which a node is among the first so many locators, or null if there are none. */
  public @Nullable Arc arcOf(int node, int copies) {
    int place = Arrays.binarySearch(points, pointOf(node));
    if (place < 0 || copies == 0) {
      return null;
    }
    long before = points[Math.floorMod(place - copies, points.length)];
    return copies >= points.length
        ? Arc.WHOLE
        : new Arc((before + 1) & Fingerprints.MAX, points[place]);
  }

  private static long pointOf(int node) {
    return Fingerprints.ofHash(node * GOLDEN_RATIO);
  }
}
