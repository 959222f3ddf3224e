package keystone.model.catalog;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * The setting of the change feed (D1).
 *
 * @param since the feed has every commit after this version, and none before
 */
public record Feed(Mode mode, long since) {
  /**
   * The feed lets consumers follow every change. It is off by default, as in Neo4j, since it costs
   * a read of each changed row and doubles the archive. Turn it on once something consumes it. See
   * journal/change-feed.md.
   */
  public static final Feed OFF = new Feed(Mode.OFF, 0);

  /** How much of an updated element an event shows. The ordinals are stored. */
  public enum Mode {
    OFF,
    DIFF,
    FULL
  }

  public boolean isOn() {
    return mode != Mode.OFF;
  }

  /** The setting after a version has chosen a mode. Only turning it off leaves a gap. */
  public Feed in(Mode next, long version) {
    return next == Mode.OFF ? OFF : new Feed(next, isOn() ? since : version);
  }

  static Feed read(ByteReader in) {
    return new Feed(in.readEnum(Mode.values()), in.readVarLong());
  }

  void write(ByteWriter out) {
    out.writeEnum(mode);
    out.writeVarLong(since);
  }
}
