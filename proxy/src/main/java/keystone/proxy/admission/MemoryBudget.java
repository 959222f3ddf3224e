package keystone.proxy.admission;

import java.util.concurrent.atomic.AtomicLong;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Team;
import keystone.proxy.retry.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all of a proxy's requests and transactions share. Thread-safe.
 *
 * <p>One account may hold half of the budget. A team may hold its quota, and two thirds of the
 * memory that other teams are not using, so there is always room for another team. Small accounts
 * share a further quarter, so ordinary queries carry on when large ones have used the budget up.
 */
public final class MemoryBudget {
  /** An account touches the shared counters only when it has grown by this much. */
  private static final long STEP_BYTES = 32 << 10;

  private static final long SMALL_BYTES = 256 << 10;

  private final long totalBytes;
  private final AtomicLong takenBytes = new AtomicLong();

  public MemoryBudget(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  /** The most that one account may hold: half of the budget. */
  public long limitBytes() {
    return totalBytes / 2;
  }

  public long takenBytes() {
    return takenBytes.get();
  }

  public Account open() {
    return open(null);
  }

  /** An account that also counts against a team, if one is given. */
  public Account open(@Nullable TeamAccount team) {
    return new Account(team, new AtomicLong());
  }

  /** What one request or transaction holds. For one thread. */
  public final class Account {
    private @Nullable TeamAccount team;
    private long usedBytes;
    private long heldBytes;

    /** What it and the accounts beside it hold together. */
    private final AtomicLong clientBytes;

    private Account(@Nullable TeamAccount team, AtomicLong clientBytes) {
      this.team = team;
      this.clientBytes = clientBytes;
    }

    /** Another account of the same client, whose memory no retry would free. */
    public Account openBeside(@Nullable TeamAccount itsTeam) {
      return new Account(itsTeam, clientBytes);
    }

    public long usedBytes() {
      return usedBytes;
    }

    /**
     * Counts more memory.
     *
     * @throws KeystoneException permanent if this account alone is too large, and transient if the
     *     memory is only taken by others
     */
    public void charge(long bytes) {
      long wantedBytes = usedBytes + bytes;
      if (wantedBytes > heldBytes + STEP_BYTES) {
        take(wantedBytes);
      }
      usedBytes = wantedBytes;
    }

    /** Counts against this team from now on, with all that it holds. */
    public void moveTo(@Nullable TeamAccount other) {
      long bytes = heldBytes;
      hold(0);
      team = other;
      hold(bytes);
    }

    /** Gives back this many bytes, or as many as it has. */
    public void release(long bytes) {
      shrinkTo(Math.max(0, usedBytes - bytes));
    }

    /** Gives back everything beyond this many bytes. */
    public void shrinkTo(long bytes) {
      usedBytes = bytes;
      if (heldBytes > bytes) {
        hold(bytes);
      }
    }

    private void take(long wantedBytes) {
      Team settings = team == null ? Team.NOBODY : team.team();
      long quotaBytes = quotaBytes();
      if (wantedBytes > mostBytes()) {
        throw tooLarge(quotaBytes);
      }
      long beforeBytes = heldBytes;
      hold(wantedBytes);
      boolean small = wantedBytes <= SMALL_BYTES;
      long freeBytes = totalBytes + (small ? totalBytes / 4 : 0) - takenBytes.get();
      long teamBytes = team == null || settings.id() == 0 ? 0 : team.memoryBytes.get();
      if (freeBytes < 0 || teamBytes > 2 * freeBytes || (!small && teamBytes > quotaBytes)) {
        long ownBytes = clientBytes.get();
        hold(beforeBytes);
        if (ownBytes > quotaBytes || (teamBytes > 0 && ownBytes > 2 * (totalBytes - ownBytes))) {
          throw tooLarge(quotaBytes);
        }
        throw (freeBytes < 0 ? Refusal.PROXY_MEMORY : Refusal.TEAM_MEMORY)
            .failure(
                (freeBytes < 0 ? "The proxy's" : "The team's")
                    + " memory is taken by other transactions; retry");
      }
    }

    /** The most that it may hold, by the budget and by its team's quota. */
    public long mostBytes() {
      return Math.min(limitBytes(), quotaBytes());
    }

    private long quotaBytes() {
      long quota = (team == null ? Team.NOBODY : team.team()).memoryBytes();
      return quota == Team.NO_QUOTA ? totalBytes : quota;
    }

    private KeystoneException tooLarge(long quotaBytes) {
      return new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "This needs more than the "
              + (Math.min(limitBytes(), quotaBytes) >> 20)
              + " MiB of memory that "
              + (quotaBytes < limitBytes() ? "its team" : "one transaction")
              + " may use");
    }

    private void hold(long bytes) {
      clientBytes.addAndGet(bytes - heldBytes);
      takenBytes.addAndGet(bytes - heldBytes);
      if (team != null) {
        team.memoryBytes.addAndGet(bytes - heldBytes);
      }
      heldBytes = bytes;
    }
  }
}
