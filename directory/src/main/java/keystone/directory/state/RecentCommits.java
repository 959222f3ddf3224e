package keystone.directory.state;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * The versions of the latest commits, against which an earlier release's logs are checked (P7).
 * Members may differ in them, since each finds its own {@link CoveredCommits}.
 */
public final class RecentCommits {
  private static final int KEPT = 256;

  private final NavigableSet<Long> finished = new TreeSet<>();

  /** Every entry past {@link #knownAfterVersion} that may have committed something. */
  private final NavigableSet<Long> requested = new TreeSet<>();

  private long knownAfterVersion;

  RecentCommits(long knownAfterVersion) {
    forgetThrough(knownAfterVersion);
  }

  /** An earlier release's snapshot tells nothing of the commits that it covers. */
  public void forgetThrough(long version) {
    knownAfterVersion = version;
    requested.headSet(version, true).clear();
    finished.headSet(version, true).clear();
  }

  /** Some commits whose outcome is in the logs of all their replicas, the latest first. */
  public List<Long> finishedVersions() {
    return List.copyOf(finished.reversed());
  }

  public boolean mayHaveCommittedAt(long version) {
    return version <= knownAfterVersion || requested.contains(version);
  }

  /** Nothing has committed after this version. */
  long latestVersion() {
    return requested.isEmpty() ? knownAfterVersion : requested.last();
  }

  void noteRequest(long version) {
    requested.add(version);
  }

  /** Ignores 0, which stands for no commit. */
  public void noteFinished(long version) {
    if (version > 0) {
      finished.add(version);
    }
  }

  void keepOnlyLatest() {
    while (requested.size() > KEPT) {
      knownAfterVersion = requested.removeFirst();
    }
    while (finished.size() > KEPT) {
      finished.removeFirst();
    }
  }

  boolean isLong() {
    return Math.max(requested.size(), finished.size()) > KEPT;
  }

  static RecentCommits read(ByteReader in) {
    RecentCommits commits = new RecentCommits(in.readVarLong());
    commits.requested.addAll(in.readList(ByteReader::readVarLong));
    commits.finished.addAll(in.readList(ByteReader::readVarLong));
    return commits;
  }

  void write(ByteWriter out) {
    out.writeVarLong(knownAfterVersion);
    for (NavigableSet<Long> versions : List.of(requested, finished)) {
      out.writeList(versions, (version, to) -> to.writeVarLong(version));
    }
  }
}
