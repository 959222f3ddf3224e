package keystone.directory.state;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CutoffLog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.ImageDelta;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.Mark;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.ProcessLevels;
import keystone.wire.directory.Registration;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.Slowness;
import keystone.wire.directory.UploadBarrier;
import keystone.wire.history.FollowerReport;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryState;
import keystone.wire.history.Lineage;
import keystone.wire.history.RebuiltCopy;

/**
 * Everything that the directory's members agree on, as of one version.
 *
 * <p>A snapshot is a format byte, its level (from format 4), the scalar fields, the whole image as
 * a delta, and then the parts of each table that the image does not show. See {@link CapturedState}
 * and {@link SnapshotForms}.
 */
public final class DirectoryState {
  private final NodeTable nodes;
  private final PlacementTable placements;
  private final CatalogTable catalog;
  private final IdLeases ids = new IdLeases();
  private final SessionTable sessions = new SessionTable(() -> has(Level.THIRD));
  private final Offices offices = new Offices();
  private final LogPositions logPositions = new LogPositions();

  private final BitSet anchored = new BitSet();
  private final BarrierTable barriers = new BarrierTable();
  private final HistoryTable history = new HistoryTable();
  private final FollowerTable followers = new FollowerTable();
  private List<NotedObject> newestObjects = List.of();
  private CutoffLog cutoffs = CutoffLog.EMPTY;
  private ClusterImage image;
  private OwnerRecord ownerRecord;
  private long version;
  private long formerVersion;
  private long oldProxiesUntil;
  private long clusterId;
  private long secret;
  private int level;
  private int partitions;
  private int expectedNodes;
  private double churnPercent;
  private RecentCommits recentCommits = new RecentCommits(0);

  public DirectoryState() {
    this(ClusterImage.EMPTY);
  }

  private DirectoryState(ClusterImage image) {
    this.image = image;
    catalog = new CatalogTable(image.catalog(), this::has);
    ownerRecord = image.ownerRecord();
    clusterId = image.clusterId();
    level = image.level();
    secret = image.secret();
    nodes = new NodeTable(image.nodes());
    placements = new PlacementTable(nodes, image.placements());
  }

  /** The version of the last entry applied. */
  public long version() {
    return version;
  }

  public Mark mark() {
    return new Mark(offices.current(), version);
  }

  /** Whether this state has been reached by way of the mark. */
  public boolean includes(Mark mark) {
    return mark.version() <= version && offices.agreesWith(mark);
  }

  /** Whether it is known not to have been. */
  public boolean excludes(Mark mark) {
    return !includes(mark) && !offices.mayHaveForgotten(mark);
  }

  public Lineage lineageSince(long first) {
    return offices.since(first);
  }

  public ClusterImage image() {
    return image;
  }

  /** Gates new behaviour. A member's own build must not, or members would diverge (V5). */
  public boolean has(Level gate) {
    return gate.isIn(level);
  }

  /** What the nodes and the live sessions support. */
  public List<ProcessLevels> levelSupport() {
    return LoggedLevels.of(nodes.all(), sessions);
  }

  /**
   * No proxy from before level 4 has been live after this version (D3). It is only a bound, and
   * members may differ in it.
   */
  public long oldProxiesUntil() {
    return LoggedLevels.hasProxyBefore(Level.FOURTH, sessions) ? version : oldProxiesUntil;
  }

  public NodeTable nodes() {
    return nodes;
  }

  public LogPositions logPositions() {
    return logPositions;
  }

  public List<NotedObject> newestObjects() {
    return newestObjects;
  }

  public HistoryTable history() {
    return history;
  }

  public List<FollowerReport> followers() {
    return followers.reports();
  }

  /** The time of day since which a copy has lacked something that the archive has, if it does. */
  public OptionalLong behindSinceMillis(FollowerReport copy) {
    HistoryState kept = history.state();
    return copy.through() < kept.archive().frontier()
        ? OptionalLong.of(followers.dateAfter(copy.through(), kept.checkpoints()))
        : OptionalLong.empty();
  }

  /** Those that the change feed's next epoch needs (D8). */
  public CutoffLog cutoffs() {
    return cutoffs;
  }

  /** Above every id that has been leased. */
  public long nextId() {
    return ids.next();
  }

  /**
   * Neither the graph nor the catalog has changed since. It is only a bound, and members may differ
   * in it.
   */
  public long changedAt() {
    return Math.max(recentCommits.latestVersion(), catalog.current().version());
  }

  public BarrierTable barriers() {
    return barriers;
  }

  public RecentCommits recentCommits() {
    return recentCommits;
  }

  /** Whether all copies are still those of a release that logged no positions (P7). */
  public boolean isInherited() {
    for (Placement placement : placements.all()) {
      for (CopyId copy : placement.inSync()) {
        if (logPositions.of(copy.incarnation()) > 0) {
          return false;
        }
      }
    }
    return !placements.all().isEmpty();
  }

  void setRecentCommits(RecentCommits found) {
    recentCommits = found;
  }

  public SessionTable sessions() {
    return sessions;
  }

  public ListingLog values() {
    return catalog.values;
  }

  public ListingLog outliers() {
    return catalog.outliers;
  }

  public int partitions() {
    return partitions;
  }

  /** How many nodes must register before the partitions are first placed. */
  public int expectedNodes() {
    return expectedNodes;
  }

  public long movesCompleted() {
    return placements.movesCompleted;
  }

  public double churnPercent() {
    return churnPercent;
  }

  /** Whether an operator chose the partition's targets. */
  public boolean isAnchored(int partition) {
    return anchored.get(partition);
  }

  /** A copy of the set of those partitions. */
  public BitSet anchored() {
    return (BitSet) anchored.clone();
  }

  /** Whether the partition exists, and is at this epoch. */
  public boolean isCurrent(int partition, long epoch) {
    return placements.isCurrent(partition, epoch);
  }

  /** The placements that the last entry made, in order. */
  public List<Placement> changedPlacements() {
    return placements.changes();
  }

  /** The placements that the last entry replaced. The first ones replace none. */
  public List<Placement> replacedPlacements() {
    return placements.replaced();
  }

  public void apply(long entryVersion, byte[] entry) {
    formerVersion = version;
    version = entryVersion;
    catalog.beginEntry(version);
    placements.beginEntry();
    for (Command command : EntryFormat.decode(entry)) {
      apply(command);
    }
    Catalog current = catalog.current();
    history.endEntry(version, current);
    if (current.version() == version && has(Level.SECOND)) {
      long needed = current.feed().isOn() ? history.bounds(version).frontier() : version;
      cutoffs = cutoffs.since(needed, current);
    }
    if (sessions.takeChanged()
        || nodes.changed()
        || placements.changed()
        || current.version() == version
        || !ownerRecord.equals(image.ownerRecord())
        || level != image.level()
        || secret != image.secret()
        || clusterId != image.clusterId()) {
      image =
          new ClusterImage(
              version,
              clusterId,
              nodes.publish(),
              placements.publish(),
              current,
              sessions.proxies(),
              sessions.expired(),
              ownerRecord,
              level,
              secret);
    }
  }

  private void apply(Command command) {
    switch (command) {
      case Command.Work(long session, SessionWork work) ->
          new SessionCommands(this, sessions, catalog, ids).apply(sessions.get(session), work);
      case Command.Change(PartitionRequest request) -> change(request);
      // Raft's empty entries are the new office's too. Another history may have commits there.
      case Command.TakeOffice(long office) -> offices.begin(office, formerVersion + 1);
      case Command.Found found -> found(found);
      case Command.ChangeHistory change -> changeHistory(change);
      case Command.RaiseLevel(int next) -> raiseLevel(next);
      case Command.Maintain maintain -> nodes.maintain(maintain.zone(), version);
      case Command.KeyIds(long secret) -> catalog.edit(editor -> editor.keyIds(secret));
      case Command.SetSecret(long first) -> secret = secret == 0 ? first : secret;
      case Command.Locate(List<Address> members) -> ownerRecord = ownerRecord.locatedAt(members);
      case Command.TakeBucket(int ownerEpoch, long token) -> {
        ownerRecord = ownerRecord.takenOver(ownerEpoch, token);
        barriers.keepOnly(ownerRecord.ownerEpoch());
      }
      case Command.AddBarrier(UploadBarrier barrier) ->
          barriers.add(barrier, ownerRecord.ownerEpoch());
      case Command.Register(Registration registration) -> {
        if (admits(registration.levels())) {
          nodes.register(registration, version);
        }
        logPositions.prune(nodes.all(), placements.all());
      }
      case Command.NoteLogPositions(LogEnds positions) ->
          logPositions.raise(positions, nodes.all());
      case Command.NoteNewestObjects(List<NotedObject> objects) -> newestObjects = objects;
      case Command.ReviseNewestObjects(List<NotedObject> withdrawn, List<NotedObject> added) ->
          newestObjects = NotedObject.revise(newestObjects, withdrawn, added);
      case Command.Revive(int node, int incarnation) -> {
        if (admits(nodes.all().get(node).levels())) {
          nodes.revive(node, incarnation, version);
        }
      }
      case Command.Suspect(int[] incarnations) -> {
        Arrays.stream(incarnations).forEach(incarnation -> nodes.suspect(incarnation, version));
        placements.failOverAll(version);
      }
      case Command.Bench(int node, int incarnation, Slowness slowness) -> {
        if (nodes.setSlowness(node, incarnation, slowness, version)) {
          placements.bench(node, version);
        }
      }
      case Command.Recover(int partition, long epoch, List<CopyId> copies) -> {
        if (isCurrent(partition, epoch)) {
          placements.recover(partition, copies, version);
        }
      }
      case Command.Form(List<List<Integer>> targets) -> placements.form(targets, version);
      case Command.Retarget(int partition, List<Integer> targets, boolean anchor) -> {
        placements.retarget(partition, targets, version);
        anchored.set(partition, anchor);
      }
      case Command.SetDraining(int node, boolean draining) ->
          nodes.setDraining(node, draining, version);
      case Command.SetResident(int partition, boolean resident) ->
          placements.setResident(partition, resident, version);
      case Command.SetChurn(double percent) -> churnPercent = percent;
      case Command.ReleaseAnchors() -> anchored.clear();
      case Command.OpenSession open -> {
        if (admits(open.levels())) {
          sessions.open(open.nonce(), open.boltAddress(), open.levels());
        }
      }
      case Command.ExpireSession(long session) -> {
        oldProxiesUntil = oldProxiesUntil();
        sessions.expire(session);
        catalog.edit(editor -> editor.openAll(session));
      }
      case Command.RetireSession(long session) -> sessions.retire(session);
      case Command.WriteOffSession(long session) -> sessions.withdraw(session);
      case Command.MoveCutoff(int type, long now) ->
          catalog.edit(editor -> editor.times().moveCutoffs(each -> each == type, now));
      case Command.MoveCutoffs(long now) ->
          catalog.edit(editor -> editor.times().moveCutoffs(_ -> true, now));
      case Command.RestartRetentions(long now) ->
          catalog.edit(editor -> editor.times().restart(now));
      case Command.DeclareSelective(int index) ->
          catalog.edit(editor -> editor.declareSelective(index));
      case Command.IndexProgress(int index, int percent) ->
          catalog.edit(editor -> editor.raiseProgress(index, percent));
    }
  }

  private void changeHistory(Command.ChangeHistory change) {
    switch (change.command()) {
      case HistoryCommand.OutdateWrites() -> catalog.edit(CatalogEditor::outdateAllWriters);
      case HistoryCommand.Reinstate rebuilt -> {
        if (!rebuilt.copies().stream().allMatch(this::mayReinstate)) {
          return;
        }
        reinstate(rebuilt);
      }
      case HistoryCommand.Release() when has(Level.SECOND) -> history.beginErasure(version);
      case HistoryCommand.Follow(FollowerReport report, _) -> {
        followers.hear(report);
        if (report.through() == 0) {
          followers.date(0, change.timeMillis());
        }
      }
      case HistoryCommand.Advance advance
          when advance.after() == history.state().archive().frontier() ->
          followers.date(advance.after(), change.timeMillis());
      case HistoryCommand.Unfollow(String bucket) -> followers.forget(bucket);
      default -> {}
    }
    history.apply(change, version, ownerRecord.ownerEpoch());
    if (has(Level.FOURTH)) {
      history.dropDescribedAccounts();
    }
  }

  private boolean mayReinstate(RebuiltCopy.Taken taken) {
    return isCurrent(taken.partition(), taken.epoch())
        && nodes.all().get(taken.copy().node()).runs(taken.copy());
  }

  private void reinstate(HistoryCommand.Reinstate rebuilt) {
    rebuilt
        .copies()
        .forEach(taken -> placements.recover(taken.partition(), List.of(taken.copy()), version));
    catalog.restartAfter(rebuilt);
    if (has(Level.SECOND)) {
      history.dropUnfinishedBetween(rebuilt.archived(), version);
    }
    if (has(Level.THIRD)) {
      history.endRebuild(version);
    }
  }

  private void found(Command.Found found) {
    if (clusterId == 0) {
      clusterId = found.clusterId();
      partitions = found.partitions();
      expectedNodes = found.expectedNodes();
      level = found.level();
    }
  }

  /** The level may have risen since the leader looked (V4). */
  private boolean admits(Levels levels) {
    return clusterId == 0 || levels.contains(level);
  }

  /** A process may have registered since the leader looked. */
  private void raiseLevel(int next) {
    if (next > level && levelSupport().stream().allMatch(process -> process.supports(next))) {
      enterLevel(next);
    }
  }

  /** Raises the level of a stopped cluster, whatever its last processes supported (V8). */
  public void skipTo(int next, long atVersion) {
    enterLevel(next);
    apply(atVersion, EntryFormat.encode(next, List.of()));
  }

  private void enterLevel(int next) {
    if (!has(Level.SECOND)) {
      catalog.lastInheritedId = catalog.lastIndexId;
    }
    boolean wasBelowThird = !has(Level.THIRD);
    level = next;
    if (wasBelowThird) {
      sessions.writeOffByAddress();
    }
  }

  private void change(PartitionRequest request) {
    int partition = request.partition();
    if (!isCurrent(partition, request.epoch())) {
      return;
    }
    switch (request) {
      case PartitionRequest.AddCopy add -> placements.add(partition, add.copy(), version);
      case PartitionRequest.RemoveCopy remove ->
          placements.remove(partition, remove.copy(), version);
      case PartitionRequest.Resign _ -> placements.resign(partition, version);
      case PartitionRequest.ReportCopy report ->
          placements.disown(partition, report.copy(), version);
      case PartitionRequest.RenewOwnerRecord next ->
          ownerRecord = ownerRecord.renewed(next.serial(), next.token());
      case PartitionRequest.Inquire inquiry -> sessions.abort(inquiry.transaction());
      case PartitionRequest.ConfirmClean _,
          PartitionRequest.ReportHistory _,
          PartitionRequest.ReportLoad _,
          PartitionRequest.OfferToLead _,
          PartitionRequest.IndexBuilt _ -> {}
    }
  }

  public byte[] snapshot() {
    return captureSnapshot().get();
  }

  /** Any thread may finish the encoding. */
  public Supplier<byte[]> captureSnapshot() {
    return capture()::encode;
  }

  CapturedState capture() {
    ByteWriter out = new ByteWriter();
    out.setLevel(level);
    out.writeVarLong(version);
    out.writeVarInt(partitions);
    out.writeVarInt(expectedNodes);
    out.writeVarLong(ids.next());
    out.writeVarInt(catalog.lastIndexId);
    out.writeDouble(churnPercent);
    out.writeBytes(anchored.toByteArray());
    nodes.write(out);
    logPositions.write(out);
    out.writeList(newestObjects, NotedObject::write);
    barriers.write(out);
    recentCommits.write(out);
    sessions.write(out);
    offices.write(out);
    catalog.settings.write(out);
    history.state().write(out);
    byte[] beforeCatalogs = out.toArray();
    out.clear();
    if (out.has(Level.THIRD)) {
      followers.write(out);
    }
    if (out.has(Level.SECOND)) {
      out.writeVarInt(catalog.lastInheritedId);
      cutoffs.write(out);
      out.writeVarLong(placements.movesCompleted);
    }
    if (out.has(Level.FOURTH)) {
      out.writeVarLong(oldProxiesUntil);
    }
    return new CapturedState(image, beforeCatalogs, history.copyOfCatalogs(), out.toArray());
  }

  /** No bytes give the initial state. */
  public static DirectoryState restore(byte[] snapshot) {
    return snapshot.length == 0 ? new DirectoryState() : read(new ByteReader(snapshot));
  }

  static DirectoryState read(ByteReader in) {
    String what = "the directory's snapshot";
    int format = in.readFormat(what, CapturedState.FORMAT);
    if (format >= 4) {
      in.readLevel(what);
    } else {
      in.setLevel(Level.FIRST.number());
    }
    DirectoryState state = new DirectoryState(ClusterImage.EMPTY.with(ImageDelta.read(in, format)));
    state.version = in.readVarLong();
    state.catalog.outliers.startAfter(state.version);
    state.catalog.values.startAfter(state.version);
    state.partitions = in.readVarInt();
    state.expectedNodes = in.readVarInt();
    state.ids.skipTo(in.readVarLong());
    state.catalog.lastIndexId = in.readVarInt();
    state.churnPercent = in.readDouble();
    state.anchored.or(BitSet.valueOf(in.readBytes()));
    state.nodes.read(in);
    if (format >= 3) {
      state.logPositions.read(in);
      state.newestObjects = in.readList(NotedObject::read);
      state.barriers.read(in);
    }
    state.recentCommits = format >= 5 ? RecentCommits.read(in) : new RecentCommits(state.version);
    if (format == 3 || format == 4) {
      state.recentCommits.noteFinished(in.readVarLong());
    }
    state.sessions.read(in, format);
    if (format > 1) {
      state.offices.read(in);
    }
    if (format > 2) {
      state.catalog.settings = SettingVersions.read(in);
    }
    if (format >= 5) {
      state.history.read(in, format, state.image.catalog());
      if (in.has(Level.THIRD)) {
        state.followers.read(in);
      }
    }
    if (in.has(Level.SECOND)) {
      state.catalog.lastInheritedId = in.readVarInt();
      state.cutoffs = CutoffLog.read(in);
      state.placements.movesCompleted = in.readVarLong();
    }
    state.oldProxiesUntil = in.has(Level.FOURTH) ? in.readVarLong() : state.version;
    return state;
  }
}
