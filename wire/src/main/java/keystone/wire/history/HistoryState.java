package keystone.wire.history;

import java.util.List;
import java.util.Optional;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.directory.SessionCommand;
import keystone.wire.settings.ClusterSettings;
import org.jspecify.annotations.Nullable;

/**
 * The directory's record of the history that is in the bucket.
 *
 * @param checkpoints oldest first
 * @param maxKeepSeconds the longest that the deadline for erasure lets one live (K9), or 0 until a
 *     storage node has said
 * @param erasedAt the version at which the latest erasure began, or 0. Not at format level 1
 * @param settings null until they are logged, which takes format level 3 (K15)
 * @param unarchivedKeys oldest first. Not below format level 3
 * @param rebuiltAt the version at which the latest rebuild ended, or 0. Not below format level 3
 */
public record HistoryState(
    List<Checkpoint> checkpoints,
    long maxKeepSeconds,
    Archive archive,
    Inheritance inheritance,
    long erasedAt,
    @Nullable ClusterSettings settings,
    List<KeptKey> unarchivedKeys,
    long rebuiltAt) {
  public static final HistoryState NONE =
      new HistoryState(
          List.of(), 0, new Archive(0, 0, 0, ""), Inheritance.NONE, 0, null, List.of(), 0);

  /**
   * How far the archive reaches.
   *
   * @param swept the objects that end at or before this version have been deleted
   * @param start the oldest scheduled checkpoint's version. Nothing that ends by then is needed
   * @param frontier the last epoch's end
   * @param header the name of that epoch's header, or nothing
   */
  public record Archive(long swept, long start, long frontier, String header) {
    public EpochLinks.Link latest() {
      return new EpochLinks.Link(header, frontier);
    }
  }

  /**
   * The clusters whose objects this one has taken over, by a restore in place (K8).
   *
   * @param sinceSeconds when, by the members' time
   * @param released whether their history has been given up, so that their objects may be deleted
   */
  public record Inheritance(
      List<Long> clusters, long version, long sinceSeconds, boolean released) {
    public static final Inheritance NONE = new Inheritance(List.of(), 0, 0, true);

    /**
     * A restore in place first logs one of no cluster, and the real one once it has attached the
     * graph.
     */
    public boolean isUnfinished() {
      return version > 0 && clusters.isEmpty();
    }
  }

  /**
   * The record of a command's idempotency key, or a build's revocation. A rebuild takes back
   * neither the command nor the build's end, so it needs these until the archive has them (Q6).
   */
  public record KeptKey(long version, SessionCommand.KeepKey key) {
    static KeptKey read(ByteReader in) {
      return new KeptKey(in.readVarLong(), (SessionCommand.KeepKey) SessionCommand.read(in));
    }

    void write(ByteWriter out) {
      out.writeVarLong(version);
      key.write(out);
    }
  }

  /** The archive is written for as long as there is a scheduled checkpoint. */
  public boolean isArchiving() {
    return checkpoints.stream().anyMatch(Checkpoint::isScheduled);
  }

  /** A date at which the archive had every write so far, or 0. */
  public long archivedAtMillis() {
    return archive.header.isEmpty()
        ? checkpoints.stream()
            .filter(each -> each.version() <= archive.frontier)
            .mapToLong(Checkpoint::timeMillis)
            .max()
            .orElse(0)
        : archive.latest().timeMillis();
  }

  /** Whether an epoch that ends there has writes which a rebuild has since taken back (Q10). */
  public boolean isTakenBack(long through) {
    return archive.frontier < through && through < rebuiltAt;
  }

  /** Those that have not been dropped. */
  public List<Checkpoint> listed() {
    return checkpoints.stream().filter(each -> !each.isDropped()).toList();
  }

  public List<Checkpoint> scheduled() {
    return listed().stream().filter(Checkpoint::isScheduled).toList();
  }

  /**
   * The settings that hold, given a node's offer. Until there are logged ones, an offer may
   * lengthen what the checkpoints show of the earlier ones, and never shortens it (K15).
   */
  public ClusterSettings settingsGiven(ClusterSettings offered) {
    return settings != null
        ? settings
        : offered.orLonger(ClusterSettings.leastFor(scheduledLifeSeconds(), maxKeepSeconds));
  }

  /** A rebuild's checkpoint, which is prompt, has the longest life whatever the schedule. */
  private long scheduledLifeSeconds() {
    return scheduled().stream()
        .reduce((chosen, later) -> later.prompt() ? chosen : later)
        .map(Checkpoint::keepSeconds)
        .orElse(0L);
  }

  /** Whether it is decided that there is to be no archive. */
  public boolean keepsNoHistory() {
    return settings != null ? settings.history().isZero() : maxKeepSeconds > 0 && !isArchiving();
  }

  /** Whether users may name no more. */
  public boolean isFull() {
    return listed().size() - scheduled().size() >= Checkpoint.MAX_NAMED;
  }

  public Optional<Checkpoint> named(String name) {
    return listed().stream().filter(each -> each.name().equals(name)).findAny();
  }

  public static HistoryState read(ByteReader in) {
    return new HistoryState(
        in.readList(Checkpoint::read),
        in.readVarLong(),
        new Archive(in.readVarLong(), in.readVarLong(), in.readVarLong(), in.readString()),
        new Inheritance(
            in.readList(ByteReader::readLong), in.readVarLong(), in.readLong(), in.readBoolean()),
        in.has(Level.SECOND) ? in.readVarLong() : 0,
        in.has(Level.THIRD) ? in.readOptional(ClusterSettings::read) : null,
        in.has(Level.THIRD) ? in.readList(KeptKey::read) : List.of(),
        in.has(Level.THIRD) ? in.readVarLong() : 0);
  }

  public void write(ByteWriter out) {
    out.writeList(checkpoints, Checkpoint::write);
    out.writeVarLong(maxKeepSeconds);
    out.writeVarLong(archive.swept);
    out.writeVarLong(archive.start);
    out.writeVarLong(archive.frontier);
    out.writeString(archive.header);
    out.writeList(inheritance.clusters, (cluster, to) -> to.writeLong(cluster));
    out.writeVarLong(inheritance.version);
    out.writeLong(inheritance.sinceSeconds);
    out.writeBoolean(inheritance.released);
    if (out.has(Level.SECOND)) {
      out.writeVarLong(erasedAt);
    }
    if (out.has(Level.THIRD)) {
      out.writeOptional(settings, ClusterSettings::write);
      out.writeList(unarchivedKeys, KeptKey::write);
      out.writeVarLong(rebuiltAt);
    }
  }
}
