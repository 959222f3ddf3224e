package keystone.model.catalog;

import java.util.List;
import java.util.Objects;
import keystone.model.access.AccessPolicy;
import keystone.model.access.IdentityProvider;
import keystone.model.access.Privilege;
import keystone.model.access.Role;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;

/**
 * A catalog as its difference from another, its base, which may be earlier or later. Applied to the
 * base, it gives a catalog that shares with it all that they have in common.
 *
 * <p>Its bytes are the two versions, and then the length and bytes of a body: a format byte and the
 * catalog's other fields in order. Each list is a {@link ListDifference}, and so are a role's
 * privileges, from those of the base's role of that name. Only format level 4 stores or sends one.
 */
public final class CatalogDifference {
  private static final int FORMAT = 1;

  private static final ListDifference<Catalog.Key> KEYS =
      ListDifference.byKey(Catalog.Key::label, CatalogFormat::readKey, CatalogFormat::writeKey);
  private static final ListDifference<TimeProperty> TIMES =
      ListDifference.byBytes(TimeProperty::read, TimeProperty::write);
  private static final ListDifference<Catalog.Fence> FENCES =
      ListDifference.byBytes(CatalogFormat::readFence, CatalogFormat::writeFence);
  private static final ListDifference<Index> INDEXES =
      ListDifference.byBytes(in -> Index.read(in, Tokens.read(in)), CatalogDifference::writeIndex);
  private static final ListDifference<Unique> UNIQUES =
      ListDifference.byBytes(Unique::read, Unique::write);
  private static final ListDifference<User> USERS =
      ListDifference.byKey(User::name, User::read, User::write);
  private static final ListDifference<Team> TEAMS =
      ListDifference.byKey(Team::name, Team::read, Team::write);
  private static final ListDifference<CatalogLock> LOCKS =
      ListDifference.byBytes(CatalogLock::read, CatalogLock::write);
  private static final ListDifference<FenceHistory.Rise> RISES =
      ListDifference.byBytes(FenceHistory.Rise::read, FenceHistory.Rise::write);
  private static final ListDifference<Privilege> PRIVILEGES =
      ListDifference.byKey(privilege -> privilege, Privilege::read, Privilege::write);
  private static final ListDifference<IdentityProvider> PROVIDERS =
      ListDifference.byBytes(IdentityProvider::read, IdentityProvider::write);
  private static final ListDifference<FormerKey> FORMER_KEYS =
      ListDifference.byBytes(FormerKey::read, FormerKey::write);

  private final long baseVersion;
  private final long version;
  private final byte[] body;

  private CatalogDifference(long baseVersion, long version, byte[] body) {
    this.baseVersion = baseVersion;
    this.version = version;
    this.body = body;
  }

  public static CatalogDifference between(Catalog base, Catalog catalog) {
    ByteWriter out = new ByteWriter();
    out.writeByte(FORMAT);
    out.writeVarLong(catalog.fenceVersion());
    catalog.labels().writeBeside(base.labels(), out);
    catalog.types().writeBeside(base.types(), out);
    catalog.properties().writeBeside(base.properties(), out);
    KEYS.write(catalog.keys(), base.keys(), out);
    TIMES.write(catalog.timeProperties(), base.timeProperties(), out);
    FENCES.write(catalog.fences(), base.fences(), out);
    INDEXES.write(catalog.indexes(), base.indexes(), out);
    UNIQUES.write(catalog.uniques(), base.uniques(), out);
    USERS.write(catalog.users(), base.users(), out);
    TEAMS.write(catalog.teams(), base.teams(), out);
    out.writeLong(catalog.idSecret());
    out.writeVarLong(catalog.firstLocatedEdge());
    LOCKS.write(catalog.locks(), base.locks(), out);
    RISES.write(catalog.fenceHistory().rises(), base.fenceHistory().rises(), out);
    catalog.feed().write(out);
    rolesBeside(base.access()).write(catalog.access().roles(), base.access().roles(), out);
    PROVIDERS.write(catalog.access().providers(), base.access().providers(), out);
    PRIVILEGES.write(catalog.access().audited(), base.access().audited(), out);
    FORMER_KEYS.write(catalog.formerKeys(), base.formerKeys(), out);
    return new CatalogDifference(base.version(), catalog.version(), out.toArray());
  }

  /** Throws if that is not its base. */
  public Catalog applyTo(Catalog base) {
    if (base.version() != baseVersion) {
      throw new FormatException(
          "the catalog of version %d is given as its difference from that of version %d, but the one before it has version %d"
              .formatted(version, baseVersion, base.version()));
    }
    ByteReader in = new ByteReader(body);
    in.readFormat("a difference of catalogs", FORMAT);
    return new Catalog(
        version,
        in.readVarLong(),
        Tokens.readBeside(base.labels(), in),
        Tokens.readBeside(base.types(), in),
        Tokens.readBeside(base.properties(), in),
        KEYS.read(base.keys(), in),
        TIMES.read(base.timeProperties(), in),
        FENCES.read(base.fences(), in),
        INDEXES.read(base.indexes(), in),
        UNIQUES.read(base.uniques(), in),
        USERS.read(base.users(), in),
        TEAMS.read(base.teams(), in),
        in.readLong(),
        in.readVarLong(),
        LOCKS.read(base.locks(), in),
        new FenceHistory(RISES.read(base.fenceHistory().rises(), in)),
        Feed.read(in),
        new AccessPolicy(
            rolesBeside(base.access()).read(base.access().roles(), in),
            PROVIDERS.read(base.access().providers(), in),
            PRIVILEGES.read(base.access().audited(), in)),
        FORMER_KEYS.read(base.formerKeys(), in));
  }

  private static ListDifference<Role> rolesBeside(AccessPolicy base) {
    return ListDifference.byKey(
        Role::name,
        in -> {
          Role former = formerRole(in.readString(), base);
          return new Role(
              former.name(),
              PRIVILEGES.read(former.granted(), in),
              PRIVILEGES.read(former.denied(), in));
        },
        (role, out) -> {
          Role former = formerRole(role.name(), base);
          out.writeString(role.name());
          PRIVILEGES.write(role.granted(), former.granted(), out);
          PRIVILEGES.write(role.denied(), former.denied(), out);
        });
  }

  private static Role formerRole(String name, AccessPolicy base) {
    return Objects.requireNonNullElse(base.role(name), new Role(name, List.of(), List.of()));
  }

  private static void writeIndex(Index index, ByteWriter out) {
    Tokens name = new Tokens(List.of(index.name()));
    name.write(out);
    index.write(out, name);
  }

  long baseVersion() {
    return baseVersion;
  }

  long version() {
    return version;
  }

  int sizeBytes() {
    return body.length;
  }

  public static CatalogDifference read(ByteReader in) {
    return new CatalogDifference(in.readVarLong(), in.readVarLong(), in.readBytes());
  }

  public void write(ByteWriter out) {
    out.writeVarLong(baseVersion);
    out.writeVarLong(version);
    out.writeBytes(body);
  }
}
