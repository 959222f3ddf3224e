package keystone.wire.directory;

import java.util.List;
import java.util.Objects;
import keystone.model.TransactionId;
import keystone.model.access.IdentityProvider;
import keystone.model.access.Privilege;
import keystone.model.access.Role;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Feed;
import keystone.model.catalog.IndexType;
import keystone.model.catalog.NameLimits;
import keystone.model.catalog.Retention;
import keystone.model.catalog.Team;
import keystone.model.catalog.Unique;
import keystone.model.catalog.User;
import keystone.model.catalog.WriteScope;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.io.Level;
import org.jspecify.annotations.Nullable;

/** A change that a proxy asks of the directory. Each is applied at most once, in the order sent. */
public sealed interface SessionCommand {
  void write(ByteWriter out);

  /**
   * Gives tokens to the names that have none, within {@link NameLimits}.
   *
   * @param team whose quota they count against; empty for none
   */
  record MakeTokens(
      List<String> labels,
      List<String> types,
      List<String> properties,
      String team,
      boolean fromMap)
      implements SessionCommand {
    /** For an operator, who has no quota. */
    public MakeTokens(List<String> labels, List<String> types, List<String> properties) {
      this(labels, types, properties, "", false);
    }

    /** Returns its team as it will be afterwards, or throws if the names may not be made. */
    public Team admitTo(Catalog catalog) {
      Team maker = Objects.requireNonNullElse(catalog.team(team), Team.NOBODY);
      return maker.withNamesUsed(
          maker.namesUsed() + NameLimits.admit(catalog, maker, labels, types, properties, fromMap));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(40);
      writeNames(out, labels, types, properties);
      out.writeString(team);
      out.writeBoolean(fromMap);
    }
  }

  /**
   * {@link MakeTokens} as a log in format 1 holds it. It is applied under the limits of that time,
   * since stored data uses the tokens that it gave.
   */
  record MakeTokensInFormat1(List<String> labels, List<String> types, List<String> properties)
      implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(0);
      writeNames(out, labels, types, properties);
    }
  }

  /** Leases ids that nobody else ever gets. The result's value is the first, which is positive. */
  record LeaseIds(long count) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(1);
      out.writeVarLong(count);
    }
  }

  /**
   * Closes labels and types to writes until the session reopens them or expires. It fails with a
   * conflict if one is closed already. The result's value is the session that holds the fence.
   */
  record CloseFence(int[] labels, int[] types) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(2);
      out.writeIntArray(labels);
      out.writeIntArray(types);
    }
  }

  /** Removes the fence with exactly these fields, if it still stands. */
  record OpenFence(long session, int[] labels, int[] types) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(3);
      out.writeVarLong(session);
      out.writeIntArray(labels);
      out.writeIntArray(types);
    }
  }

  /**
   * Adds vertices to a {@link CatalogLock}, which it makes if need be. It fails with a conflict if
   * another lock has one of them.
   */
  record CloseVertices(long ticket, List<Long> digests, boolean reservation)
      implements SessionCommand {
    public CloseVertices(long ticket, List<Long> digests) {
      this(ticket, digests, false);
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(reservation ? 29 : 24);
      out.writeLong(ticket);
      CatalogLock.writeDigests(digests, out);
    }
  }

  /** Takes vertices out of a lock, which ends with its last. None may be listed for deletion. */
  record OpenVertices(long ticket, List<Long> digests) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(25);
      out.writeLong(ticket);
      CatalogLock.writeDigests(digests, out);
    }
  }

  /** Makes this session the worker of a lock that has none. */
  record TakeLock(long ticket, long newTicket) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(26);
      out.writeLong(ticket);
      out.writeLong(newTicket);
    }
  }

  /** Leaves what remains of a lock to any proxy. */
  record LeaveLock(long ticket) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(27);
      out.writeLong(ticket);
    }
  }

  /** Publishes a key, if the given session's fence still closes the label. The fence stays. */
  record DeclareKey(long fenceSession, Catalog.Key key) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(key.saysKey() ? 85 : 4);
      out.writeVarLong(fenceSession);
      out.writeString(key.name());
      out.writeVarInt(key.label());
      out.writeVarInt(key.property());
    }
  }

  /** Drops a label's key, if the given session's fence still closes the label. The fence stays. */
  record DropKey(long fenceSession, int label) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(5);
      out.writeVarLong(fenceSession);
      out.writeVarInt(label);
    }
  }

  /** Sets an edge type's time property, or with {@link Catalog#UNKNOWN} clears it. */
  record SetTimeProperty(int type, int property, long recentWindow) implements SessionCommand {
    public SetTimeProperty(int type, int property) {
      this(type, property, 0);
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(6);
      out.writeVarInt(type);
      out.writeVarInt(property);
      out.writeVarLong(recentWindow);
    }
  }

  /** Sets or ends a type's retention. What has expired stays so. */
  record SetRetention(int type, int property, @Nullable Retention retention)
      implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(64);
      out.writeVarInt(type);
      out.writeVarInt(property);
      out.writeOptional(retention, Retention::write);
    }
  }

  /** Raises a type's cutoffs to at least these. */
  record Expire(Expiry expiry) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(65);
      expiry.write(out);
    }
  }

  /**
   * Adds an index, which the storage nodes then build. It fails if the name is taken, or if an
   * index of its kind on the same properties exists. It gets a part for each label or type, and the
   * result's value is the id of the last.
   */
  record CreateIndex(
      String name,
      IndexType type,
      boolean onEdges,
      List<Integer> labelsOrTypes,
      List<Integer> properties)
      implements SessionCommand {
    /** A range index. */
    public CreateIndex(String name, boolean onEdges, int labelOrType, List<Integer> properties) {
      this(name, IndexType.RANGE, onEdges, List.of(labelOrType), properties);
    }

    static CreateIndex read(ByteReader in, boolean hasType) {
      return new CreateIndex(
          in.readString(),
          hasType ? IndexType.read(in) : IndexType.RANGE,
          in.readBoolean(),
          hasType ? List.copyOf(in.readList(ByteReader::readVarInt)) : List.of(in.readVarInt()),
          List.copyOf(in.readList(ByteReader::readVarInt)));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(77);
      out.writeString(name);
      type.write(out);
      out.writeBoolean(onEdges);
      out.writeList(labelsOrTypes, (token, to) -> to.writeVarInt(token));
      out.writeList(properties, (property, to) -> to.writeVarInt(property));
    }
  }

  /**
   * Starts the build of a unique constraint, with this session as its worker. The result's value is
   * its id.
   *
   * @param tentative it stays hidden until {@link PublishUnique}, and goes when its worker does
   */
  record DeclareUnique(
      String name, ConstraintType type, int label, List<Integer> properties, boolean tentative)
      implements SessionCommand {
    public DeclareUnique(String name, int label, List<Integer> properties) {
      this(name, ConstraintType.UNIQUE_VERTICES, label, properties, false);
    }

    public DeclareUnique asTentative() {
      return new DeclareUnique(name, type, label, properties, true);
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(tentative ? 79 : 78);
      out.writeString(name);
      type.write(out);
      out.writeVarInt(label);
      out.writeList(properties, (property, to) -> to.writeVarInt(property));
    }
  }

  /** Makes a tentative constraint ready, if its build has ended and nothing like it exists. */
  record PublishUnique(int id) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(75);
      out.writeVarInt(id);
    }
  }

  /** Drops a unique constraint. A build that has failed drops it only if it is not ready. */
  record DropUnique(int id, boolean evenIfReady) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(71);
      out.writeVarInt(id);
      out.writeBoolean(evenIfReady);
    }
  }

  /**
   * Makes this session the worker of a unique constraint that needs one, or ends its turn. The
   * result's value is 1 if that changed anything.
   */
  record AssignUnique(int id, boolean take) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(72);
      out.writeVarInt(id);
      out.writeBoolean(take);
    }
  }

  /**
   * Marks a range of a constraint's slices, unless it has left the state (U5). Once all are done,
   * the work is over. The result's value is 1 if that changed anything.
   */
  record MarkSlices(int id, Unique.State state, int from, int to, Step step)
      implements SessionCommand {
    /** What the session does with them. It takes all of them or none. */
    public enum Step {
      TAKE,
      FINISH,
      REFER,
      LEAVE
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(53);
      out.writeVarInt(id);
      out.writeEnum(state);
      out.writeVarInt(from);
      out.writeVarInt(to);
      out.writeEnum(step);
    }
  }

  /** Finishes the first so many slices. Only the logs of earlier releases hold it. */
  record AdvanceUnique(int id, boolean building, int percent) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(73);
      out.writeVarInt(id);
      out.writeBoolean(building);
      out.writeVarInt(percent);
    }
  }

  /** Removes an index. The result's value is its id, or 0 if there was none of that name. */
  record DropIndex(String name) implements SessionCommand {
    /** The changes that drop an index, and where the level allows it no namesake in its place. */
    public static List<SessionCommand> only(int id, String name, int level) {
      return Level.SECOND.isIn(level)
          ? List.of(new RequireIndex(id), new DropIndex(name))
          : List.of(new DropIndex(name));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(8);
      out.writeString(name);
    }
  }

  /** Declares an index's common value unless it has one, or with null withdraws it (R11). */
  record SetCommonValue(int index, @Nullable CommonValue common) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(50);
      out.writeVarInt(index);
      out.writeOptional(common, CommonValue::write);
    }
  }

  /** The same for {@link WrittenValues} (N5) as {@link ListOutliers} is for those. */
  record ListValues(Listing values) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(52);
      values.write(out);
    }
  }

  /** Tells every proxy of outliers. It goes no later than the commit that makes them (R11). */
  record ListOutliers(Listing outliers) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(51);
      outliers.write(out);
    }
  }

  /** Turns the change feed on or off, or changes its mode. */
  record SetFeed(Feed.Mode mode) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(125);
      out.writeEnum(mode);
    }
  }

  /** A change of one user, team, role, identity provider or audit rule. */
  sealed interface AccountChange extends SessionCommand {}

  /**
   * Makes all of a transaction's changes of the catalog, or none (C7). A drop of something that has
   * gone is refused. The result's value is the last id given to an index or constraint.
   *
   * @param writes the prepared writes of the same transaction, if it has any. This command then
   *     decides them: they commit if the changes are made, and otherwise never
   * @param fenceVersion that of the catalog under which those writes were planned
   */
  record ChangeCatalog(
      List<SessionCommand> changes, @Nullable TransactionId writes, long fenceVersion)
      implements SessionCommand {
    /** For a transaction without writes. */
    public ChangeCatalog(List<SessionCommand> changes) {
      this(changes, null, 0);
    }

    static ChangeCatalog read(ByteReader in) {
      return new ChangeCatalog(
          in.readList(SessionCommand::read),
          in.readOptional(TransactionId::read),
          in.readVarLong());
    }

    public List<AccountChange> accountChanges() {
      return changes.stream()
          .filter(AccountChange.class::isInstance)
          .map(AccountChange.class::cast)
          .toList();
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(80);
      out.writeList(changes, SessionCommand::write);
      out.writeOptional(writes, TransactionId::write);
      out.writeVarLong(fenceVersion);
    }
  }

  /** Changes a team, or with null drops it, if it is still as the proxy saw it. */
  record ReplaceTeam(Team seen, @Nullable Team team) implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(12);
      seen.write(out);
      out.writeOptional(team, Team::write);
    }
  }

  /** Creates, changes or drops a user, if it is still as the proxy saw it. Null means absent. */
  record ReplaceUser(String name, @Nullable User seen, @Nullable User user)
      implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(110);
      out.writeString(name);
      out.writeOptional(seen, User::write);
      out.writeOptional(user, User::write);
    }
  }

  /** Likewise for a role. One with another name renames it. Its users and providers follow. */
  record ReplaceRole(String name, @Nullable Role seen, @Nullable Role role)
      implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(111);
      out.writeString(name);
      out.writeOptional(seen, Role::write);
      out.writeOptional(role, Role::write);
    }
  }

  /** Gives a role a grant or a denial, or takes it away. */
  record SetPrivilege(String role, Privilege privilege, boolean denial, boolean present)
      implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(112);
      out.writeString(role);
      privilege.write(out);
      out.writeBoolean(denial);
      out.writeBoolean(present);
    }
  }

  /** Creates, changes or drops an identity provider, if it is still as the proxy saw it. */
  record ReplaceProvider(
      String name, @Nullable IdentityProvider seen, @Nullable IdentityProvider provider)
      implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(113);
      out.writeString(name);
      out.writeOptional(seen, IdentityProvider::write);
      out.writeOptional(provider, IdentityProvider::write);
    }
  }

  /** Adds an audit rule, or removes it. */
  record SetAudited(Privilege rule, boolean present) implements AccountChange {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(114);
      rule.write(out);
      out.writeBoolean(present);
    }
  }

  /** Changes nothing, and has its {@link ChangeCatalog} refused unless it holds. From level 2. */
  sealed interface Requirement extends SessionCommand {
    boolean holdsIn(Catalog catalog);
  }

  /** The index is still the one that a transaction saw, and no namesake. */
  record RequireIndex(int id) implements Requirement {
    @Override
    public boolean holdsIn(Catalog catalog) {
      return catalog.index(id) != null;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(86);
      out.writeVarInt(id);
    }
  }

  /** The fence behind which a type's times were judged has not gone with its session. */
  record RequireFence(long session) implements Requirement {
    @Override
    public boolean holdsIn(Catalog catalog) {
      return catalog.fences().stream().anyMatch(fence -> fence.session() == session);
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(87);
      out.writeVarLong(session);
    }
  }

  /**
   * Adopts a catalog in place of one that an unfinished restore has left (A9), from level 2. The
   * session must have fenced everything, and found no data.
   */
  record AdoptAgain(AdoptCatalog adoption) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(33);
      adoption.catalog().write(out);
      out.writeVarLong(adoption.firstId());
    }
  }

  /** Stands in for a command whose caller has given up, since commands are numbered by position. */
  record Skip() implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(21);
    }
  }

  /** Belongs to the upload of a large command (W17). From level 2, and never logged. */
  sealed interface OfUpload extends SessionCommand {}

  /** Some bytes of the command with this number, encoded after their level. */
  record Piece(long number, int offset, byte[] bytes) implements OfUpload {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(31);
      out.writeVarLong(number);
      out.writeVarInt(offset);
      out.writeBytes(bytes);
    }
  }

  /** Stands in for a command whose pieces the leader has. */
  record Uploaded(int sizeBytes) implements OfUpload {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(32);
      out.writeVarInt(sizeBytes);
    }
  }

  /** Makes sure that a transaction never commits, unless it already has (W4). */
  record AbortIfUndecided(TransactionId id) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(22);
      id.write(out);
    }
  }

  /**
   * Runs a command, unless an earlier entry has run another such since this version. So a setting
   * that was held up on its way cannot undo its own correction.
   */
  record Setting(long seenVersion, SessionCommand command) implements SessionCommand {
    /** The message of that refusal. */
    public static final String OUTDATED =
        "Someone else has changed a setting meanwhile. Nothing was applied; retry";

    @Override
    public void write(ByteWriter out) {
      out.writeByte(23);
      out.writeVarLong(seenVersion);
      command.write(out);
    }
  }

  /** Takes the proxy out of drivers' routing tables. Its session goes on. */
  record Withdraw() implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(20);
    }
  }

  /**
   * Gives a cluster that was never written to a backup's catalog. The session must hold a fence,
   * which is widened to close every label and type. The result's value is the session.
   *
   * @param firstId where leases go on from
   */
  record AdoptCatalog(Catalog catalog, long firstId) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(30);
      catalog.write(out);
      out.writeVarLong(firstId);
    }
  }

  /**
   * Commits a prepared transaction unless a rise since this fence version concerns it (C5). It goes
   * with an ordinary request to commit, which tells the outcome.
   */
  record PassFences(TransactionId id, long fenceVersion, WriteScope writes)
      implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(28);
      id.write(out);
      out.writeVarLong(fenceVersion);
      writes.write(out);
    }
  }

  private static void writeNames(
      ByteWriter out, List<String> labels, List<String> types, List<String> properties) {
    for (List<String> names : List.of(labels, types, properties)) {
      out.writeList(names, (name, to) -> to.writeString(name));
    }
  }

  private static List<String> readNames(ByteReader in) {
    return in.readList(ByteReader::readString);
  }

  static SessionCommand read(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case 0 -> new MakeTokensInFormat1(readNames(in), readNames(in), readNames(in));
      case 40 ->
          new MakeTokens(
              readNames(in), readNames(in), readNames(in), in.readString(), in.readBoolean());
      case 1 -> new LeaseIds(in.readVarLong());
      case 2 -> new CloseFence(in.readIntArray(), in.readIntArray());
      case 3 -> new OpenFence(in.readVarLong(), in.readIntArray(), in.readIntArray());
      case 4, 85 ->
          new DeclareKey(
              in.readVarLong(),
              new Catalog.Key(in.readString(), in.readVarInt(), in.readVarInt(), kind == 85));
      case 5 -> new DropKey(in.readVarLong(), in.readVarInt());
      case 6 -> new SetTimeProperty(in.readVarInt(), in.readVarInt(), in.readVarLong());
      case 7, 77 -> CreateIndex.read(in, kind == 77);
      case 70, 74, 78, 79 ->
          new DeclareUnique(
              in.readString(),
              kind < 78 ? ConstraintType.UNIQUE_VERTICES : ConstraintType.read(in),
              in.readVarInt(),
              List.copyOf(in.readList(ByteReader::readVarInt)),
              kind == 74 || kind == 79);
      case 75 -> new PublishUnique(in.readVarInt());
      case 71 -> new DropUnique(in.readVarInt(), in.readBoolean());
      case 72 -> new AssignUnique(in.readVarInt(), in.readBoolean());
      case 73 -> new AdvanceUnique(in.readVarInt(), in.readBoolean(), in.readVarInt());
      case 8 -> new DropIndex(in.readString());
      case 12 -> new ReplaceTeam(Team.read(in), in.readOptional(Team::read));
      case 9 ->
          new ReplaceUser(
              in.readString(),
              in.readOptional(User::readWithOneRole),
              in.readOptional(User::readWithOneRole));
      case 111 ->
          new ReplaceRole(
              in.readString(), in.readOptional(Role::read), in.readOptional(Role::read));
      case 112 ->
          new SetPrivilege(in.readString(), Privilege.read(in), in.readBoolean(), in.readBoolean());
      case 113 ->
          new ReplaceProvider(
              in.readString(),
              in.readOptional(IdentityProvider::read),
              in.readOptional(IdentityProvider::read));
      case 114 -> new SetAudited(Privilege.read(in), in.readBoolean());
      case 110 ->
          new ReplaceUser(
              in.readString(), in.readOptional(User::read), in.readOptional(User::read));
      case 80 -> ChangeCatalog.read(in);
      case 86 -> new RequireIndex(in.readVarInt());
      case 87 -> new RequireFence(in.readVarLong());
      case 125 -> new SetFeed(in.readEnum(Feed.Mode.values()));
      case 20 -> new Withdraw();
      case 24, 29 -> new CloseVertices(in.readLong(), CatalogLock.readDigests(in), kind == 29);
      case 25 -> new OpenVertices(in.readLong(), CatalogLock.readDigests(in));
      case 26 -> new TakeLock(in.readLong(), in.readLong());
      case 27 -> new LeaveLock(in.readLong());
      case 28 -> new PassFences(TransactionId.read(in), in.readVarLong(), WriteScope.read(in));
      case 21 -> new Skip();
      case 22 -> new AbortIfUndecided(TransactionId.read(in));
      case 23 -> new Setting(in.readVarLong(), read(in));
      case 30 -> new AdoptCatalog(Catalog.read(in), in.readVarLong());
      case 31 -> new Piece(in.readVarLong(), in.readVarInt(), in.readBytes());
      case 32 -> new Uploaded(in.readVarInt());
      case 33 -> new AdoptAgain(new AdoptCatalog(Catalog.read(in), in.readVarLong()));
      case 50 -> new SetCommonValue(in.readVarInt(), in.readOptional(CommonValue::read));
      case 51 -> new ListOutliers(Listing.read(in));
      case 52 -> new ListValues(Listing.read(in));
      case 53 ->
          new MarkSlices(
              in.readVarInt(),
              in.readEnum(Unique.State.values()),
              in.readVarInt(),
              in.readVarInt(),
              in.readEnum(MarkSlices.Step.values()));
      case 60, 62, 64 ->
          new SetRetention(
              in.readVarInt(),
              in.readVarInt(),
              in.readOptional(from -> Retention.read(from, expiryFormat(kind))));
      case 61, 63, 65 -> new Expire(Expiry.read(in, expiryFormat(kind)));
      default -> throw new FormatException("unknown session command: " + kind);
    };
  }

  /** Each format of a time property, from the second, has had a pair of commands. */
  private static int expiryFormat(int kind) {
    return 2 + (kind - 60) / 2;
  }
}
