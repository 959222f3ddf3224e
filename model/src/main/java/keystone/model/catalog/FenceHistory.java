package keystone.model.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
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

  /** A rise about more labels and types ends the history, and so concerns every write. */
  public static final int MOST_NAMES = 64;

  /** What a process keeps for its own commits: a hundred a second, for a writer's minute, twice. */
  private static final int MOST_FOLLOWED = 12_000;

  /**
   * It concerns the writes in its scope that were planned up to this fence version.
   *
   * @param fromVersion does not identify it: an entry's second rise starts from that entry's
   *     version, as does the next entry's first
   * @param digests of what has been closed, as in a {@link CatalogLock}, whose writes it concerns
   *     too
   */
  public record Rise(long fromVersion, WriteScope scope, List<Long> digests) {
    static Rise read(ByteReader in) {
      return new Rise(in.readVarLong(), WriteScope.read(in), CatalogLock.readDigests(in));
    }

    void write(ByteWriter out) {
      out.writeVarLong(fromVersion);
      scope.write(out);
      CatalogLock.writeDigests(digests, out);
    }
  }

  public FenceHistory with(Rise rise) {
    if (rise.scope.labels().size() + rise.scope.types().size() > MOST_NAMES) {
      return NONE;
    }
    List<Rise> kept =
        new ArrayList<>(rises.subList(rises.size() < MOST_RISES ? 0 : 1, rises.size()));
    kept.add(rise);
    return new FenceHistory(List.copyOf(kept));
  }

  /**
   * A later catalog's history, continued back into this one if the two overlap. Several rises can
   * start from one version, and the later history may have forgotten only some of those, so the
   * version at which they meet takes its rises from both.
   */
  public FenceHistory followedBy(FenceHistory later) {
    if (rises.isEmpty()
        || later.rises.isEmpty()
        || later.rises.getFirst().fromVersion > rises.getLast().fromVersion) {
      return later;
    }
    long seam = later.rises.getFirst().fromVersion;
    List<Rise> all =
        Stream.concat(
                rises.stream()
                    .filter(rise ->
                        rise.fromVersion < seam
                            || (rise.fromVersion == seam && !later.rises.contains(rise))),
                later.rises.stream())
            .toList();
    return new FenceHistory(
        List.copyOf(all.subList(Math.max(0, all.size() - MOST_FOLLOWED), all.size())));
  }

  /** This one as if the latest rise about just that scope had concerned nothing. */
  public FenceHistory excusing(WriteScope scope) {
    List<Rise> others = new ArrayList<>(rises);
    int own = rises.stream().map(Rise::scope).toList().lastIndexOf(scope);
    if (own >= 0) {
      Rise rise = rises.get(own);
      others.set(
          own, new Rise(rise.fromVersion, new WriteScope(Set.of(), Set.of(), false), rise.digests));
    }
    return new FenceHistory(others);
  }

  /** If so, no rise since this fence version has concerned every write. */
  private boolean reachesBackTo(long fenceVersion) {
    return !rises.isEmpty() && rises.getFirst().fromVersion <= fenceVersion;
  }

  /** The rises that may concern what was planned under this fence version. */
  public Stream<Rise> since(long fenceVersion) {
    return rises.stream().filter(rise -> rise.fromVersion >= fenceVersion);
  }

  /**
   * Whether all the rises since a fence version are known, and none concerns these writes.
   *
   * @param mayWrite tells of a digest whether they may be to what it stands for
   */
  public boolean letsPass(long fenceVersion, WriteScope writes, LongPredicate mayWrite) {
    return reachesBackTo(fenceVersion)
        && since(fenceVersion)
            .noneMatch(
                rise -> rise.scope.meets(writes) || rise.digests.stream().anyMatch(mayWrite::test));
  }

  static FenceHistory read(ByteReader in) {
    return new FenceHistory(in.readList(Rise::read));
  }

  void write(ByteWriter out) {
    out.writeList(rises, Rise::write);
  }
}
