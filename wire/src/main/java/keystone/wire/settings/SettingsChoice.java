package keystone.wire.settings;

import java.time.Duration;
import java.util.StringJoiner;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Those of the {@link ClusterSettings} that somebody has given as flags. */
public record SettingsChoice(@Nullable Duration eraseWithin, @Nullable Duration history) {
  public static final SettingsChoice NONE = new SettingsChoice(null, null);

  /** It would be sent as 0s, which deletes all history. */
  public SettingsChoice {
    if (history != null && !history.isZero() && history.toSeconds() == 0) {
      throw new IllegalArgumentException("--history must be at least 1m, or 0s for none");
    }
  }

  public boolean isEmpty() {
    return equals(NONE);
  }

  /** Only the flags that say something else than the settings. */
  public SettingsChoice differingFrom(ClusterSettings settings) {
    return new SettingsChoice(
        unless(eraseWithin, settings.eraseWithin()), unless(history, settings.history()));
  }

  private static @Nullable Duration unless(@Nullable Duration chosen, Duration actual) {
    return chosen == null || chosen.toSeconds() == actual.toSeconds() ? null : chosen;
  }

  /** Tells an operator that these flags have no effect, and what to do about it. */
  public String describeAsIgnored() {
    return "%s is ignored, since the cluster has its own settings. Only 'keystone admin settings' changes them"
        .formatted(this);
  }

  /** As on a command line. */
  @Override
  public String toString() {
    StringJoiner flags = new StringJoiner(" ");
    if (history != null) {
      flags.add("--history " + format(history));
    }
    if (eraseWithin != null) {
      flags.add("--erase-within " + format(eraseWithin));
    }
    return flags.toString();
  }

  /** In the largest unit that gives a whole number. */
  static String format(Duration time) {
    if (time.isZero() || time.toSecondsPart() != 0) {
      return time.toSeconds() + "s";
    }
    if (time.toMinutesPart() != 0) {
      return time.toMinutes() + "m";
    }
    return time.toHoursPart() != 0 ? time.toHours() + "h" : time.toDays() + "d";
  }

  public static SettingsChoice read(ByteReader in) {
    return new SettingsChoice(
        in.readOptional(ClusterSettings::readTime), in.readOptional(ClusterSettings::readTime));
  }

  public void write(ByteWriter out) {
    out.writeOptional(eraseWithin, ClusterSettings::writeTime);
    out.writeOptional(history, ClusterSettings::writeTime);
  }
}
