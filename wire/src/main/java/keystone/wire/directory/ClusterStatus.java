package keystone.wire.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.RestoreFence;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.Address;
import keystone.wire.settings.SettingsStatus;

/**
 * The cluster's health, as the directory's leader sees it.
 *
 * @param leader the leader's place in the list of members
 * @param absentMembers how many members are down, cut off, behind or not yet admitted
 * @param memberSlowness what is slow about each member, if anything, in the order of their list
 * @param partitions how many there are, or will be once the expected nodes have registered
 * @param nodesHeard whether this leader has heard from every node that the image calls alive
 * @param balanced whether the balancer has nothing under way and nothing to start
 * @param movesCompleted under any leader
 * @param oldestMoveMillis the age of the oldest move under way, or 0
 * @param partitionBytes each partition's size, as last reported to this leader, or 0
 * @param stalledJobs a sentence for each background job of the directory or a proxy that keeps
 *     failing or waits for an operator
 */
public record ClusterStatus(
    int leader,
    int absentMembers,
    List<Slowness> memberSlowness,
    Mark mark,
    int partitions,
    ClusterImage image,
    boolean nodesHeard,
    boolean balanced,
    double churnPercent,
    long movesCompleted,
    long oldestMoveMillis,
    List<Long> partitionBytes,
    List<String> stalledJobs,
    LevelSupport levels,
    SettingsStatus settings,
    List<FollowerStatus> followers) {
  public static final String NO_PROXY = "No proxy takes clients.";

  /** A member of the directory that is slow, and why, in words for operators. */
  public record SlowMember(String address, String reason) {}

  public long version() {
    return mark.version();
  }

  public List<SlowMember> slowMembers() {
    List<Address> members = image.ownerRecord().members();
    return IntStream.range(0, Math.min(members.size(), memberSlowness.size()))
        .filter(position -> memberSlowness.get(position) != Slowness.NONE)
        .mapToObj(position ->
            new SlowMember(members.get(position).toString(), memberSlowness.get(position).reason()))
        .toList();
  }

  /** Whether every partition takes reads and writes. */
  public boolean isServing() {
    return nodesHeard && serving() == partitions;
  }

  /** What the directory knows to keep the cluster from serving in full, a sentence for each. */
  public List<String> troubles() {
    List<String> lines = new ArrayList<>();
    if (!nodesHeard) {
      lines.add("The directory's leader has not yet heard from every storage node.");
    }
    if (serving() < partitions) {
      lines.add("Partitions that take no writes: " + (partitions - serving()) + ".");
    }
    if (image.proxyCount() == 0) {
      lines.add(NO_PROXY);
    }
    if (RestoreFence.standsIn(image.catalog())) {
      lines.add(RestoreFence.REASON + ".");
    }
    return lines;
  }

  /** Partitions that take writes: all of their in-sync copies are alive. */
  public int serving() {
    return count(placement -> image.liveCopies(placement) == placement.inSync().size());
  }

  /** Partitions with fewer live copies than they should have. */
  public int underReplicated() {
    return count(placement -> image.liveCopies(placement) < Placement.COPIES);
  }

  /** Partitions with a live copy on a node that is to give it up. */
  public int moving() {
    return count(image::isMoving);
  }

  /** Partitions that a node holds or is to hold. */
  public int copiesOn(int node) {
    return count(placement -> placement.involves(node));
  }

  /** Partitions that would notice if every node in maintenance stopped now (V7). */
  public int dependingOnMaintained() {
    return count(placement ->
        isMaintained(placement.primary())
            || placement.inSync().stream()
                    .filter(copy -> image.isAlive(copy) && !isMaintained(copy))
                    .count()
                < 2);
  }

  private boolean isMaintained(CopyId copy) {
    return image.node(copy.node()).inMaintenance();
  }

  /** The zone that is in maintenance, if any is. */
  public Optional<String> maintainedZone() {
    return image.nodes().stream()
        .filter(NodeInfo::inMaintenance)
        .map(NodeInfo::failureDomain)
        .findAny();
  }

  public int primariesOn(int node) {
    return count(placement -> placement.primary().node() == node);
  }

  private int count(Predicate<Placement> test) {
    return (int) image.placements().stream().filter(test).count();
  }

  public static ClusterStatus read(ByteReader in) {
    return new ClusterStatus(
        in.readVarInt(),
        in.readVarInt(),
        in.readList(each -> each.readEnum(Slowness.values())),
        Mark.read(in),
        in.readVarInt(),
        ClusterImage.EMPTY.with(ImageDelta.read(in)),
        in.readBoolean(),
        in.readBoolean(),
        in.readDouble(),
        in.readVarLong(),
        in.readVarLong(),
        in.readList(ByteReader::readVarLong),
        in.readList(ByteReader::readString),
        LevelSupport.read(in),
        in.has(Level.THIRD) ? SettingsStatus.read(in) : SettingsStatus.NONE,
        in.has(Level.THIRD) ? in.readList(FollowerStatus::read) : List.of());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(leader);
    out.writeVarInt(absentMembers);
    out.writeList(memberSlowness, (slowness, to) -> to.writeEnum(slowness));
    mark.write(out);
    out.writeVarInt(partitions);
    // No report shows the accounts, which can take megabytes.
    image.withCatalog(image.catalog().withAccountsOf(Catalog.EMPTY)).since(0).write(out);
    out.writeBoolean(nodesHeard);
    out.writeBoolean(balanced);
    out.writeDouble(churnPercent);
    out.writeVarLong(movesCompleted);
    out.writeVarLong(oldestMoveMillis);
    out.writeList(partitionBytes, (bytes, to) -> to.writeVarLong(bytes));
    out.writeList(stalledJobs, (job, to) -> to.writeString(job));
    levels.write(out);
    if (out.has(Level.THIRD)) {
      settings.write(out);
      out.writeList(followers, FollowerStatus::write);
    }
  }
}
