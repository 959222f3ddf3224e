package keystone.directory.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import org.jspecify.annotations.Nullable;

/**
 * Whether a follower keeps receiving what its leader has committed. Either end can tell from the
 * appends between them, heartbeats included, since one that is accepted shows how far the logs
 * match.
 */
final class Feeding {
  private static final long MAX_LAG_NANOS = SECONDS.toNanos(1);

  private long owedIndex = -1;
  private long owedSinceNanos;
  private boolean caughtUp;

  /** Takes an append with its response, which is null if none came. */
  void note(RpcRequests.AppendEntriesRequest append, @Nullable Object response, long nowNanos) {
    if (!(response instanceof RpcRequests.AppendEntriesResponse answer && answer.getSuccess())) {
      caughtUp = false;
      return;
    }
    if (owedIndex < 0) {
      owedIndex = append.getCommittedIndex();
    }
    if (append.getPrevLogIndex() + append.getEntriesCount() >= owedIndex) {
      caughtUp = true;
      owedIndex = append.getCommittedIndex();
      owedSinceNanos = nowNanos;
    }
  }

  boolean isFed(long nowNanos, int roundTripMillis) {
    return caughtUp
        && nowNanos - owedSinceNanos < MAX_LAG_NANOS + MILLISECONDS.toNanos(2L * roundTripMillis);
  }
}
