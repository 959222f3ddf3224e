package keystone.proxy.access;

import static keystone.proxy.access.Rights.forbidden;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.access.Action;
import keystone.model.access.Privilege.Target;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.access.Reliance.Need;
import keystone.query.PreparedStatement;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.Visibility;
import keystone.query.result.UnknownName;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's rights, and all that it has needed them for, so that other rights can be held
 * against what it has already done. Whatever it reads or writes, by any path, is noted here, for
 * the audit too.
 *
 * <p>Its first use after any wait reviews the rights, so nobody can act on those from before the
 * wait. Any use may therefore block, or throw because a right that was needed has gone.
 */
public final class Clearance {
  private static final Set<String> SETTING_PASSWORDS =
      Set.of("keystone.changePassword", "keystone.setUser");

  /** What a statement in batches shares with each of them. */
  private static final class Standing {
    Principal principal = Principal.UNLIMITED;
    int changes;
    int namesFound = Integer.MAX_VALUE;

    /** Of the statements that were answered and the batches that ended. No replay undoes those. */
    final Reliance settled = new Reliance();
  }

  /** What keeps it up to date. */
  interface Watch {
    /** For rights that never change. */
    Watch NONE = () -> {};

    void reviewAfterWait();
  }

  Watch watch = Watch.NONE;

  private final Standing standing;

  /** Of the current try of the current statement. */
  private final Reliance unsettled = new Reliance();

  private @Nullable AuditedAccess audited;

  public Clearance() {
    this(new Standing());
  }

  private Clearance(Standing standing) {
    this.standing = standing;
  }

  /** For a request that is no transaction. Throws if the identity no longer holds. */
  public static Clearance of(Identity identity, Catalog catalog) {
    Clearance clearance = new Clearance();
    clearance.standing.principal = new Principals().of(identity, catalog);
    return clearance;
  }

  /** Takes these rights in place of the former, or throws if they do not cover what was needed. */
  void renew(Principal current, Catalog catalog) {
    Principal former = standing.principal;
    if (!current.equals(former)) {
      standing.settled.requireKept(former.rights, current.rights, catalog);
      unsettled.requireKept(former.rights, current.rights, catalog);
      standing.principal = current;
      standing.changes++;
    }
  }

  /** Comes after work whose outcome the client has, or will get. */
  public void settle() {
    standing.settled.addAll(unsettled);
    unsettled.clear();
  }

  /** Comes before another try of the current statement, which needs anew whatever it does. */
  public void forgetNeeds() {
    unsettled.clear();
  }

  /** For the statement's next batch, which answers for all that the statement has done so far. */
  public Clearance forBatch() {
    // A later batch may read anything, and would take what has been hidden since for absent.
    unsettled.read.add(Target.NODE, ReadSpec.ANY_LABEL);
    unsettled.read.add(Target.RELATIONSHIP, ReadSpec.ANY_LABEL);
    settle();
    return new Clearance(standing);
  }

  /** Has every batch of a statement go by the names that the statement found. */
  public void shareNamesFound(int names) {
    standing.namesFound = names;
  }

  /** Takes those that a statement or a batch has found itself. */
  public int namesFound(int names) {
    return Math.min(names, standing.namesFound);
  }

  /** Comes before what cannot be undone. Throws unless the user may still do all that it did. */
  public void requireKept() {
    watch.reviewAfterWait();
  }

  Principal principal() {
    requireKept();
    return standing.principal;
  }

  /** Null while nothing is audited. */
  @Nullable AuditedAccess audited() {
    requireKept();
    return audited;
  }

  void auditBy(@Nullable AuditedAccess rules) {
    audited = rules;
  }

  /** How often its rights have changed. */
  public int changes() {
    requireKept();
    return standing.changes;
  }

  public List<String> roles() {
    return principal().rights.roles();
  }

  /**
   * Throws if the user may run no such statement. One that only changes users or the like needs no
   * access to the database, and anyone may change its own password.
   */
  public void admit(PreparedStatement statement) {
    Set<String> calls = statement.onlySystemChanges();
    if (calls.isEmpty()
        || (principal().rights.mustChangePassword() && !SETTING_PASSWORDS.containsAll(calls))) {
      // A change of expiry counts as a write, but has its own privilege.
      boolean manages =
          statement.isCommand() && principal().rights.allows(Action.ALL_DBMS_PRIVILEGES);
      admit(manages ? PreparedStatement.Kind.ADMINISTRATIVE : statement.kind());
    }
  }

  /** Throws if the user may only read, and so has no business with its team's idempotency keys. */
  public void admitKey() {
    if (!principal().managesSome) {
      admit(PreparedStatement.Kind.WRITE);
    }
  }

  /** Throws if the user may run no statement of this kind on the database. */
  public void admit(PreparedStatement.Kind kind) {
    if (principal().rights.mustChangePassword()) {
      throw new KeystoneException(
          ErrorCode.PASSWORD_EXPIRED,
          "This user must change its password first: ALTER CURRENT USER SET PASSWORD FROM 'old' TO 'new'");
    }
    if (!principal().hasAccess) {
      throw forbidden("access the database");
    }
    if (!principal().writesSome
        && (kind == PreparedStatement.Kind.WRITE || kind == PreparedStatement.Kind.READ_WRITE)) {
      throw forbidden("write");
    }
  }

  /** Throws unless the user has a privilege, saying what it may not do. */
  public void require(Action action, String what) {
    if (!uses(action, what)) {
      throw forbidden(what);
    }
  }

  void require(String what, Predicate<Rights> need) {
    require(what, what, need);
  }

  /** Needs with the same key are the same. */
  void require(Object key, String what, Predicate<Rights> need) {
    if (!uses(key, new Need(what, need))) {
      throw forbidden(what);
    }
  }

  /** Whether the user has a privilege. If so, the transaction now needs it. */
  public boolean uses(Action action, String what) {
    return uses(action, new Need(what, rights -> rights.allows(action)));
  }

  private boolean uses(Object key, Need need) {
    boolean met = need.isMet().test(principal().rights);
    if (met) {
      unsettled.needs.put(key, need);
    }
    return met;
  }

  /** Those on whom the user has a privilege, and itself. The transaction now needs that. */
  public UserSet users(Action action, String self) {
    Rights held = principal().rights;
    boolean others = held.allows(action);
    require(
        List.of(action, principal()),
        action.words().toLowerCase(Locale.ROOT) + "s of those users any longer",
        rights ->
            Stream.concat(held.names(Target.USER), rights.names(Target.USER))
                .allMatch(
                    user -> rights.allowsOnUser(action, user) || !held.allowsOnUser(action, user)));
    return new UserSet(
        others,
        Stream.concat(Stream.of(self), held.names(Target.USER))
            .filter(user -> others != (user.equals(self) || held.allowsOnUser(action, user)))
            .toList());
  }

  /** Equal for as long as the user may see the same. */
  public Object sight() {
    return principal().readsAll ? Rights.ALL : principal().rights;
  }

  public Visibility visibility(Catalog catalog) {
    return principal().readsAll ? Visibility.ALL : principal().graph(catalog);
  }

  /** For a statement that began when there were so many names of properties. */
  public Visibility visibility(Catalog catalog, int namesFound) {
    return principal().readsAll ? Visibility.ALL : principal().graph(catalog).asFound(namesFound);
  }

  /** Whether a rival could change what the user may see or write of a vertex, by relabelling it. */
  public boolean testsLabelWithoutKey(Catalog catalog) {
    return principal().testsLabelWithoutKey(catalog);
  }

  /** Starts a read of the part of a graph that the user may see. */
  public Read open(RawGraph graph, ReadSpec spec, ReadInput input, Guess guess) {
    AuditedAccess audit = audited();
    ReadScope scope = new ReadScope(this, graph.catalog());
    scope.of(spec, input);
    Read visible = openAgain(graph, spec, input, guess);
    return audit == null ? visible : scope.withEnds(spec, input, visible);
  }

  /** Repeats a read that {@link #open} has noted, for a check that gives the user no rows. */
  public Read openAgain(RawGraph graph, ReadSpec spec, ReadInput input, Guess guess) {
    return principal().readsAll
        ? graph.storage().open(spec, input, guess)
        : new ReadFilter(principal().graph(graph.catalog()).asFound(graph.namesFound()), graph)
            .open(spec, input, guess);
  }

  /** Whether part of the graph is hidden from the user. */
  public boolean isLimited() {
    return !principal().readsAll;
  }

  /**
   * Whether a write that the user cannot see could have a key in common with a read (W51).
   *
   * @param namesLabels whether the keys of properties name their labels and types
   */
  public boolean mayMeetHiddenWrites(
      ReadSpec spec, ReadInput input, Catalog catalog, boolean namesLabels) {
    return isLimited()
        && ((spec.isScan() && !namesLabels)
            || !principal().graph(catalog).showsAllAround(spec, input));
  }

  /**
   * Starts a read for a check that keeps the graph sound. One of a constraint's entries tells the
   * user nothing unless it {@link #isRefusedBy} that constraint.
   */
  public Read openUnfiltered(RawGraph graph, ReadSpec spec, ReadInput input, Guess guess) {
    AuditedAccess audit = audited();
    ReadScope scope = new ReadScope(this, graph.catalog());
    if (!(spec instanceof ReadSpec.Fetch && UniqueEntries.isEntry(input.vertices().label(0)))) {
      scope.of(spec, input);
    }
    Read all = graph.storage().open(spec, input, guess);
    return audit == null ? all : scope.withEnds(spec, input, all);
  }

  public void isRefusedBy(Unique constraint, Catalog catalog) {
    new ReadScope(this, catalog).entries(constraint);
  }

  /** Comes before the answer to a scan that goes round {@link #open}. */
  public void scans(ReadSpec scan, Catalog catalog) {
    new ReadScope(this, catalog).of(scan, ReadInput.NONE);
  }

  /** The same for one that may give anything that is visible. */
  public void readsEverything(Catalog catalog) {
    new ReadScope(this, catalog).everything();
  }

  /** Comes before a statement that matches these labels, and reads these names without tokens. */
  public void readsNames(BitSet labels, List<UnknownName> unknown, Catalog catalog) {
    new ReadScope(this, catalog).named(labels, unknown);
  }

  /** Comes before edges of a type, or of any, are deleted without being read. */
  public void deletesEdges(int type) {
    noteWrite(Target.RELATIONSHIP, type, null);
  }

  /** The token may stand for any label or type. */
  void noteRead(Target target, int token, IntPredicate properties, Catalog catalog) {
    AuditedAccess audit = audited();
    unsettled.read.add(target, token);
    if (audit != null) {
      audit.reading(target, token, properties, visibility(catalog), catalog);
    }
  }

  /** Nothing has that name, so no right decides the answer. */
  void noteRead(UnknownName name) {
    AuditedAccess audit = audited();
    if (audit != null) {
      audit.reading(name);
    }
  }

  /**
   * For a read whose rows will tell their labels. The audit can wait for those, but the read keeps
   * the rights that it was opened with.
   */
  void expectAnyLabel() {
    unsettled.read.add(Target.NODE, ReadSpec.ANY_LABEL);
  }

  /** Null stands for all properties. */
  void noteWrite(Target target, int token, @Nullable PropertyMap properties) {
    AuditedAccess audit = audited();
    unsettled.written.add(target, token);
    if (audit != null) {
      audit.writing(target, token, properties);
    }
  }
}
