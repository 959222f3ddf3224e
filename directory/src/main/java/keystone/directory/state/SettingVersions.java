package keystone.directory.state;

import java.util.Map;
import java.util.TreeMap;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;

/**
 * When a setting of each edge type, and of the feed, was last made, even if it changed nothing
 * (C4).
 *
 * @param ofAny the last at the first level, which did not tell them apart
 */
record SettingVersions(long ofAny, Map<Integer, Long> byType) {
  static final SettingVersions NONE = ofAll(0);

  private static final int FEED = Integer.MAX_VALUE;

  static SettingVersions ofAll(long version) {
    return new SettingVersions(version, Map.of());
  }

  SettingVersions with(SessionCommand setting, long version) {
    Map<Integer, Long> next = new TreeMap<>(byType);
    next.put(typeOf(setting), version);
    return new SettingVersions(ofAny, next);
  }

  void requireNoneSince(long seenVersion, SessionCommand setting) {
    if (byType.getOrDefault(typeOf(setting), ofAny) > seenVersion) {
      throw new KeystoneException(ErrorCode.CONFLICT, SessionCommand.Setting.OUTDATED);
    }
  }

  private static int typeOf(SessionCommand setting) {
    return switch (setting) {
      case TimeCommand.SetTimeProperty time -> time.type();
      case TimeCommand.SetRetention retention -> retention.type();
      case TimeCommand.SetLateEdges late -> late.type();
      case TimeCommand.Expire cutoff -> cutoff.expiry().type();
      default -> FEED;
    };
  }

  static SettingVersions read(ByteReader in) {
    long ofAny = in.readVarLong();
    Map<Integer, Long> byType = new TreeMap<>();
    if (in.has(Level.SECOND)) {
      in.readList(from -> Map.entry(from.readVarInt(), from.readVarLong()))
          .forEach(last -> byType.put(last.getKey(), last.getValue()));
    }
    return new SettingVersions(ofAny, byType);
  }

  void write(ByteWriter out) {
    out.writeVarLong(ofAny);
    if (out.has(Level.SECOND)) {
      out.writeList(
          byType.entrySet(),
          (last, to) -> {
            to.writeVarInt(last.getKey());
            to.writeVarLong(last.getValue());
          });
    }
  }
}
