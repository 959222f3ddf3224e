package keystone.proxy.cluster;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import keystone.proxy.waiting.Lifeline;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Why the constraints' builds that this proxy has lately ended failed, for the other clients that
 * waited for them (U5). A reason quotes users' data, so it stays out of the directory's log. Any
 * loop may call.
 */
public final class FailedBuilds {
  /** One who waits may first sit out a read that gets no answer, and a pause. */
  private static final long KEPT_NANOS = 3 * Lifeline.PATIENCE_NANOS;

  private final Map<Integer, String> reasons = new ConcurrentHashMap<>();

  /** Call it before the constraint is dropped. */
  public void add(int constraint, String reason, Loop caller) {
    reasons.put(constraint, reason);
    caller.schedule(KEPT_NANOS, () -> reasons.remove(constraint, reason));
  }

  public @Nullable String reasonFor(int constraint) {
    return reasons.get(constraint);
  }
}
