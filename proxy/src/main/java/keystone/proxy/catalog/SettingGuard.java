package keystone.proxy.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import keystone.proxy.cluster.DirectoryAccess;
import keystone.runtime.Loop;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;

/**
 * Keeps a retention, a cutoff or a time property from landing after its own correction (C4). Any
 * step on its way may stand still for so long that the client gives up, and sets something else.
 */
public final class SettingGuard {
  /** For so long, a refusal is put down to a setting that the proxy had merely not heard of. */
  private static final long RENEW_NANOS = SECONDS.toNanos(1);

  private final Loop loop;
  private final DirectoryAccess directory;
  private final long startNanos;
  private long seenVersion;

  /** Make it when the client's request arrives. */
  public SettingGuard(Loop loop, DirectoryAccess directory) {
    this.loop = loop;
    this.directory = directory;
    this.startNanos = loop.nowNanos();
    this.seenVersion = directory.latestVersion();
  }

  /** The command to send for a change. Any other than a setting stays as it is. */
  public SessionCommand around(SessionCommand change) {
    return switch (change) {
      case TimeCommand.SetTimeProperty _,
          TimeCommand.SetRetention _,
          TimeCommand.SetLateEdges _,
          SessionCommand.SetFeed _,
          TimeCommand.Expire _ ->
          new SessionCommand.Setting(seenVersion, change);
      default -> change;
    };
  }

  /** The request's own setting has passed this guard, and must not outdate its next. */
  public void advanceTo(CommandResult applied) {
    seenVersion = applied.version();
  }

  /**
   * Returns whether the directory refused a command on account of this guard, so that it may be
   * sent again.
   *
   * @throws KeystoneException that refusal, if it is too late for that
   */
  public boolean renewAfter(CommandResult result) {
    if (!result.message().equals(SessionCommand.Setting.OUTDATED)) {
      return false;
    }
    if (loop.nowNanos() - startNanos > RENEW_NANOS) {
      result.orThrow();
    }
    seenVersion = directory.latestVersion();
    return true;
  }
}
