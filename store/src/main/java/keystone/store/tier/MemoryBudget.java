package keystone.store.tier;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** What the tiers have been granted, less what they cannot evict. Thread-safe. */
final class MemoryBudget {
  final Set<LongSupplier> tenants = ConcurrentHashMap.newKeySet();
  private long grantedBytes;
  private volatile long tenantBytes;
  private volatile long leftBytes;

  MemoryBudget(long bytes) {
    grantedBytes = bytes;
    leftBytes = bytes;
  }

  long bytes() {
    return leftBytes;
  }

  /** As of the last {@link #askTenants}. */
  long tenantBytes() {
    return tenantBytes;
  }

  synchronized void change(long byBytes) {
    grantedBytes += byBytes;
    leftBytes = Math.max(0, grantedBytes - tenantBytes);
  }

  void askTenants() {
    tenantBytes = tenants.stream().mapToLong(LongSupplier::getAsLong).sum();
    change(0);
  }
}
