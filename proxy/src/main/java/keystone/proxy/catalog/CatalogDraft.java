package keystone.proxy.catalog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import keystone.directory.state.CatalogPreview;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.catalog.Unique;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.retry.StaleSnapshot;
import keystone.query.graph.Read;
import keystone.wire.directory.AccountChange;
import keystone.wire.directory.Accounts;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.UniqueCommand;

/**
 * The changes of the schema, expiry, users and teams that one attempt has made. Only that attempt
 * sees them, until its commit publishes them (C7).
 */
public final class CatalogDraft {
  private static final int MAX_EDITS = 20_000;

  private final Catalog base;
  private final long version;
  private final Accounts accounts;
  private final List<CatalogEdit> edits = new ArrayList<>();
  private final List<SessionCommand> changes = new ArrayList<>();
  private final Set<Integer> awaitedBuilds = new TreeSet<>();
  private final List<Judged> judged = new ArrayList<>();
  private final List<Rival> rivals = new ArrayList<>();
  private Catalog catalog;
  private int lastId;

  /** An edit whose judgement must not see what the draft had expired before it. */
  private record Judged(int type, CatalogEdit.Verdict verdict, Catalog before, int firstChange) {}

  /** Another commit, which has a type closed in order to set its expiry. */
  public record Rival(TimeProperty time, SessionCommand.OpenFence opening) {}

  /** Starts from the catalog of a version, with the names, users and teams of one no older. */
  public CatalogDraft(Catalog base, long version, Catalog named) {
    this.base = base;
    this.version = version;
    this.catalog = base.withNamesOf(named);
    this.accounts = new Accounts(named);
    this.lastId =
        IntStream.concat(
                base.indexes().stream().mapToInt(Index::id),
                base.uniques().stream().mapToInt(Unique::id))
            .max()
            .orElse(0);
  }

  /** The committed catalog that it started from. */
  public Catalog base() {
    return base;
  }

  /** With the changes so far, but for those of users and teams. */
  public Catalog catalog() {
    return catalog;
  }

  public Accounts accounts() {
    return accounts;
  }

  /** Takes in the names of a later catalog, and returns {@link #catalog}. */
  public Catalog learnNames(Catalog later) {
    catalog = catalog.withNamesOf(later);
    return catalog;
  }

  /**
   * Throws if the directory would refuse it. Only a refused schema command leaves the draft fit for
   * use.
   */
  public void add(CatalogEdit edit) {
    if (edits.size() == MAX_EDITS) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "A transaction may make at most "
              + MAX_EDITS
              + " changes of users, teams, expiry and the schema");
    }
    if (!edit.precondition().test(base)) {
      throw new KeystoneException(
          ErrorCode.CONFLICT,
          "Someone else has just changed that setting. Nothing was applied; retry");
    }
    edit.verdicts()
        .forEach((type, verdict) -> judged.add(new Judged(type, verdict, catalog, changes.size())));
    edit.changes().forEach(this::apply);
    edits.add(edit);
  }

  /** Has the commit outdate a rival and open its fence, in place of waiting for that (E7). */
  public void displace(Rival rival) {
    rivals.add(rival);
    catalog = CatalogPreview.after(catalog, rival.opening, lastId, version);
  }

  public List<Rival> rivals() {
    return rivals;
  }

  /** Has the commit wait for a constraint that another transaction has declared. */
  public void awaitBuild(int id) {
    awaitedBuilds.add(id);
  }

  /** Whether a commit has nothing to do for it. */
  public boolean isEmpty() {
    return edits.isEmpty() && awaitedBuilds.isEmpty();
  }

  /** Whether its commit may first have to build a constraint, or close a label. */
  public boolean changesConstraints() {
    return !awaitedBuilds.isEmpty()
        || changes.stream()
            .anyMatch(change ->
                change instanceof UniqueCommand.DeclareUnique
                    || change instanceof SessionCommand.DeclareKey
                    || change instanceof SessionCommand.DropKey);
  }

  public List<SessionCommand> changes() {
    return changes;
  }

  public Set<Integer> awaitedBuilds() {
    return awaitedBuilds;
  }

  public List<String> actions() {
    return edits.stream().map(CatalogEdit::action).toList();
  }

  /** Whether every edit's precondition holds of a committed catalog. */
  public boolean suits(Catalog committed) {
    return edits.stream().allMatch(edit -> edit.precondition().test(committed));
  }

  /** Of each edit after the first so many, what a replay must find the same. */
  public List<?> targetsAfter(int count) {
    return edits.subList(count, edits.size()).stream().map(CatalogEdit::target).toList();
  }

  public boolean hasVerdicts() {
    return !judged.isEmpty();
  }

  /** The types whose stored times can rule it out. */
  public List<Integer> judgedTypes() {
    return judged.stream()
        .map(Judged::type)
        .filter(type -> type != Catalog.UNKNOWN)
        .distinct()
        .sorted()
        .toList();
  }

  /** What to commit. Throws if what has been written since the calls rules it out. */
  public List<SessionCommand> judgedBy(BiFunction<ReadSpec, ReadInput, Read> latest) {
    List<SessionCommand> revised = new ArrayList<>(changes);
    for (Judged each : judged) {
      Collections.copy(
          revised.subList(each.firstChange, revised.size()),
          each.verdict.on((spec, input) -> latest.apply(spec.withoutExpired(each.before), input)));
    }
    return revised;
  }

  private void apply(SessionCommand change) {
    if (change instanceof AccountChange ofAccount) {
      accounts.apply(ofAccount);
      changes.add(change);
      return;
    }
    CatalogLimits.check(change, catalog);
    try {
      catalog = CatalogPreview.after(catalog, change, lastId + 1, version);
    } catch (KeystoneException e) {
      // A closed type is waited for, as by a write.
      throw e.code() == ErrorCode.CONFLICT
          ? new StaleSnapshot(e.code(), String.valueOf(e.getMessage()))
          : e;
    }
    lastId += change instanceof IndexCommand.CreateIndex index ? index.labelsOrTypes().size() : 1;
    if (change instanceof UniqueCommand.DropUnique drop) {
      awaitedBuilds.remove(drop.id());
      if (base.unique(drop.id()) == null) {
        // The draft's own, which need not be built now.
        String name = requireNonNull(catalog.unique(drop.id())).name();
        changes.removeIf(
            each -> each instanceof UniqueCommand.DeclareUnique own && own.name().equals(name));
        return;
      }
    }
    changes.add(change);
  }
}
