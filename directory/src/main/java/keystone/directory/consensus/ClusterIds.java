package keystone.directory.consensus;

/**
 * Keeps apart the members of two clusters, when one has taken an address of the other. Each request
 * names its sender's cluster, and a stranger's gets no answer, so that it is neither followed nor
 * counted in a quorum.
 */
public final class ClusterIds {
  private ClusterIds() {}

  /** An id is 0 until its process knows it. */
  public static boolean mayBeSame(long one, long other) {
    return one == other || one == 0 || other == 0;
  }
}
