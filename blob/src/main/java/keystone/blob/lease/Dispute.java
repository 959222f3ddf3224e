package keystone.blob.lease;

import static java.util.concurrent.TimeUnit.SECONDS;

import keystone.blob.lease.Standing.Kind;
import keystone.runtime.Loop;
import keystone.wire.directory.OwnerRecord;
import org.jspecify.annotations.Nullable;

/**
 * A marker that is ahead of the owner record may only show that this process has missed a renewal.
 * It stops writes at once, but another copy of the cluster is blamed only when the directory has
 * gone on answering with the same record.
 */
final class Dispute {
  private static final long DISPUTE_NANOS = SECONDS.toNanos(2);

  private static final Standing DISPUTED =
      new Standing(Kind.UNKNOWN, "the directory has yet to confirm the bucket's marker");

  private final Loop loop;
  private final LeaseHolder holder;
  private @Nullable OwnerRecord disputed;
  private long sinceNanos;

  Dispute(Loop loop, LeaseHolder holder) {
    this.loop = loop;
    this.holder = holder;
  }

  void tick() {
    if (holder.silenceNanos() > DISPUTE_NANOS / 2) {
      disputed = null;
    }
  }

  Standing weigh(Standing found, Standing before) {
    if (found.kind() != Kind.IN_USE) {
      disputed = null;
      return found;
    }
    if (!holder.ownerRecord().equals(disputed)) {
      disputed = holder.ownerRecord();
      sinceNanos = loop.nowNanos();
    }
    boolean settled = before.kind() == Kind.IN_USE || loop.nowNanos() - sinceNanos >= DISPUTE_NANOS;
    return settled ? found : DISPUTED;
  }
}
