package keystone.model.catalog;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Those whose work is counted together. A quota of {@link #NO_QUOTA} is no limit.
 *
 * @param id from 1, and different from that of every other team
 * @param share its weight against other teams, when they compete
 * @param cpuMillis processor time a second, in proxies and storage nodes together
 * @param coldReads reads a second from disk caches and the blob store
 * @param memoryBytes what its transactions may hold together in one proxy
 * @param names how many labels, types and property names it may make, as {@link NameLimits} counts
 * @param namesUsed how many it has made
 * @param isolation that of its transactions, unless they or their users choose
 */
public record Team(
    int id,
    String name,
    int share,
    long cpuMillis,
    long coldReads,
    long memoryBytes,
    long names,
    long namesUsed,
    Isolation isolation) {
  public static final int DEFAULT_SHARE = 100;
  public static final int MAX_SHARE = 10_000;
  public static final long DEFAULT_NAMES = 2_000;
  public static final long NO_QUOTA = 0;

  /** The system's own work, and every client of a cluster that has no users. */
  public static final Team NOBODY = withDefaults(0, "");

  private static final int SHARE_BITS = 14;
  private static final int LONG_READS = 1 << 30;

  private static final int FORMAT = 3;

  /** A team with the default quota of names, which has made none. */
  public Team(int id, String name, int share, long cpuMillis, long coldReads, long memoryBytes) {
    this(id, name, share, cpuMillis, coldReads, memoryBytes, DEFAULT_NAMES, 0, Isolation.SNAPSHOT);
  }

  public Team withNamesUsed(long used) {
    return new Team(id, name, share, cpuMillis, coldReads, memoryBytes, names, used, isolation);
  }

  public static Team withDefaults(int id, String name) {
    return new Team(id, name, DEFAULT_SHARE, NO_QUOTA, NO_QUOTA, NO_QUOTA);
  }

  /** The id and the share in one number. Reads carry it, so storage nodes look nothing up. */
  public int badge() {
    return id == 0 ? 0 : id << SHARE_BITS | share;
  }

  /** That of its long reads, which nodes queue apart from its others, with the least share. */
  public int longReadBadge() {
    return LONG_READS | id << SHARE_BITS | 1;
  }

  public static int idOf(int badge) {
    return (badge & ~LONG_READS) >>> SHARE_BITS;
  }

  public static boolean isOfLongReads(int badge) {
    return (badge & LONG_READS) != 0;
  }

  public static int shareOf(int badge) {
    return badge == 0 ? DEFAULT_SHARE : Math.max(1, badge & ((1 << SHARE_BITS) - 1));
  }

  /** What a cost counts as against a team, where one of the default share pays it in full. */
  public static double weighted(double cost, int badge) {
    return cost * DEFAULT_SHARE / shareOf(badge);
  }

  /**
   * Format 1 starts with the id, which is never 0. Later ones start with a 0 and their number.
   * Format 3 is format 2 for a serializable team.
   */
  public static Team read(ByteReader in) {
    int first = in.readVarInt();
    int format = first == 0 ? in.readFormat("a team", FORMAT) : 1;
    return new Team(
        first == 0 ? in.readVarInt() : first,
        in.readString(),
        in.readVarInt(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        format == 1 ? DEFAULT_NAMES : in.readVarLong(),
        format == 1 ? 0 : in.readVarLong(),
        format < FORMAT ? Isolation.SNAPSHOT : Isolation.SERIALIZABLE);
  }

  public void write(ByteWriter out) {
    out.writeByte(0);
    out.writeByte(isolation == Isolation.SERIALIZABLE ? FORMAT : 2);
    out.writeVarInt(id);
    out.writeString(name);
    out.writeVarInt(share);
    out.writeVarLong(cpuMillis);
    out.writeVarLong(coldReads);
    out.writeVarLong(memoryBytes);
    out.writeVarLong(names);
    out.writeVarLong(namesUsed);
  }

  @Override
  public String toString() {
    return "%s (share %d, cpuMillis %s, coldReads %s, memoryBytes %s, names %s%s)"
        .formatted(
            name,
            share,
            text(cpuMillis),
            text(coldReads),
            text(memoryBytes),
            text(names),
            isolation == Isolation.SNAPSHOT ? "" : ", " + isolation);
  }

  private static String text(long quota) {
    return quota == NO_QUOTA ? "unlimited" : String.valueOf(quota);
  }
}
