package keystone.wire.directory;

import java.util.List;
import java.util.Objects;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.access.IdentityProvider;
import keystone.model.access.Privilege;
import keystone.model.access.Role;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Feed;
import keystone.model.catalog.NameLimits;
import keystone.model.catalog.Retention;
import keystone.model.catalog.Team;
import keystone.model.catalog.Unique;
import keystone.model.catalog.User;
import keystone.model.catalog.WriteScope;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import org.jspecify.annotations.Nullable;

/** A change that a proxy asks of the directory. Each is applied at most once, in the order sent. */
public sealed interface SessionCommand {
  void write(ByteWriter out);

  /** Concerns one part of the catalog, whose commands have a file of their own. */
  sealed interface OfCatalogPart extends SessionCommand
      permits AccountChange, IndexCommand, TimeCommand, UniqueCommand {}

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
      out.writeByte(
          switch (key.origin()) {
            case IMPLIED -> 4;
            case IS_KEY -> 85;
            case IS_UNIQUE -> 84;
          });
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

  /** Turns the change feed on or off, or changes its mode. */
  record SetFeed(Feed.Mode mode) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(125);
      out.writeEnum(mode);
    }
  }

  /** Takes a checkpoint out of use, if it still exists. It is never refused. From level 3. */
  record DropCheckpoint(long version, String name) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(96);
      out.writeVarLong(version);
      out.writeString(name);
    }
  }

  /**
   * Has the directory keep a record of an idempotency key, or a revocation, until the archive has
   * it (Q6). It is never refused. From level 3.
   */
  record KeepKey(VertexId record, PropertyMap row) implements SessionCommand {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(98);
      record.write(out);
      row.write(out);
    }
  }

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
      case 4, 84, 85 ->
          new DeclareKey(
              in.readVarLong(),
              new Catalog.Key(
                  in.readString(),
                  in.readVarInt(),
                  in.readVarInt(),
                  switch (kind) {
                    case 84 -> Catalog.Key.Origin.IS_UNIQUE;
                    case 85 -> Catalog.Key.Origin.IS_KEY;
                    default -> Catalog.Key.Origin.IMPLIED;
                  }));
      case 5 -> new DropKey(in.readVarLong(), in.readVarInt());
      case 6 -> new TimeCommand.SetTimeProperty(in.readVarInt(), in.readVarInt(), in.readVarLong());
      case 7, 77 -> IndexCommand.CreateIndex.read(in, kind == 77);
      case 70, 74, 78, 79 ->
          new UniqueCommand.DeclareUnique(
              in.readString(),
              kind < 78 ? ConstraintType.UNIQUE_VERTICES : ConstraintType.read(in),
              in.readVarInt(),
              List.copyOf(in.readList(ByteReader::readVarInt)),
              kind == 74 || kind == 79);
      case 96 -> new DropCheckpoint(in.readVarLong(), in.readString());
      case 97 -> new UniqueCommand.RevealUnique(in.readVarInt());
      case 98 -> new KeepKey(VertexId.read(in), PropertyMap.read(in));
      case 76 ->
          new UniqueCommand.ReleaseKey(
              new Catalog.Key(
                  in.readString(), in.readVarInt(), in.readVarInt(), Catalog.Key.Origin.read(in)));
      case 75 -> new UniqueCommand.PublishUnique(in.readVarInt());
      case 71 -> new UniqueCommand.DropUnique(in.readVarInt(), in.readBoolean());
      case 72 -> new UniqueCommand.AssignUnique(in.readVarInt(), in.readBoolean());
      case 73 ->
          new UniqueCommand.AdvanceUnique(in.readVarInt(), in.readBoolean(), in.readVarInt());
      case 8 -> new IndexCommand.DropIndex(in.readString());
      case 12 -> new AccountChange.ReplaceTeam(Team.read(in), in.readOptional(Team::read));
      case 9 ->
          new AccountChange.ReplaceUser(
              in.readString(),
              in.readOptional(User::readWithOneRole),
              in.readOptional(User::readWithOneRole));
      case 111 ->
          new AccountChange.ReplaceRole(
              in.readString(), in.readOptional(Role::read), in.readOptional(Role::read));
      case 112 ->
          new AccountChange.SetPrivilege(
              in.readString(), Privilege.read(in), in.readBoolean(), in.readBoolean());
      case 113 ->
          new AccountChange.ReplaceProvider(
              in.readString(),
              in.readOptional(IdentityProvider::read),
              in.readOptional(IdentityProvider::read));
      case 114 -> new AccountChange.SetAudited(Privilege.read(in), in.readBoolean());
      case 110 ->
          new AccountChange.ReplaceUser(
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
      case 50 ->
          new IndexCommand.SetCommonValue(in.readVarInt(), in.readOptional(CommonValue::read));
      case 51 -> new IndexCommand.ListOutliers(Listing.read(in));
      case 52 -> new IndexCommand.ListValues(Listing.read(in));
      case 53 ->
          new UniqueCommand.MarkSlices(
              in.readVarInt(),
              in.readEnum(Unique.State.values()),
              in.readVarInt(),
              in.readVarInt(),
              in.readEnum(UniqueCommand.MarkSlices.Step.values()));
      case 60, 62, 64 ->
          new TimeCommand.SetRetention(
              in.readVarInt(),
              in.readVarInt(),
              in.readOptional(from -> Retention.read(from, expiryFormat(kind))));
      case 61, 63, 65 -> new TimeCommand.Expire(Expiry.read(in, expiryFormat(kind)));
      case 66 -> new TimeCommand.SetLateEdges(in.readVarInt(), in.readVarInt(), in.readBoolean());
      default -> throw new FormatException("unknown session command: " + kind);
    };
  }

  /** Each format of a time property, from the second, has had a pair of commands. */
  private static int expiryFormat(int kind) {
    return 2 + (kind - 60) / 2;
  }
}
