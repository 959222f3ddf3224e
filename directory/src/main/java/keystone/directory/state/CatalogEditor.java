package keystone.directory.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.Feed;
import keystone.model.catalog.FenceHistory;
import keystone.model.catalog.FormerKey;
import keystone.model.catalog.Index;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Team;
import keystone.model.catalog.Tokens;
import keystone.model.catalog.Unique;
import keystone.model.catalog.User;
import keystone.wire.directory.Accounts;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.UniqueCommand;
import org.jspecify.annotations.Nullable;

/**
 * Makes the catalog that follows one command. A command that is refused throws, and changes
 * nothing.
 */
final class CatalogEditor {
  private static final int MAX_INDEXES = 1_024;
  private static final int FORMAT_1_NAMES = 65_536;
  private static final int FORMAT_1_NAME_CHARS = 16_383;

  private final Catalog old;
  private final long version;
  private Tokens labels;
  private Tokens types;
  private Tokens properties;
  private final List<Catalog.Key> keys;
  private final List<FormerKey> formerKeys;
  private final TimeProperties times;
  private final List<Catalog.Fence> fences;
  private final List<Index> indexes;
  private final Uniques uniques;
  private final CatalogLocks locks;
  private final List<User> users;
  private final List<Team> teams;
  private long idSecret;
  private long firstLocatedEdge;
  private Feed feed;
  private Accounts accounts;
  private boolean addedRule;
  private boolean concernsAll;

  CatalogEditor(Catalog old, long version) {
    this.old = old;
    this.version = version;
    labels = old.labels();
    types = old.types();
    properties = old.properties();
    keys = new ArrayList<>(old.keys());
    formerKeys = new ArrayList<>(old.formerKeys());
    times = new TimeProperties(old, version);
    fences = new ArrayList<>(old.fences());
    indexes = new ArrayList<>(old.indexes());
    uniques = new Uniques(old);
    locks = new CatalogLocks(old);
    users = new ArrayList<>(old.users());
    teams = new ArrayList<>(old.teams());
    idSecret = old.idSecret();
    firstLocatedEdge = old.firstLocatedEdge();
    feed = old.feed();
    accounts = new Accounts(users, teams, old.access());
  }

  /**
   * The new catalog, or the old one if nothing changed. Fences, locks, constraints and common
   * values invalidate planned writes.
   */
  Catalog result() {
    uniques.requireNoneOnExpiring(times.result());
    boolean fenced =
        addedRule
            || uniques.outdatesWriters(properties)
            || locks.outdatesWriters()
            || !TimeProperties.stricterTypes(old, times.result()).isEmpty()
            || !keys.equals(old.keys())
            || !fences.equals(old.fences());
    Catalog edited = stamped(old.version(), old.fenceVersion(), old.fenceHistory());
    if (concernsAll || !feed.equals(old.feed())) {
      return stamped(version, version, FenceHistory.NONE);
    }
    if (edited.equals(old)) {
      return old;
    }
    return fenced
        ? stamped(version, version, FenceScope.after(old, edited))
        : stamped(version, old.fenceVersion(), old.fenceHistory());
  }

  private Catalog stamped(long changedAt, long fenceVersion, FenceHistory history) {
    return new Catalog(
        changedAt,
        fenceVersion,
        labels,
        types,
        properties,
        List.copyOf(keys),
        times.result(),
        List.copyOf(fences),
        List.copyOf(indexes),
        uniques.result(),
        List.copyOf(users),
        List.copyOf(teams),
        idSecret,
        firstLocatedEdge,
        locks.result(),
        history,
        feed,
        accounts.access(),
        List.copyOf(formerKeys));
  }

  void makeTokens(SessionCommand.MakeTokens names) {
    Team maker = names.admitTo(old);
    teams.replaceAll(team -> team.id() == maker.id() ? maker : team);
    labels = labels.with(names.labels());
    types = types.with(names.types());
    properties = properties.with(names.properties());
  }

  void makeTokens(SessionCommand.MakeTokensInFormat1 names) {
    labels = extend(labels, names.labels(), "labels");
    types = extend(types, names.types(), "relationship types");
    properties = extend(properties, names.properties(), "property names");
  }

  private static Tokens extend(Tokens tokens, List<String> names, String kind) {
    if (names.stream().anyMatch(name -> name.length() > FORMAT_1_NAME_CHARS)) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "A name may have at most " + FORMAT_1_NAME_CHARS + " characters");
    }
    Tokens extended = tokens.with(names);
    if (extended.names().size() > FORMAT_1_NAMES) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED, "A database may have at most " + FORMAT_1_NAMES + " " + kind);
    }
    return extended;
  }

  void close(Catalog.Fence fence) {
    if (fences.stream()
        .anyMatch(other ->
            overlap(other.labels(), fence.labels()) || overlap(other.types(), fence.types()))) {
      throw new KeystoneException(
          ErrorCode.CONFLICT,
          "An import or a schema change already has one of these labels or types closed");
    }
    locks.requireNoneBehind(fence);
    fences.add(fence);
  }

  void open(SessionCommand.OpenFence named) {
    fences.removeIf(fence ->
        fence.session() == named.session()
            && Arrays.equals(fence.labels(), named.labels())
            && Arrays.equals(fence.types(), named.types()));
  }

  /** Frees all that a session holds. */
  void openAll(long session) {
    fences.removeIf(fence -> fence.session() == session);
    uniques.releaseAll(session);
    locks.leaveAll(session);
  }

  /**
   * The proxy has also found that no vertex has the label as a second one.
   *
   * @param oneFence whether the label's own fence must close those carriers. Another of the same
   *     session is another transaction's, and the proxy has not looked behind it
   */
  void declareKey(long fenceSession, Catalog.Key key, boolean oneFence) {
    requireFence(fenceSession, key.label());
    for (LabelMarks.Mark mark : LabelMarks.giving(labels.name(key.label()), labels, properties)) {
      requireFence(fenceSession, mark.carrier(), oneFence ? key.label() : mark.carrier());
    }
    addKey(key);
  }

  void addKey(Catalog.Key key) {
    for (Catalog.Key other : keys) {
      if (other.label() == key.label()) {
        throw new KeystoneException(
            ErrorCode.SCHEMA_RULE_EXISTS,
            "The constraint '"
                + other.name()
                + "' already exists, on the label '"
                + labels.name(other.label())
                + "'");
      }
    }
    requireFreeName(key.name());
    keys.add(key);
  }

  void dropKey(long fenceSession, int label) {
    requireFence(fenceSession, label);
    if (old.key(label) == null && old.hadKey(label)) {
      throw new KeystoneException(ErrorCode.CONFLICT, "The key has just been released");
    }
    removeKey(label);
  }

  void removeKey(int label) {
    keys.removeIf(key -> key.label() == label);
    Unique successor = old.successorOfKey(label);
    if (successor != null) {
      uniques.drop(new UniqueCommand.DropUnique(successor.id(), true));
    }
  }

  /**
   * Ends each key whose successor this edit has made ready (U12). An index that took terms from the
   * key is built again, from the rows.
   */
  void completeReleases(IntSupplier newIds) {
    for (Catalog.Key key : old.keys()) {
      Unique successor = old.successorOfKey(key.label());
      if (successor == null || !uniques.isReady(successor.id())) {
        continue;
      }
      keys.remove(key);
      FormerKey former = new FormerKey(key.label(), key.property());
      if (!formerKeys.contains(former)) {
        formerKeys.add(former);
      }
      indexes.replaceAll(index ->
          index.type().hasTerms()
                  && !index.onEdges()
                  && index.labelOrType() == key.label()
                  && index.properties().contains(key.property())
              ? Index.unbuilt(
                  newIds.getAsInt(),
                  index.name(),
                  index.type(),
                  false,
                  key.label(),
                  index.properties())
              : index);
    }
  }

  void outdateAllWriters() {
    concernsAll = true;
  }

  void setFeed(Feed.Mode mode) {
    feed = feed.in(mode, version);
  }

  TimeProperties times() {
    return times;
  }

  CatalogLocks locks() {
    return locks;
  }

  Uniques uniques() {
    return uniques;
  }

  void declareUnique(int id, UniqueCommand.DeclareUnique unique, long session) {
    // A tentative one may take the name of one that its transaction drops.
    if (!unique.tentative()) {
      requireFreeName(unique.name());
    }
    uniques.declare(id, unique, session);
  }

  void publishUnique(int id) {
    requireFreeName(uniques.publish(id).name());
  }

  void revealUnique(int id) {
    requireFreeName(uniques.reveal(id).name());
  }

  /** Its parts take the ids from this one on. */
  void createIndex(int firstId, IndexCommand.CreateIndex index) {
    for (Index other : indexes) {
      if (other.isLike(index.type().kind(), index.onEdges(), index.properties())
          && Set.copyOf(other.declaredOn(indexes, properties))
              .equals(Set.copyOf(index.labelsOrTypes()))) {
        throw new KeystoneException(
            ErrorCode.SCHEMA_RULE_EXISTS,
            GqlStatus.EQUIVALENT_INDEX,
            "An equivalent index, '" + other.name() + "', already exists");
      }
    }
    requireFreeName(index.name());
    if (indexes.size() + index.labelsOrTypes().size() > MAX_INDEXES) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED, "A database may have at most " + MAX_INDEXES + " indexes");
    }
    int id = firstId;
    for (int subject : index.labelsOrTypes()) {
      indexes.add(
          Index.unbuilt(
              id++, index.name(), index.type(), index.onEdges(), subject, index.properties()));
    }
  }

  /**
   * Gives each index on a label a part for every carrier of that label, as far as there is room. A
   * part leads with the mark, so it holds only the vertices that have the label.
   */
  void extendIndexes(IntSupplier newIds) {
    for (LabelMarks.Mark mark : LabelMarks.all(labels, properties)) {
      int label = labels.token(mark.label());
      for (Index whole : List.copyOf(indexes)) {
        if (whole.onEdges()
            || whole.labelOrType() != label
            || label == mark.carrier()
            || whole.isOfCarrier(properties)) {
          continue;
        }
        List<Integer> led =
            Stream.concat(Stream.of(mark.property()), whole.properties().stream()).toList();
        if (indexes.size() < MAX_INDEXES
            && indexes.stream()
                .noneMatch(
                    other -> other.properties().equals(led) && other.name().equals(whole.name()))) {
          indexes.add(
              Index.unbuilt(
                  newIds.getAsInt(), whole.name(), whole.type(), false, mark.carrier(), led));
        }
      }
    }
  }

  void dropIndex(String name) {
    indexes.removeIf(index -> index.name().equals(name));
  }

  Accounts accounts() {
    return accounts;
  }

  /** A backup with no users leaves this cluster's, so that a restore never turns sign-in off. */
  void adopt(long session, Catalog backup) {
    requireFence(session, Catalog.UNLABELLED);
    openAll(session);
    close(backup.fenceOfAll(session));
    labels = backup.labels();
    types = backup.types();
    properties = backup.properties();
    keys.clear();
    keys.addAll(backup.keys());
    formerKeys.clear();
    formerKeys.addAll(backup.formerKeys());
    times.adopt(backup);
    indexes.clear();
    indexes.addAll(backup.indexes());
    uniques.adopt(backup);
    if (!feed.isOn()) {
      setFeed(backup.feed().mode());
    }
    // Only a catalog of an earlier release lacks the secret, and its log must replay as it did.
    if (backup.idSecret() == 0 && idSecret != 0) {
      locks.inherit();
    }
    idSecret = backup.idSecret() == 0 ? idSecret : backup.idSecret();
    firstLocatedEdge = backup.firstLocatedEdge();
    locks.adopt(backup);
    if (!backup.users().isEmpty()) {
      users.clear();
      users.addAll(backup.users());
      teams.clear();
      teams.addAll(backup.teams());
    }
    if (users.equals(backup.users())) {
      accounts = new Accounts(users, teams, backup.access());
    }
  }

  /** The first leader of this release does it, before it opens any session. */
  void keyIds(long secret) {
    if (idSecret == 0 && old.hasNames()) {
      locks.inherit();
    }
    idSecret = idSecret == 0 ? secret : idSecret;
  }

  void locateEdgesFrom(long id) {
    firstLocatedEdge = id;
  }

  void raiseProgress(int id, int percent) {
    indexes.replaceAll(index ->
        index.id() != id || index.populationPercent() >= percent
            ? index
            : index.withProgress(percent));
  }

  /** A write that was planned before this would not list its values (N6). */
  void declareSelective(int id) {
    indexes.replaceAll(
        index -> index.id() == id && index.canBeSelective() ? index.asSelective() : index);
    addedRule = !indexes.equals(old.indexes());
  }

  /** Of two proxies that declare a value, the first wins. */
  void setCommonValue(int id, @Nullable CommonValue common) {
    indexes.replaceAll(index ->
        index.id() == id && index.canHaveCommonValue() && (common == null || index.common() == null)
            ? index.withCommon(common)
            : index);
    addedRule = common != null && !indexes.equals(old.indexes());
  }

  void requireFreeName(String name) {
    boolean ofConstraint =
        old.unique(name) != null || keys.stream().anyMatch(key -> key.name().equals(name));
    if (ofConstraint || indexes.stream().anyMatch(index -> index.name().equals(name))) {
      throw new KeystoneException(
          ErrorCode.SCHEMA_RULE_EXISTS,
          ofConstraint ? GqlStatus.CONSTRAINT_NAME_TAKEN : GqlStatus.INDEX_NAME_TAKEN,
          "An index or constraint named '" + name + "' already exists");
    }
  }

  /**
   * The proxy found the label empty behind this fence. If the fence has gone, that may be untrue.
   */
  private void requireFence(long session, int... closed) {
    if (fences.stream()
        .noneMatch(
            fence -> fence.session() == session && Arrays.stream(closed).allMatch(fence::closes))) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE,
          "The proxy's session expired, or the label came into use, during the schema change");
    }
  }

  private static boolean overlap(int[] some, int[] others) {
    return Arrays.stream(some)
        .anyMatch(one -> Arrays.stream(others).anyMatch(other -> one == other));
  }
}
