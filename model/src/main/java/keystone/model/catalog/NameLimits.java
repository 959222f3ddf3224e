package keystone.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.value.ValueTooLarge;

/**
 * How many labels, relationship types and property names may be made. A name is kept for ever, and
 * every process holds all of them, so no team and no careless program may use them up.
 */
public final class NameLimits {
  public static final int MAX_CHARS = 256;

  /** For each of the three kinds, in the whole database. */
  public static final int MAX_NAMES = 65_536;

  /** A longer name counts as several, which keeps all names together within 12 MiB. */
  private static final int BYTES_PER_NAME = 64;

  private NameLimits() {}

  /** How many names this one counts as. */
  static int weight(String name) {
    return Math.max(1, Math.ceilDiv(name.getBytes(UTF_8).length, BYTES_PER_NAME));
  }

  /**
   * Returns how many names the new ones among these count as, if they may be made.
   *
   * @param team {@link Team#NOBODY} has no quota of its own
   * @param fromMap whether they are the keys of a map, and not written in a statement. Such names
   *     may fill only half of each limit, so a program that uses data as keys leaves room for the
   *     schema
   * @throws KeystoneException if they may not
   */
  public static int admit(
      Catalog catalog,
      Team team,
      List<String> labels,
      List<String> types,
      List<String> properties,
      boolean fromMap) {
    int added =
        admit(catalog.labels(), labels, "labels", fromMap)
            + admit(catalog.types(), types, "relationship types", fromMap)
            + admit(catalog.properties(), properties, "property names", fromMap);
    if (added > 0 && team.id() != 0 && team.names() != Team.NO_QUOTA) {
      require(
          team.namesUsed() + added,
          team.names(),
          "The team " + team.name(),
          "names, unless an administrator raises its quota",
          fromMap);
    }
    return added;
  }

  public static boolean hasRoomFor(Tokens tokens, String name) {
    return tokens.weight() + weight(name) <= MAX_NAMES;
  }

  private static void checkLength(String name) {
    if (name.length() > MAX_CHARS) {
      throw new ValueTooLarge(
          "A name may have at most %d characters, and the one that starts with '%s' has more"
              .formatted(MAX_CHARS, Strings.cut(name, 40)));
    }
  }

  private static int admit(Tokens tokens, List<String> names, String kind, boolean fromMap) {
    int added = 0;
    for (String name : tokens.missing(names)) {
      checkLength(name);
      added += weight(name);
    }
    if (added > 0) {
      require(tokens.weight() + added, MAX_NAMES, "A database", kind, fromMap);
    }
    return added;
  }

  private static void require(long wanted, long limit, String who, String what, boolean fromMap) {
    if (wanted > (fromMap ? limit / 2 : limit)) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s may have at most %d %s%s"
              .formatted(
                  who,
                  limit,
                  what,
                  fromMap
                      ? ". Keys of maps make no new ones once half are used. Store changing keys as values"
                      : ""));
    }
  }
}
