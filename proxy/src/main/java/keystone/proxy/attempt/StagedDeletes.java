package keystone.proxy.attempt;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.records.StagedDelete;
import keystone.proxy.retry.StaleSnapshot;
import keystone.query.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * The vertices that an auto-commit statement leaves to be deleted in stages, after its commit (I3).
 */
public final class StagedDeletes {
  /** A vertex is blamed for a statement's size if it has one in so many of its edges. */
  private static final int BLAME_DIVISOR = 8;

  private static final int FEWEST_HALVES_BLAMED = 100;

  private final @Nullable IdempotencyKey key;
  private final Set<VertexId> tooLarge = new HashSet<>();

  // These are about the latest attempt.
  private final Set<VertexId> staged = new TreeSet<>();
  private @Nullable VertexId largest;
  private long largestHalves;
  private long allHalves;

  /** Takes the statement's key. */
  public StagedDeletes(@Nullable IdempotencyKey key) {
    this.key = key;
  }

  /** Those of the latest attempt. */
  public Set<VertexId> vertices() {
    return staged;
  }

  /** The failure of an attempt, or a reason to replay it if one vertex's edges were too much. */
  public KeystoneException blame(KeystoneException failure) {
    return failure.code() == ErrorCode.LIMIT_EXCEEDED
            && largest != null
            && largestHalves >= Math.max(FEWEST_HALVES_BLAMED, allHalves / BLAME_DIVISOR)
            && tooLarge.add(largest)
        ? new StaleSnapshot(ErrorCode.CONFLICT, "A vertex must be deleted in stages")
        : failure;
  }

  void beginAttempt() {
    staged.clear();
    largest = null;
    largestHalves = 0;
    allHalves = 0;
  }

  /** Whether an earlier run has shown the vertex too large for one transaction. */
  boolean hasProvedTooLarge(VertexId vertex, long halves) {
    if (tooLarge.contains(vertex)) {
      return true;
    }
    allHalves += halves;
    if (halves > largestHalves) {
      largest = vertex;
      largestHalves = halves;
    }
    return false;
  }

  void add(VertexId vertex, Graph graph) {
    if (staged.add(vertex)) {
      new StagedDelete(vertex).begin(graph, key);
    }
  }
}
