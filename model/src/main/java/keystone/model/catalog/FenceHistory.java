package keystone.model.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What the latest rises of a catalog's fence version were about, so that a commit which none of
 * them concerns can go ahead (C5). Comparing catalogs would miss a fence that has come and gone.
 *
 * @param rises oldest first, and with no gap up to the catalog's own fence version
 */
public record FenceHistory(List<Rise> rises) {
  public static final FenceHistory NONE = new FenceHistory(List.of());

  private static final int MOST_RISES = 128;
  private static final int MOST_NAMES = 64;

  /**
   * It concerns the writes to these labels and types that were planned up to this fence version.
   */
  public record Rise(long fromVersion, Set<Integer> labels, Set<Integer> types) {}

  public FenceHistory with(Rise rise) {
    if (rise.labels.size() + rise.types.size() > MOST_NAMES) {
      return NONE;
    }
    List<Rise> kept =
        new ArrayList<>(rises.subList(rises.size() < MOST_RISES ? 0 : 1, rises.size()));
    kept.add(rise);
    return new FenceHistory(List.copyOf(kept));
  }

  /** Whether all the rises since a fence version are known, and none passes the test. */
  public boolean hasNoneSince(long fenceVersion, Predicate<Rise> test) {
    return !rises.isEmpty()
        && rises.getFirst().fromVersion <= fenceVersion
        && rises.stream().filter(rise -> rise.fromVersion >= fenceVersion).noneMatch(test);
  }

  static FenceHistory read(ByteReader in) {
    return new FenceHistory(
        in.readList(from -> new Rise(from.readVarLong(), readTokens(from), readTokens(from))));
  }

  void write(ByteWriter out) {
    out.writeList(
        rises,
        (rise, to) -> {
          to.writeVarLong(rise.fromVersion);
          writeTokens(rise.labels, to);
          writeTokens(rise.types, to);
        });
  }

  private static Set<Integer> readTokens(ByteReader in) {
    return Set.copyOf(in.readList(ByteReader::readVarInt));
  }

  private static void writeTokens(Set<Integer> tokens, ByteWriter out) {
    out.writeList(new TreeSet<>(tokens), (token, to) -> to.writeVarInt(token));
  }
}
