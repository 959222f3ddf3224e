package keystone.directory.state;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CutoffLog;
import keystone.model.catalog.Feed;
import keystone.model.catalog.Index;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.ImageDelta;
import keystone.wire.directory.Listing;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.Mark;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.ProcessLevels;
import keystone.wire.directory.Registration;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.Slowness;
import keystone.wire.directory.UploadBarrier;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.RebuiltCopy;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the directory's members agree on, as of one version.
 *
 * <p>A snapshot is a format byte, its level (from format 4), the scalar fields, the whole image as
 * a delta, and then the parts of each table that the image does not show.
 */
public final class DirectoryState {
  private static final int SNAPSHOT_FORMAT = ImageDelta.FORMAT;
  private static final long FIRST_ID = 1;
  private static final long MAX_LEASE = 1L << 44;

  private final NodeTable nodes;
  private final PlacementTable placements;
  private final SessionTable sessions = new SessionTable();
  private final Offices offices = new Offices();
  private final LogPositions logPositions = new LogPositions();

  /** Half a megabyte, or minutes of a property that is rarely written. */
  private final ListingLog outliers = new ListingLog(65_536);

  /** Two megabytes, or most of a second of the largest cluster's writes. */
  private final ListingLog values = new ListingLog(262_144);

  private final BitSet anchored = new BitSet();
  private final BarrierTable barriers = new BarrierTable();
  private final HistoryTable history = new HistoryTable();
  private List<NotedObject> newestObjects = List.of();
  private CutoffLog cutoffs = CutoffLog.EMPTY;
  private ClusterImage image;
  private Catalog catalog;
  private OwnerRecord ownerRecord;
  private long version;
  private long clusterId;
  private int level;
  private int partitions;
  private int expectedNodes;
  private long nextId = FIRST_ID;
  private int lastIndexId;

  /** The last id that was given before the second level, or that came with a backup. */
  private int lastInheritedId;

  private double churnPercent;
  private SettingVersions settings = SettingVersions.NONE;
  private RecentCommits recentCommits = new RecentCommits(0);

  // What they were before the entry, and the session's command, that is being applied.
  private SettingVersions settingsBeforeEntry = SettingVersions.NONE;
  private SettingVersions settingsBeforeCommand = SettingVersions.NONE;

  public DirectoryState() {
    this(ClusterImage.EMPTY);
  }

  private DirectoryState(ClusterImage image) {
    this.image = image;
    catalog = image.catalog();
    ownerRecord = image.ownerRecord();
    clusterId = image.clusterId();
    level = image.level();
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

  /** Those that the change feed's next epoch needs (D8). */
  public CutoffLog cutoffs() {
    return cutoffs;
  }

  /** Above every id that has been leased. */
  public long nextId() {
    return nextId;
  }

  /**
   * Neither the graph nor the catalog has changed since. It is only a bound, and members may differ
   * in it.
   */
  public long changedAt() {
    return Math.max(recentCommits.latestVersion(), catalog.version());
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
    return values;
  }

  public ListingLog outliers() {
    return outliers;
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
    version = entryVersion;
    settingsBeforeEntry = settings;
    placements.beginEntry();
    for (Command command : EntryFormat.decode(entry)) {
      apply(command);
    }
    history.endEntry(version, catalog);
    if (catalog.version() == version && has(Level.SECOND)) {
      long needed = catalog.feed().isOn() ? history.bounds(version).frontier() : version;
      cutoffs = cutoffs.since(needed, catalog);
    }
    if (sessions.takeChanged()
        || nodes.changed()
        || placements.changed()
        || catalog.version() == version
        || !ownerRecord.equals(image.ownerRecord())
        || level != image.level()
        || clusterId != image.clusterId()) {
      image =
          new ClusterImage(
              version,
              clusterId,
              nodes.publish(),
              placements.publish(),
              catalog,
              sessions.proxies(),
              sessions.expired(),
              ownerRecord,
              level);
    }
  }

  private void apply(Command command) {
    switch (command) {
      case Command.Work(long session, SessionWork work) -> work(sessions.get(session), work);
      case Command.Change(PartitionRequest request) -> change(request);
      case Command.TakeOffice(long office) -> offices.begin(office, version);
      case Command.Found found -> found(found);
      case Command.ChangeHistory change -> changeHistory(change);
      case Command.RaiseLevel(int next) -> raiseLevel(next);
      case Command.Maintain maintain -> nodes.maintain(maintain.zone(), version);
      case Command.KeyIds(long secret) -> edit(editor -> editor.keyIds(secret));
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
        sessions.expire(session);
        edit(editor -> editor.openAll(session));
      }
      case Command.RetireSession(long session) -> sessions.retire(session);
      case Command.MoveCutoff(int type, long now) ->
          edit(editor -> editor.times().moveCutoffs(each -> each == type, now));
      case Command.MoveCutoffs(long now) ->
          edit(editor -> editor.times().moveCutoffs(_ -> true, now));
      case Command.RestartRetentions(long now) -> edit(editor -> editor.times().restart(now));
      case Command.DeclareSelective(int index) -> edit(editor -> editor.declareSelective(index));
      case Command.IndexProgress(int index, int percent) ->
          edit(editor -> editor.raiseProgress(index, percent));
    }
  }

  private void changeHistory(Command.ChangeHistory change) {
    switch (change.command()) {
      case HistoryCommand.OutdateWrites() -> edit(CatalogEditor::outdateAllWriters);
      case HistoryCommand.Reinstate rebuilt -> {
        if (!rebuilt.copies().stream().allMatch(this::mayReinstate)) {
          return;
        }
        reinstate(rebuilt);
      }
      case HistoryCommand.Release() when has(Level.SECOND) -> history.beginErasure(version);
      default -> {}
    }
    history.apply(change, version, ownerRecord.ownerEpoch());
  }

  private boolean mayReinstate(RebuiltCopy.Taken taken) {
    return isCurrent(taken.partition(), taken.epoch())
        && nodes.all().get(taken.copy().node()).runs(taken.copy());
  }

  /** Whatever is derived from the rows that have gone back in time is made again (Q5). */
  private void reinstate(HistoryCommand.Reinstate rebuilt) {
    rebuilt
        .copies()
        .forEach(taken -> placements.recover(taken.partition(), List.of(taken.copy()), version));
    edit(editor -> {
      editor.outdateAllWriters();
      editor.uniques().rebuildAll(rebuilt.formerUniques(), has(Level.SECOND), () -> ++lastIndexId);
      editor.setFeed(Feed.Mode.OFF);
      editor.setFeed(catalog.feed().mode());
    });
    catalog.indexes().forEach(index -> outliers.add(version, Listing.unlisted(index.id())));
    catalog.indexes().forEach(index -> values.add(version, Listing.unlisted(index.id())));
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
      lastInheritedId = has(Level.SECOND) ? lastInheritedId : lastIndexId;
      level = next;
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

  /** Commits go before commands, so one planned behind a fence lands before the fence is opened. */
  private void work(@Nullable Session session, SessionWork work) {
    if (session == null || !session.isLive()) {
      return;
    }
    recentCommits.noteFinished(session.finish(work.finished()));
    if (!work.commits().isEmpty() || !work.commands().isEmpty()) {
      recentCommits.noteRequest(version);
    }
    if (recentCommits.isLong() && !isInherited()) {
      recentCommits.keepOnlyLatest();
    }
    for (SessionWork.Commits commits : work.commits()) {
      if (commits.fenceVersion() == catalog.fenceVersion()) {
        session.commit(commits.sequences().minus(TiedCommits.in(work, session)), version);
      }
    }
    session.run(
        work.firstCommand(),
        work.commands(),
        command -> {
          settingsBeforeCommand = settings;
          return run(session, command);
        });
  }

  private CommandResult run(Session sender, SessionCommand command) {
    long session = sender.id();
    try {
      long value = 0;
      switch (command) {
        case SessionCommand.LeaseIds(long count) -> value = lease(count);
        case SessionCommand.Skip() -> {}
        case SessionCommand.OfUpload _ ->
            throw new KeystoneException(ErrorCode.INTERNAL, "A part of an upload is no command");
        case SessionCommand.Requirement needed -> {
          if (!needed.holdsIn(catalog)) {
            throw new KeystoneException(
                ErrorCode.CONFLICT, "Someone else has just changed the same part of the schema");
          }
        }
        case SessionCommand.PassFences pass -> TiedCommits.decide(pass, sender, catalog, version);
        case SessionCommand.AbortIfUndecided(TransactionId id) -> sessions.abort(id);
        case SessionCommand.Setting(long seenVersion, SessionCommand setting) -> {
          // Cutoffs only rise, so the order of two does not matter.
          boolean overwrites = has(Level.SECOND) && !(setting instanceof SessionCommand.Expire);
          (overwrites ? settingsBeforeCommand : settingsBeforeEntry)
              .requireNoneSince(seenVersion, setting);
          settings =
              has(Level.SECOND) ? settings.with(setting, version) : SettingVersions.ofAll(version);
          return run(sender, setting);
        }
        case SessionCommand.Withdraw() -> sessions.withdraw(session);
        case SessionCommand.MakeTokens names -> {
          edit(editor -> editor.makeTokens(names));
          if (names.properties().stream().anyMatch(LabelMarks::isMark)) {
            extendIndexes();
          }
        }
        case SessionCommand.MakeTokensInFormat1 names -> edit(editor -> editor.makeTokens(names));
        case SessionCommand.CloseFence(int[] labels, int[] types) -> {
          edit(editor -> editor.close(new Catalog.Fence(session, labels, types)));
          value = session;
        }
        case SessionCommand.OpenFence fence -> edit(editor -> editor.open(fence));
        case SessionCommand.CloseVertices close ->
            edit(editor -> editor.locks().close(close, session));
        case SessionCommand.OpenVertices open -> edit(editor -> editor.locks().open(open));
        case SessionCommand.TakeLock take -> edit(editor -> editor.locks().take(take, session));
        case SessionCommand.LeaveLock(long ticket) -> edit(editor -> editor.locks().leave(ticket));
        case SessionCommand.DeclareKey(long fence, Catalog.Key key) ->
            edit(editor -> editor.declareKey(fence, key, has(Level.SECOND)));
        case SessionCommand.DropKey(long fence, int label) ->
            edit(editor -> editor.dropKey(fence, label));
        case SessionCommand.SetTimeProperty time -> edit(editor -> editor.times().set(time));
        case SessionCommand.SetRetention set -> edit(editor -> editor.times().setRetention(set));
        case SessionCommand.Expire set -> edit(editor -> editor.times().expire(set.expiry()));
        case SessionCommand.SetFeed set -> edit(editor -> editor.setFeed(set.mode()));
        case SessionCommand.SetCommonValue set -> setCommonValue(set);
        case SessionCommand.ListOutliers(Listing listed) -> outliers.add(version, listed);
        case SessionCommand.ListValues(Listing listed) -> values.add(version, listed);
        case SessionCommand.AccountChange one ->
            edit(editor -> editor.accounts().applyOrRepeat(one));
        case SessionCommand.ChangeCatalog all -> {
          TiedCommits.decide(
              all, sender, catalog.fenceVersion(), version, () -> runAllOrNone(sender, all));
          value = lastIndexId;
        }
        case SessionCommand.PublishUnique(int id) -> edit(editor -> editor.publishUnique(id));
        case SessionCommand.AdoptCatalog adopt -> {
          adopt(session, adopt);
          value = session;
        }
        case SessionCommand.AdoptAgain(SessionCommand.AdoptCatalog adoption) -> {
          adoptAgain(session, adoption);
          value = session;
        }
        case SessionCommand.CreateIndex index -> {
          edit(editor -> editor.createIndex(lastIndexId + 1, index));
          lastIndexId += index.labelsOrTypes().size();
          value = lastIndexId;
          extendIndexes();
        }
        case SessionCommand.DeclareUnique unique -> {
          edit(editor -> editor.declareUnique(lastIndexId + 1, unique, session));
          value = ++lastIndexId;
        }
        case SessionCommand.DropUnique drop -> value = editUniques(uniques -> uniques.drop(drop));
        case SessionCommand.AssignUnique turn ->
            value = editUniques(uniques -> uniques.assign(turn, session));
        case SessionCommand.MarkSlices step ->
            value = editUniques(uniques -> uniques.mark(step, session));
        case SessionCommand.AdvanceUnique step ->
            value = editUniques(uniques -> uniques.advance(step));
        case SessionCommand.DropIndex(String name) -> {
          value =
              catalog.indexes().stream()
                  .filter(index -> index.name().equals(name))
                  .mapToInt(Index::id)
                  .findAny()
                  .orElse(0);
          edit(editor -> editor.dropIndex(name));
        }
      }
      return new CommandResult(version, value, null, "");
    } catch (KeystoneException refused) {
      return CommandResult.failure(version, refused.code(), refused.getMessage());
    }
  }

  private void runAllOrNone(Session sender, SessionCommand.ChangeCatalog all) {
    Catalog catalogBefore = catalog;
    int indexIdBefore = lastIndexId;
    SettingVersions settingsBefore = settings;
    try {
      edit(editor -> all.accountChanges().forEach(editor.accounts()::apply));
      for (SessionCommand change : all.changes()) {
        if (!(change instanceof SessionCommand.AccountChange)
            && run(sender, change).orThrow().value() == 0
            && (change instanceof SessionCommand.DropIndex
                || change instanceof SessionCommand.DropUnique)) {
          throw new KeystoneException(
              ErrorCode.CONFLICT, "Someone else has just dropped that index or constraint");
        }
      }
    } catch (KeystoneException refused) {
      catalog = catalogBefore;
      lastIndexId = indexIdBefore;
      settings = settingsBefore;
      throw refused;
    }
  }

  /** A filter that is left from an earlier declaration lacks the outliers made since. */
  private void setCommonValue(SessionCommand.SetCommonValue set) {
    Catalog before = catalog;
    edit(editor -> editor.setCommonValue(set.index(), set.common()));
    if (!catalog.equals(before)) {
      outliers.add(version, Listing.unlisted(set.index()));
    }
  }

  /** A proxy that had leased ids before could go on to use ones that the backup holds. */
  private void adopt(long session, SessionCommand.AdoptCatalog backup) {
    if (nextId != FIRST_ID || catalog.hasNames()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "The cluster has been written to. Restore into a new one");
    }
    takeCatalog(session, backup);
  }

  /** New ids keep what a pass has done on the empty graph from counting for the restored one. */
  private void adoptAgain(long session, SessionCommand.AdoptCatalog backup) {
    if (!backup.catalog().continues(catalog)) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "The cluster has another graph's names. Restore into a new one");
    }
    int lastGivenId = lastIndexId;
    takeCatalog(session, backup);
    lastIndexId = Math.max(lastIndexId, lastGivenId);
    edit(editor -> editor.uniques().renumberUnfinished(() -> ++lastIndexId));
  }

  private void takeCatalog(long session, SessionCommand.AdoptCatalog backup) {
    edit(editor -> editor.adopt(session, backup.catalog()));
    nextId = Math.max(nextId, backup.firstId());
    lastIndexId =
        IntStream.concat(
                catalog.indexes().stream().mapToInt(Index::id),
                catalog.uniques().stream().mapToInt(Unique::id))
            .max()
            .orElse(0);
    lastInheritedId = lastIndexId;
  }

  /** Returns 1 if anything changed, and otherwise 0. */
  private int editUniques(Consumer<Uniques> change) {
    List<Unique> before = catalog.uniques();
    edit(editor -> change.accept(editor.uniques()));
    return catalog.uniques().equals(before) ? 0 : 1;
  }

  private void extendIndexes() {
    edit(editor -> editor.extendIndexes(() -> ++lastIndexId));
  }

  private long lease(long count) {
    if (count < 0 || count > MAX_LEASE || nextId + count < 0) {
      throw new KeystoneException(ErrorCode.LIMIT_EXCEEDED, "Cannot lease " + count + " ids");
    }
    nextId += count;
    return nextId - count;
  }

  private void edit(Consumer<CatalogEditor> change) {
    CatalogEditor editor = new CatalogEditor(catalog, version);
    change.accept(editor);
    if (has(Level.SECOND)) {
      editor.uniques().spareCheckAfter(lastInheritedId);
    }
    catalog = editor.result();
  }

  public byte[] snapshot() {
    ByteWriter out = new ByteWriter();
    out.writeByte(SNAPSHOT_FORMAT);
    out.writeLevel(level);
    image.since(0).write(out);
    out.writeVarLong(version);
    out.writeVarInt(partitions);
    out.writeVarInt(expectedNodes);
    out.writeVarLong(nextId);
    out.writeVarInt(lastIndexId);
    out.writeDouble(churnPercent);
    out.writeBytes(anchored.toByteArray());
    nodes.write(out);
    logPositions.write(out);
    out.writeList(newestObjects, NotedObject::write);
    barriers.write(out);
    recentCommits.write(out);
    sessions.write(out);
    offices.write(out);
    settings.write(out);
    history.write(out);
    if (out.has(Level.SECOND)) {
      out.writeVarInt(lastInheritedId);
      cutoffs.write(out);
      out.writeVarLong(placements.movesCompleted);
    }
    return out.toArray();
  }

  /** No bytes give the initial state. */
  public static DirectoryState restore(byte[] snapshot) {
    if (snapshot.length == 0) {
      return new DirectoryState();
    }
    ByteReader in = new ByteReader(snapshot);
    String what = "the directory's snapshot";
    int format = in.readFormat(what, SNAPSHOT_FORMAT);
    if (format >= 4) {
      in.readLevel(what);
    } else {
      in.setLevel(Level.FIRST.number());
    }
    DirectoryState state = new DirectoryState(ClusterImage.EMPTY.with(ImageDelta.read(in, format)));
    state.version = in.readVarLong();
    state.outliers.startAfter(state.version);
    state.values.startAfter(state.version);
    state.partitions = in.readVarInt();
    state.expectedNodes = in.readVarInt();
    state.nextId = in.readVarLong();
    state.lastIndexId = in.readVarInt();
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
      state.settings = SettingVersions.read(in);
    }
    if (format >= 5) {
      state.history.read(in);
    }
    if (in.has(Level.SECOND)) {
      state.lastInheritedId = in.readVarInt();
      state.cutoffs = CutoffLog.read(in);
      state.placements.movesCompleted = in.readVarLong();
    }

    return state;
  }
}
