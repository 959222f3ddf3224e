package keystone.model.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.access.AccessPolicy;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * The schema at one version. Immutable.
 *
 * @param version the version of its latest change, so equal versions mean equal catalogs
 * @param fenceVersion the version of the latest change that invalidates writes planned before it
 * @param users in the order of their names
 * @param teams likewise, and among them that of every user
 * @param idSecret what hashed ids are keyed by, so that nobody can choose a key for its id. It is 0
 *     until the first leader of this release sets it, and only a restore changes it again
 * @param firstLocatedEdge the least number of an edge whose element id tells its place (W31). It is
 *     0 until the first lease of ids at format level 3
 * @param formerKeys none is ever removed, since history may name such vertices
 */
public record Catalog(
    long version,
    long fenceVersion,
    Tokens labels,
    Tokens types,
    Tokens properties,
    List<Key> keys,
    List<TimeProperty> timeProperties,
    List<Fence> fences,
    List<Index> indexes,
    List<Unique> uniques,
    List<User> users,
    List<Team> teams,
    long idSecret,
    long firstLocatedEdge,
    List<CatalogLock> locks,
    FenceHistory fenceHistory,
    Feed feed,
    AccessPolicy access,
    List<FormerKey> formerKeys) {
  /** The token of a name that nothing has. */
  public static final int UNKNOWN = -1;

  /** The label of vertices that have none. Its name is the empty string. */
  public static final int UNLABELLED = 0;

  /**
   * Labels from here up have no name, and hold the system's own records, such as idempotency keys.
   * Only a read that asks for such a label sees them: a scan of all labels leaves them out.
   */
  public static final int FIRST_INTERNAL_LABEL = 1 << 24;

  public static final Catalog EMPTY =
      ofSchema(
          0,
          new Tokens(List.of("")),
          Tokens.EMPTY,
          Tokens.EMPTY,
          List.of(),
          List.of(),
          List.of(),
          List.of());

  /** A new catalog that holds nothing but these. It is no way to copy one. */
  public static Catalog ofSchema(
      long version,
      Tokens labels,
      Tokens types,
      Tokens properties,
      List<Key> keys,
      List<TimeProperty> times,
      List<Index> indexes,
      List<Unique> uniques) {
    return new Catalog(
        version,
        0,
        labels,
        types,
        properties,
        keys,
        times,
        List.of(),
        indexes,
        uniques,
        List.of(),
        List.of(),
        0,
        0,
        List.of(),
        FenceHistory.NONE,
        Feed.OFF,
        AccessPolicy.INITIAL,
        List.of());
  }

  /** The constraint that makes a property the key of a label's vertices. */
  public record Key(String name, int label, int property, Origin origin) {
    /** Their order is that of the stored codes. */
    public enum Origin {
      /** An import, or IS UNIQUE below level 3. The catalog does not tell those apart. */
      IMPLIED,
      IS_KEY,
      IS_UNIQUE;

      public static Origin read(ByteReader in) {
        int code = in.readByte();
        if (code < 0 || code >= values().length) {
          throw new FormatException("a key has the unknown origin " + code);
        }
        return values()[code];
      }

      @SuppressWarnings("EnumOrdinal")
      public void write(ByteWriter out) {
        out.writeByte(ordinal());
      }
    }

    public Key(String name, int label, int property) {
      this(name, label, property, Origin.IMPLIED);
    }

    public boolean saysKey() {
      return origin == Origin.IS_KEY;
    }

    /** Whether a write that it is in the way of releases it (U12). */
    public boolean yieldsToWrites() {
      return origin == Origin.IS_UNIQUE;
    }
  }

  /** Labels and edge types that one session has closed to every other session's writes. */
  public record Fence(long session, int[] labels, int[] types) {
    public boolean closes(int label) {
      return contains(labels, label);
    }
  }

  /** The lock with that ticket, or null. */
  public @Nullable CatalogLock lock(long ticket) {
    return locks.stream().filter(lock -> lock.ticket() == ticket).findAny().orElse(null);
  }

  /** Whether any fence closes the label. */
  public boolean isClosed(int label) {
    return fences.stream().anyMatch(fence -> fence.closes(label));
  }

  Catalog with(
      long newVersion, List<TimeProperty> times, List<Index> newIndexes, List<Unique> newUniques) {
    return new Catalog(
        newVersion,
        fenceVersion,
        labels,
        types,
        properties,
        keys,
        times,
        fences,
        newIndexes,
        newUniques,
        users,
        teams,
        idSecret,
        firstLocatedEdge,
        locks,
        fenceHistory,
        feed,
        access,
        formerKeys);
  }

  /** Whether any label, type or property has been named. */
  public boolean hasNames() {
    return labels.names().size() > 1 || !types.names().isEmpty() || !properties.names().isEmpty();
  }

  /** Whether every name and id of another catalog means the same in this one. */
  public boolean continues(Catalog other) {
    return (idSecret == 0 || idSecret == other.idSecret)
        && Collections.indexOfSubList(labels.names(), other.labels.names()) == 0
        && Collections.indexOfSubList(types.names(), other.types.names()) == 0
        && Collections.indexOfSubList(properties.names(), other.properties.names()) == 0;
  }

  /** A fence around every label, type and entry. */
  public Fence fenceOfAll(long session) {
    return new Fence(
        session,
        IntStream.concat(
                IntStream.range(0, labels.names().size()),
                uniques.stream().mapToInt(Unique::entryLabel))
            .toArray(),
        IntStream.range(0, types.names().size()).toArray());
  }

  /**
   * The indexes that users made. One on a second label has a further part, of the same name, for
   * each carrier, and is as far built as its least built part.
   */
  public List<Index> declaredIndexes() {
    Map<String, Index> byName = new LinkedHashMap<>();
    for (Index part : indexes) {
      byName.merge(
          part.name(),
          part,
          (first, later) ->
              first.withProgress(Math.min(first.populationPercent(), later.populationPercent())));
    }
    return List.copyOf(byName.values());
  }

  /** The names of the labels or types that an index was declared on. */
  public List<String> subjectsOf(Index index) {
    return index.declaredOn(indexes, properties).stream()
        .map((index.onEdges() ? types : labels)::name)
        .toList();
  }

  /** The unique constraints that users see: those that are ready, or being built. */
  public List<Unique> declaredUniques() {
    return enforcedUniques().stream()
        .filter(unique -> !unique.isTentative() && !isSuccessor(unique))
        .toList();
  }

  /** Whether a constraint is being built to take its label's key's place, and its name (U12). */
  public boolean isSuccessor(Unique unique) {
    Key key = unique.type().onEdges() ? null : key(unique.label());
    return key != null && unique.state() == Unique.State.BUILDING && unique.name().equals(key.name);
  }

  /** The constraint that is being built in place of the label's key, or null. */
  public @Nullable Unique successorOfKey(int label) {
    for (Unique unique : uniques) {
      if (unique.label() == label && isSuccessor(unique)) {
        return unique;
      }
    }
    return null;
  }

  /** Whether some of the label's vertices may be identified by a key that has been released. */
  public boolean hadKey(int label) {
    return !formerKeys.isEmpty() && formerKeys.stream().anyMatch(key -> key.label() == label);
  }

  /** Whether applications may have chosen the keys in the ids of the label's vertices. */
  public boolean hasOrHadKey(int label) {
    return key(label) != null || hadKey(label);
  }

  /** The properties whose present or past values those ids may tell. */
  public IntStream propertiesInIds(int label) {
    Key key = key(label);
    return IntStream.concat(
        key == null ? IntStream.empty() : IntStream.of(key.property),
        formerKeys.stream().filter(each -> each.label() == label).mapToInt(FormerKey::property));
  }

  /** The key for a new vertex of a label without one. If it {@link #hadKey}, it may be taken. */
  public long generatedKey(int label, long newId) {
    return hadKey(label) ? FormerKey.FIRST_GENERATED + newId : newId;
  }

  /** The unique constraints whose entries every write must add. */
  public List<Unique> enforcedUniques() {
    return uniques.stream().filter(unique -> !unique.isDropped()).toList();
  }

  /** The unique constraint with that id, or null. */
  public @Nullable Unique unique(int id) {
    return uniques.stream().filter(unique -> unique.id() == id).findAny().orElse(null);
  }

  /** The declared unique constraint of that name, or null. */
  public @Nullable Unique unique(String name) {
    return declaredUniques().stream()
        .filter(unique -> unique.name().equals(name))
        .findAny()
        .orElse(null);
  }

  /** The label's key constraint, or null if its vertices get generated keys. */
  public @Nullable Key key(int label) {
    for (Key key : keys) {
      if (key.label == label) {
        return key;
      }
    }
    return null;
  }

  /** The index with that id, or null. */
  public @Nullable Index index(int id) {
    return indexes.stream().filter(index -> index.id() == id).findAny().orElse(null);
  }

  /** The user of that name, or null. */
  public @Nullable User user(String name) {
    int at =
        Collections.binarySearch(
            users, new User(name, "", "", List.of()), Comparator.comparing(User::name));
    return at < 0 ? null : users.get(at);
  }

  /** The team of that name, or null. */
  public @Nullable Team team(String name) {
    int at =
        Collections.binarySearch(
            teams, Team.withDefaults(0, name), Comparator.comparing(Team::name));
    return at < 0 ? null : teams.get(at);
  }

  /** The label's key property, or {@link #UNKNOWN}. */
  public int keyProperty(int label) {
    Key key = key(label);
    return key == null ? UNKNOWN : key.property;
  }

  /** The edge type's time property, or {@link #UNKNOWN}. */
  public int timeProperty(int type) {
    TimeProperty time = time(type);
    return time == null ? UNKNOWN : time.property();
  }

  /** What is declared about the edge type's time, or null. */
  public @Nullable TimeProperty time(int type) {
    for (TimeProperty time : timeProperties) {
      if (time.type() == type) {
        return time;
      }
    }
    return null;
  }

  /** The type's declaration, which must name this property, or else a new one. */
  public TimeProperty timeToExpireBy(int type, int property) {
    TimeProperty time = time(type);
    if (time != null && time.property() != property) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "The time property of '%s' is '%s'. Edges expire only by that, and once they can it cannot be changed"
              .formatted(types.name(type), properties.name(time.property())));
    }
    return time != null ? time : new TimeProperty(type, property);
  }

  /** What has expired of a type for every reader at or after a version, or null (E3). */
  public @Nullable Expiry expiry(int type, long atVersion) {
    TimeProperty time = time(type);
    return time == null ? null : time.cutoffs().asOf(atVersion);
  }

  /** What has expired of these types, or of all types if none is given. */
  public List<Expiry> expiries(int... ofTypes) {
    List<Expiry> found = new ArrayList<>(0);
    for (TimeProperty time : timeProperties) {
      Expiry expiry = time.cutoffs().current();
      if (expiry != null && (ofTypes.length == 0 || contains(ofTypes, time.type()))) {
        found.add(expiry);
      }
    }
    return found;
  }

  private static boolean contains(int[] tokens, int token) {
    for (int each : tokens) {
      if (each == token) {
        return true;
      }
    }
    return false;
  }

  /** This one with another's names, users, teams and roles, which are most of a large catalog. */
  public Catalog withNamesOf(Catalog other) {
    return with(other, other, other.access);
  }

  /** Whether those are the same in another. */
  public boolean hasNamesOf(Catalog other) {
    return labels.equals(other.labels)
        && types.equals(other.types)
        && properties.equals(other.properties)
        && users.equals(other.users)
        && teams.equals(other.teams)
        && access.equals(other.access);
  }

  /** The same catalog, but made of another's parts where they are alike, to save memory. */
  public Catalog sharing(Catalog other) {
    return other.version == 0 ? this : CatalogDifference.between(other, this).applyTo(other);
  }

  /** This one with another's users, teams and roles. */
  public Catalog withAccountsOf(Catalog other) {
    return with(this, other, other.access);
  }

  /** This one with no index's {@link CommonValue}. Proxies declare again those that still hold. */
  public Catalog withoutCommonValues() {
    return with(timeProperties, indexes.stream().map(index -> index.withCommon(null)).toList());
  }

  public Catalog withTimeProperties(List<TimeProperty> times) {
    return with(times, indexes);
  }

  private Catalog with(List<TimeProperty> times, List<Index> newIndexes) {
    return new Catalog(
        version,
        fenceVersion,
        labels,
        types,
        properties,
        keys,
        times,
        fences,
        newIndexes,
        uniques,
        users,
        teams,
        idSecret,
        firstLocatedEdge,
        locks,
        fenceHistory,
        feed,
        access,
        formerKeys);
  }

  /** For another cluster, whose {@link Slices} may hold other vertices. */
  public Catalog withoutSlicesDone() {
    return new Catalog(
        version,
        fenceVersion,
        labels,
        types,
        properties,
        keys,
        timeProperties,
        fences,
        indexes,
        uniques.stream()
            .map(unique ->
                unique.isReady() && !unique.needsCheck()
                    ? unique
                    : unique.withSlices(Slices.UNTOUCHED))
            .toList(),
        users,
        teams,
        idSecret,
        firstLocatedEdge,
        locks,
        fenceHistory,
        feed,
        access,
        formerKeys);
  }

  /**
   * A backup's catalog, as a cluster adopts it. If it has no users, the cluster's stay, with their
   * roles and rules.
   */
  public Catalog restoredInto(Catalog cluster) {
    if (!users.isEmpty()
        || (cluster.users.isEmpty() && cluster.access.equals(AccessPolicy.INITIAL))) {
      return this;
    }
    return with(this, cluster, access.withAdditionsOf(cluster.access));
  }

  /** This one with the names of one catalog, and the users and teams of another. */
  private Catalog with(Catalog names, Catalog accounts, AccessPolicy policy) {
    return new Catalog(
        version,
        fenceVersion,
        names.labels,
        names.types,
        names.properties,
        keys,
        timeProperties,
        fences,
        indexes,
        uniques,
        accounts.users,
        accounts.teams,
        idSecret,
        firstLocatedEdge,
        locks,
        fenceHistory,
        feed,
        policy,
        formerKeys);
  }

  public static Catalog read(ByteReader in) {
    return CatalogFormat.read(in);
  }

  public void write(ByteWriter out) {
    CatalogFormat.write(this, out);
  }
}
