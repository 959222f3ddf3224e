package keystone.wire.history;

import java.util.List;
import java.util.Optional;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CutoffLog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.Message;
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.Decisions;
import keystone.wire.directory.Mark;
import org.jspecify.annotations.Nullable;

/**
 * The directory at one version, which holds all that was acknowledged before the request.
 *
 * @param changedAt neither the graph nor the catalog has changed after this version
 * @param dating the time of day, as checkpoints and epochs show it
 * @param nextId above every id that has been given out
 * @param catalog that of the checkpoint asked for, unless that has gone
 * @param delta for {@code ImageDelta.decode}
 * @param decisions the unfinished ones (R5)
 * @param lost the partitions whose nodes have all come back without them (Q1)
 * @param cutoffs those that the archive lacks (D8)
 * @param followers the copies of the history (K19). Not below format level 3
 * @param lineage reaches back to the frontier, and to each checkpoint that is being taken
 * @param oldProxiesUntil no proxy of release 0.4.0 or before has been live after this version (D3).
 *     That release passes over it, and sends none
 */
public record HistoryReply(
    long id,
    long version,
    long changedAt,
    Dating dating,
    ClusterTime time,
    long nextId,
    HistoryState state,
    @Nullable Catalog catalog,
    byte[] delta,
    Decisions decisions,
    List<Integer> lost,
    CutoffLog cutoffs,
    List<FollowerReport> followers,
    Lineage lineage,
    long oldProxiesUntil)
    implements Message {
  public static final int TAG = 51;

  public long timeMillis() {
    return dating.millis();
  }

  /** None below format level 4. */
  public Mark mark() {
    return lineage.markAt(version);
  }

  /** Whether there is an archive, and it may lack a change from this version or before. */
  public boolean archiveLacks(long through) {
    return state.isArchiving() && state.archive().frontier() < Math.min(through, changedAt);
  }

  public Optional<FollowerReport> follower(String bucket) {
    return followers.stream().filter(each -> each.bucket().equals(bucket)).findAny();
  }

  @Override
  public int tag() {
    return TAG;
  }

  public static HistoryReply read(ByteReader in) {
    return new HistoryReply(
        in.readLong(),
        in.readVarLong(),
        in.readVarLong(),
        new Dating(in.readLong(), in.has(Level.THIRD) ? in.readVarLong() : 0),
        ClusterTime.read(in),
        in.readVarLong(),
        HistoryState.read(in),
        in.readOptional(Catalog::read),
        in.readBytes(),
        Decisions.read(in),
        in.readList(ByteReader::readVarInt),
        in.has(Level.SECOND) ? CutoffLog.read(in) : CutoffLog.EMPTY,
        in.has(Level.THIRD) ? in.readList(FollowerReport::read) : List.of(),
        Lineage.read(in),
        in.remaining() == 0 ? Long.MAX_VALUE : in.readVarLong());
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeVarLong(version);
    out.writeVarLong(changedAt);
    out.writeLong(dating.millis());
    if (out.has(Level.THIRD)) {
      out.writeVarLong(dating.doubtMillis());
    }
    time.write(out);
    out.writeVarLong(nextId);
    state.write(out);
    out.writeOptional(catalog, Catalog::write);
    out.writeBytes(delta);
    decisions.write(out);
    out.writeList(lost, (partition, to) -> to.writeVarInt(partition));
    if (out.has(Level.SECOND)) {
      cutoffs.write(out);
    }
    if (out.has(Level.THIRD)) {
      out.writeList(followers, FollowerReport::write);
    }
    lineage.write(out);
    out.writeVarLong(oldProxiesUntil);
  }
}
