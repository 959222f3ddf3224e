package keystone.model.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
    List<Closure> closures,
    FenceHistory fenceHistory) {
  /** The token of a name that nothing has. */
  public static final int UNKNOWN = -1;

  /** The label of vertices that have none. Its name is the empty string. */
  public static final int UNLABELLED = 0;

  /**
   * Labels from here up have no name, and hold the system's own records, such as idempotency keys.
   * Only a read that asks for such a label sees them: a scan of all labels leaves them out.
   */
  public static final int FIRST_INTERNAL_LABEL = 1 << 24;

  private static final int FORMAT = 3;

  public static final Catalog EMPTY =
      new Catalog(
          0,
          0,
          new Tokens(List.of("")),
          Tokens.EMPTY,
          Tokens.EMPTY,
          List.of(),
          List.of(),
          List.of());

  /** A catalog with no secret, and no closed vertex. */
  public Catalog(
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
      List<Team> teams) {
    this(
        version,
        fenceVersion,
        labels,
        types,
        properties,
        keys,
        timeProperties,
        fences,
        indexes,
        uniques,
        users,
        teams,
        0,
        List.of(),
        FenceHistory.NONE);
  }

  /** A catalog with no user, and no constraint but keys. */
  public Catalog(
      long version,
      long fenceVersion,
      Tokens labels,
      Tokens types,
      Tokens properties,
      List<Key> keys,
      List<TimeProperty> timeProperties,
      List<Fence> fences,
      List<Index> indexes) {
    this(
        version,
        fenceVersion,
        labels,
        types,
        properties,
        keys,
        timeProperties,
        fences,
        indexes,
        List.of(),
        List.of(),
        List.of());
  }

  /** A catalog with no index and no user. */
  public Catalog(
      long version,
      long fenceVersion,
      Tokens labels,
      Tokens types,
      Tokens properties,
      List<Key> keys,
      List<TimeProperty> timeProperties,
      List<Fence> fences) {
    this(version, fenceVersion, labels, types, properties, keys, timeProperties, fences, List.of());
  }

  /**
   * An index on properties of a label's vertices, or of a type's edges.
   *
   * @param id from 1, and never reused, even for the same name
   * @param populationPercent the share of partitions that have built it; 100 only once all have
   * @param common what nearly all of the vertices have, if commits list those that get another
   *     value
   */
  public record Index(
      int id,
      String name,
      boolean onEdges,
      int labelOrType,
      List<Integer> properties,
      int populationPercent,
      @Nullable CommonValue common) {
    private static final int FORMAT = 3;

    /** An index with no common value. */
    public Index(
        int id,
        String name,
        boolean onEdges,
        int labelOrType,
        List<Integer> properties,
        int populationPercent) {
      this(id, name, onEdges, labelOrType, properties, populationPercent, null);
    }

    public Index withProgress(int percent) {
      return new Index(id, name, onEdges, labelOrType, properties, percent, common);
    }

    public Index withCommon(@Nullable CommonValue value) {
      return new Index(id, name, onEdges, labelOrType, properties, populationPercent, value);
    }

    public boolean canHaveCommonValue() {
      return !onEdges && properties.size() == 1;
    }

    /** Only a hint for planning: a replica still checks each segment for the index's file. */
    public boolean ready() {
      return populationPercent == 100;
    }

    /**
     * Format 1 starts with the id, which is never 0. Later ones start with a 0 and their number.
     * Since format 3 the name is a position in the catalog's list, so that parts share it.
     */
    static Index read(ByteReader in, Tokens names) {
      int first = in.readVarInt();
      int format = first == 0 ? in.readFormat("an index", FORMAT) : 1;
      return new Index(
          first == 0 ? in.readVarInt() : first,
          format < 3 ? in.readString() : names.name(in.readVarInt()),
          in.readBoolean(),
          in.readVarInt(),
          List.copyOf(in.readList(ByteReader::readVarInt)),
          in.readVarInt(),
          format == 1 ? null : in.readOptional(CommonValue::read));
    }

    void write(ByteWriter out, Tokens names) {
      out.writeByte(0);
      out.writeByte(FORMAT);
      out.writeVarInt(id);
      out.writeVarInt(names.token(name));
      out.writeBoolean(onEdges);
      out.writeVarInt(labelOrType);
      out.writeList(properties, (property, to) -> to.writeVarInt(property));
      out.writeVarInt(populationPercent);
      out.writeOptional(common, CommonValue::write);
    }
  }

  /**
   * The constraint that makes a property the key of a label's vertices.
   *
   * @param saysKey whether it was declared with IS KEY. That changes only how it is shown
   */
  public record Key(String name, int label, int property, boolean saysKey) {
    public Key(String name, int label, int property) {
      this(name, label, property, false);
    }
  }

  /**
   * The property by which an edge type's lists are ordered and aged.
   *
   * @param recentWindow edges this close to the latest, in the property's own unit, are stored
   *     apart so that they can stay in memory; 0 for no such window. Only a hint
   * @param retention null unless the directory moves the cutoff by the clock
   */
  public record TimeProperty(
      int type, int property, long recentWindow, @Nullable Retention retention, Cutoffs cutoffs) {
    private static final int FORMAT = 3;

    public TimeProperty(int type, int property) {
      this(type, property, 0);
    }

    /** One by which nothing expires. */
    public TimeProperty(int type, int property, long recentWindow) {
      this(type, property, recentWindow, null, Cutoffs.NONE);
    }

    /**
     * Whether its retention last moved at a time that has yet to come, and so keeps edges that
     * should have expired. It does not if the clocks have only fallen behind since.
     */
    public boolean isHeldUp(long nowSeconds) {
      return retention != null
          && retention.clockSeconds() > nowSeconds
          && !cutoffs
              .raisedTo(retention.movedAt(nowSeconds).expiry(type, property), 0)
              .equals(cutoffs);
    }

    /** Whether whole floats count as integers, as its cutoff has it now or soon will. */
    public boolean countsFloats() {
      Expiry current = cutoffs.current();
      return (retention != null && retention.floats()) || (current != null && current.floats());
    }

    /** Whether it has a retention, or anything has expired. */
    public boolean expires() {
      return retention != null || cutoffs.current() != null;
    }

    public TimeProperty with(@Nullable Retention newRetention, Cutoffs newCutoffs) {
      return new TimeProperty(type, property, recentWindow, newRetention, newCutoffs);
    }

    /** Format 1 starts with the type. Later ones start with a token of none, and their number. */
    static TimeProperty read(ByteReader in) {
      int first = in.readVarInt();
      if (first != UNKNOWN) {
        return new TimeProperty(first, in.readVarInt(), in.readVarLong());
      }
      int format = in.readFormat("a time property", FORMAT);
      return new TimeProperty(
          in.readVarInt(),
          in.readVarInt(),
          in.readVarLong(),
          in.readOptional(from -> Retention.read(from, format)),
          Cutoffs.read(in, format));
    }

    void write(ByteWriter out) {
      out.writeVarInt(UNKNOWN);
      out.writeByte(FORMAT);
      out.writeVarInt(type);
      out.writeVarInt(property);
      out.writeVarLong(recentWindow);
      out.writeOptional(retention, Retention::write);
      cutoffs.write(out);
    }
  }

  /** Labels and edge types that one session has closed to every other session's writes. */
  public record Fence(long session, int[] labels, int[] types) {
    public boolean closes(int label) {
      return contains(labels, label);
    }
  }

  /** The closure with that ticket, or null. */
  public @Nullable Closure closure(long ticket) {
    return closures.stream().filter(closure -> closure.ticket() == ticket).findAny().orElse(null);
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
        closures,
        fenceHistory);
  }

  /** Whether any label, type or property has been named. */
  public boolean hasNames() {
    return labels.names().size() > 1 || !types.names().isEmpty() || !properties.names().isEmpty();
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
          part.name,
          part,
          (first, later) ->
              first.withProgress(Math.min(first.populationPercent, later.populationPercent)));
    }
    return List.copyOf(byName.values());
  }

  /** The unique constraints that users see: those that are ready, or being built. */
  public List<Unique> declaredUniques() {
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
    return indexes.stream().filter(index -> index.id == id).findAny().orElse(null);
  }

  /** The user of that name, or null. */
  public @Nullable User user(String name) {
    int at =
        Collections.binarySearch(
            users,
            new User(name, "", "", User.Role.READ, null, null),
            Comparator.comparing(User::name));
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
    return time == null ? UNKNOWN : time.property;
  }

  /** What is declared about the edge type's time, or null. */
  public @Nullable TimeProperty time(int type) {
    for (TimeProperty time : timeProperties) {
      if (time.type == type) {
        return time;
      }
    }
    return null;
  }

  /** What has expired of a type for every reader at or after a version, or null (E3). */
  public @Nullable Expiry expiry(int type, long atVersion) {
    TimeProperty time = time(type);
    return time == null ? null : time.cutoffs.asOf(atVersion);
  }

  /** What has expired of these types, or of all types if none is given. */
  public List<Expiry> expiries(int... ofTypes) {
    List<Expiry> found = new ArrayList<>(0);
    for (TimeProperty time : timeProperties) {
      Expiry expiry = time.cutoffs.current();
      if (expiry != null && (ofTypes.length == 0 || contains(ofTypes, time.type))) {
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

  /** This one with another's names, users and teams, which are most of a large catalog. */
  public Catalog withNamesOf(Catalog other) {
    return new Catalog(
        version,
        fenceVersion,
        other.labels,
        other.types,
        other.properties,
        keys,
        timeProperties,
        fences,
        indexes,
        uniques,
        other.users,
        other.teams,
        idSecret,
        closures,
        fenceHistory);
  }

  /**
   * Format 1 starts with the version, which is never negative. Later ones start with their number,
   * negated.
   */
  public static Catalog read(ByteReader in) {
    long first = in.readVarLong();
    long format = first < 0 ? -first : 1;
    if (first < -FORMAT) {
      throw new FormatException("a catalog is in the unknown format " + format);
    }
    long version = format == 1 ? first : in.readVarLong();
    Tokens indexNames = format < 3 ? Tokens.EMPTY : Tokens.read(in);
    return new Catalog(
        version,
        in.readVarLong(),
        Tokens.read(in),
        Tokens.read(in),
        Tokens.read(in),
        in.readList(from ->
            new Key(
                from.readString(),
                from.readVarInt(),
                from.readVarInt(),
                format >= 3 && from.readBoolean())),
        in.readList(TimeProperty::read),
        in.readList(
            from -> new Fence(from.readVarLong(), from.readIntArray(), from.readIntArray())),
        in.readList(from -> Index.read(from, indexNames)),
        format == 1 ? List.of() : in.readList(Unique::read),
        in.readList(User::read),
        in.readList(Team::read),
        format < 3 ? 0 : in.readLong(),
        format < 3 ? List.of() : in.readList(Closure::read),
        format < 3 ? FenceHistory.NONE : FenceHistory.read(in));
  }

  public void write(ByteWriter out) {
    out.writeVarLong(-FORMAT);
    out.writeVarLong(version);
    Tokens indexNames = new Tokens(indexes.stream().map(Index::name).distinct().toList());
    indexNames.write(out);
    out.writeVarLong(fenceVersion);
    labels.write(out);
    types.write(out);
    properties.write(out);
    out.writeList(
        keys,
        (key, to) -> {
          to.writeString(key.name);
          to.writeVarInt(key.label);
          to.writeVarInt(key.property);
          to.writeBoolean(key.saysKey);
        });
    out.writeList(timeProperties, TimeProperty::write);
    out.writeList(
        fences,
        (fence, to) -> {
          to.writeVarLong(fence.session);
          to.writeIntArray(fence.labels);
          to.writeIntArray(fence.types);
        });
    out.writeList(indexes, (index, to) -> index.write(to, indexNames));
    out.writeList(uniques, Unique::write);
    out.writeList(users, User::write);
    out.writeList(teams, Team::write);
    out.writeLong(idSecret);
    out.writeList(closures, Closure::write);
    fenceHistory.write(out);
  }
}
