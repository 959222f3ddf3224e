package keystone.cli;

import java.time.Duration;
import keystone.wire.settings.SettingsChoice;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of the cluster's settings. Only {@code admin settings} changes an existing one's. */
public final class SettingsFlags {
  public static final String ERASE_WITHIN = "--erase-within";
  public static final String HISTORY = "--history";

  @Option(
      names = ERASE_WITHIN,
      paramLabel = "TIME",
      converter = Units.Time.class,
      description =
          "How long deleted data may stay in the bucket and on disk. A setting of the cluster, 7d in a new one, which only 'admin settings' changes later.")
  private @Nullable Duration eraseWithin;

  @Option(
      names = HISTORY,
      paramLabel = "TIME",
      converter = Units.Time.class,
      description =
          "How far back a restore can reach; 0s for no archive. Likewise, and at first 1d, or a seventh of --erase-within if that is less.")
  private @Nullable Duration history;

  public SettingsChoice choice() {
    return BadFlags.checking(() -> new SettingsChoice(eraseWithin, history));
  }
}
