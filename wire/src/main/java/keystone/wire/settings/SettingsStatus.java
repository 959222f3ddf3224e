package keystone.wire.settings;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's settings, for operators.
 *
 * @param logged null until the cluster has them
 * @param ignoredFlags a sentence for each set of nodes whose flags say something else
 */
public record SettingsStatus(@Nullable ClusterSettings logged, List<String> ignoredFlags) {
  public static final SettingsStatus NONE = new SettingsStatus(null, List.of());

  public static SettingsStatus read(ByteReader in) {
    return new SettingsStatus(
        in.readOptional(ClusterSettings::read), in.readList(ByteReader::readString));
  }

  public void write(ByteWriter out) {
    out.writeOptional(logged, ClusterSettings::write);
    out.writeList(ignoredFlags, (sentence, to) -> to.writeString(sentence));
  }
}
