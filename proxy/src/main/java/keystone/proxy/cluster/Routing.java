package keystone.proxy.cluster;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;
import org.jspecify.annotations.Nullable;

/**
 * A cluster image, with each partition's readable copies flattened for the read path. Immutable.
 */
public final class Routing {
  public static final Routing EMPTY = new Routing(ClusterImage.EMPTY, new int[0][]);

  private final ClusterImage image;
  private final int[][] copies;
  private final int[] @Nullable [] completeSerials;
  private final int[] zones;
  private final int zoneCount;

  private Routing(ClusterImage image, int[][] copies) {
    this.image = image;
    this.copies = copies;
    List<String> names =
        image.nodes().stream().map(node -> node.profile().zone()).distinct().toList();
    this.zones =
        image.nodes().stream().mapToInt(node -> names.indexOf(node.profile().zone())).toArray();
    this.zoneCount = names.size();
    this.completeSerials = new int[image.nodes().size()][];
    for (int at = 0; copies.length > 0 && at < copies[0].length; at += 2) {
      completeSerials[copies[0][at]] = serialsOn(copies[0][at]);
    }
  }

  /**
   * The routing of a later image. It shares what has not changed. While partitions move, nearly
   * every tick brings a new image, so a placement that both share is not even looked into.
   */
  @SuppressWarnings("ReferenceEquality")
  public Routing at(ClusterImage later) {
    if (later.version() == image.version()) {
      return this;
    }
    int kept = areSameAlive(later.nodes()) ? copies.length : 0;
    int[][] laterCopies = Arrays.copyOf(copies, later.partitionCount());
    for (int partition = 0; partition < laterCopies.length; partition++) {
      if (partition >= kept || later.placement(partition) != image.placement(partition)) {
        laterCopies[partition] = readable(later, later.placement(partition));
      }
    }
    return new Routing(later, laterCopies);
  }

  public ClusterImage image() {
    return image;
  }

  /** 0 until the cluster has formed. */
  public int partitionCount() {
    return copies.length;
  }

  /**
   * A node id and a serial for each in-sync copy whose process is alive: the primary, its
   * successor, then the rest. Not to be changed.
   */
  public int[] copies(int partition) {
    return copies[partition];
  }

  /** By partition, the serials of a node that can answer for every one; otherwise null. */
  public int @Nullable [] completeSerials(int node) {
    return completeSerials[node];
  }

  public int primaryNode(int partition) {
    return image.placement(partition).primary().node();
  }

  public long term(int partition) {
    return image.placement(partition).term();
  }

  /** One more than the highest node id. */
  public int nodeLimit() {
    return image.nodes().size();
  }

  /** How many different zones the nodes name. */
  public int zoneCount() {
    return zoneCount;
  }

  /** A node's zone, numbered from 0. */
  public int zone(int node) {
    return zones[node];
  }

  public NodeInfo node(int id) {
    return image.node(id);
  }

  private boolean areSameAlive(List<NodeInfo> later) {
    return image.nodes().stream()
        .allMatch(node ->
            later.get(node.id()).alive() == node.alive()
                && later.get(node.id()).incarnation() == node.incarnation());
  }

  private int @Nullable [] serialsOn(int node) {
    IntArrayList serials = new IntArrayList();
    for (int partition = 0; partition < copies.length; partition++) {
      int[] pairs = copies[partition];
      int at = 0;
      while (at < pairs.length && pairs[at] != node) {
        at += 2;
      }
      if (at == pairs.length) {
        return null;
      }
      serials.add(pairs[at + 1]);
    }
    return serials.toIntArray();
  }

  private static int[] readable(ClusterImage image, Placement placement) {
    int[] pairs = new int[2 * image.liveCopies(placement)];
    int at = 0;
    List<CopyId> copies = new ArrayList<>(placement.inSync());
    CopyId successor = placement.successor();
    if (successor != null) {
      Collections.swap(copies, 1, copies.indexOf(successor));
    }
    for (CopyId copy : copies) {
      if (image.isAlive(copy)) {
        pairs[at++] = copy.node();
        pairs[at++] = copy.serial();
      }
    }
    return pairs;
  }
}
