package keystone.directory.leader;

import java.util.HashMap;
import java.util.Map;

/** A member keeps these from term to term, or frequent elections would let no leap last (E2). */
public final class RetentionClocks {
  private final Map<Integer, RetentionClock> byType = new HashMap<>();

  RetentionClock of(int type) {
    return byType.computeIfAbsent(type, _ -> new RetentionClock());
  }
}
