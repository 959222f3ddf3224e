package keystone.wire.settings;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What a storage node was started with. It counts only until the cluster has settings (K15).
 *
 * @param settings the flags, filled up with the defaults
 */
public record SettingsOffer(SettingsChoice flags, ClusterSettings settings) {
  /** Throws {@link IllegalArgumentException} for flags that cannot be kept to. */
  public static SettingsOffer of(SettingsChoice flags) {
    return new SettingsOffer(flags, ClusterSettings.of(flags));
  }

  public static SettingsOffer read(ByteReader in) {
    return new SettingsOffer(SettingsChoice.read(in), ClusterSettings.read(in));
  }

  public void write(ByteWriter out) {
    flags.write(out);
    settings.write(out);
  }
}
