package keystone.proxy.management;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.VertexId;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Action;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.io.Level;
import keystone.proxy.access.AccountEdit;
import keystone.proxy.access.Audit;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.PolicyChanges;
import keystone.proxy.access.RoleChanges;
import keystone.proxy.access.SchemaRights;
import keystone.proxy.access.TeamChanges;
import keystone.proxy.access.UserChanges;
import keystone.proxy.access.UserSet;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.catalog.CatalogEdit;
import keystone.proxy.catalog.SettingGuard;
import keystone.proxy.management.LastingEffects.Extent;
import keystone.proxy.retry.RetryPolicy;
import keystone.proxy.retry.RetryReason;
import keystone.proxy.retry.WaitEnded;
import keystone.proxy.schema.CatalogCommit;
import keystone.proxy.schema.ExpiryChanges;
import keystone.proxy.schema.KeyRelease;
import keystone.proxy.schema.SchemaChanges;
import keystone.proxy.system.Administration;
import keystone.query.gds.GraphsInUse;
import keystone.query.graph.ChangeFeed;
import keystone.query.graph.Checkpoints;
import keystone.query.graph.ExpiryChange;
import keystone.query.graph.Footprint;
import keystone.query.graph.Management;
import keystone.query.graph.OpenTransaction;
import keystone.query.graph.Policies;
import keystone.query.graph.Roles;
import keystone.query.graph.StatementCost;
import keystone.query.graph.Teams;
import keystone.query.graph.Users;
import keystone.wire.directory.Accounts;
import org.jspecify.annotations.Nullable;

/** A client's changes to the schema, users and teams, within its rights, and with an audit line. */
record ClientManagement(ManagementServices services, Attempt attempt, ClientContext caller)
    implements Management, AccountEdit.Holder {
  static final long CATALOG_POLL_NANOS = MILLISECONDS.toNanos(100);
  private static final int MOST_LOCATOR_POLLS = 100;

  @Override
  public GraphsInUse.Own projectedGraphs() {
    return caller.calls().graphsAmong(services.graphs())
    .new Own(
        caller.identity().idIn(services.directory().latestCatalog()),
        // Its ids change when a second label first hides a key.
        List.of(rights().sight(), attempt.visibility().keysHiddenByMarks()),
        attempt.snapshot().version(),
        attempt::holdBeyondEnd);
  }

  @Override
  public boolean changeSchema(SchemaCommand command) {
    new SchemaRights(rights(), attempt).require(command);
    try (Administration administration = services.administer(caller.lifeline())) {
      return new SchemaChanges(administration, attempt.draft()).add(command);
    }
  }

  @Override
  public void releaseKey(String name) {
    new SchemaRights(rights(), attempt).require(new SchemaCommand.DropConstraint(name, false));
    KeyRelease.demand(name, attempt.catalog(), attempt.draftCatalog());
  }

  @Override
  public void setTimeProperty(String type, String property, long recentWindow) {
    changeTime(
        List.of("setTimeProperty", type, property, recentWindow),
        changes -> changes.setTimeProperty(type, property, recentWindow));
  }

  @Override
  public void changeExpiry(ExpiryChange change) {
    changeTime(List.of(change), changes -> changes.plan(change));
    if (!(change instanceof ExpiryChange.Stop)) {
      rights().deletesEdges(attempt.catalog().types().token(change.type()));
    }
  }

  @Override
  public List<TimeProperty> timeProperties() {
    return attempt.draftCatalog().timeProperties();
  }

  @Override
  public boolean awaitCatalog(Predicate<Catalog> test, Duration timeout) {
    long startNanos = services.loop().nowNanos();
    boolean letGo = false;
    try (Administration administration = services.administer(caller.lifeline())) {
      while (!test.test(administration.catalog())) {
        if (services.loop().nowNanos() - startNanos >= timeout.toNanos()) {
          return false;
        }
        if (attempt.isUntouched()) {
          attempt.releaseSnapshot();
          letGo = true;
        }
        caller.lifeline().sleepForJob(CATALOG_POLL_NANOS);
      }
    }
    if (letGo) {
      throw new WaitEnded();
    }
    awaitLocators();
    return true;
  }

  /** Lookups are exact without them, so a node that is slow to gather is not waited for long. */
  private void awaitLocators() {
    for (int polls = 0; polls < MOST_LOCATOR_POLLS && !services.locators().refresh(); polls++) {
      caller.lifeline().sleepForJob(CATALOG_POLL_NANOS);
    }
  }

  /** Those whose transactions the client may see. */
  UserSet usersShown() {
    return rights().users(Action.SHOW_TRANSACTION, caller.identity().user());
  }

  @Override
  public List<OpenTransaction> transactions() {
    return services.activity().transactions(usersShown(), caller.lifeline());
  }

  @Override
  public List<StatementCost> statementCosts() {
    return services.activity().costsOf(teamShown(), caller.lifeline());
  }

  @Override
  public Map<VertexId, Long> lostConflicts() {
    return services.activity().conflictsOf(teamShown(), caller.lifeline());
  }

  /** Null for all. */
  private @Nullable String teamShown() {
    UserSet users = usersShown();
    return users.others() && users.exceptions().isEmpty() ? null : caller.identity().team();
  }

  @Override
  public boolean terminateTransaction(String id) {
    return once(
        List.of("terminate", id),
        () -> {
          boolean terminated =
              services
                  .activity()
                  .terminate(
                      id,
                      rights().users(Action.TERMINATE_TRANSACTION, caller.identity().user()),
                      caller.lifeline());
          if (terminated) {
            caller.effects().note(Extent.ADMINISTRATIVE_CALL);
            Audit.record(caller.identity(), "terminated the transaction " + id);
          }
          return terminated;
        });
  }

  @Override
  public boolean isAt(Level level) {
    return attempt().isAt(level);
  }

  @Override
  public Users users() {
    return new UserChanges(
        caller.identity(), rights(), services.hashers(), caller.lifeline(), this);
  }

  @Override
  public Policies policies() {
    rights().require(Action.ALL_DBMS_PRIVILEGES, "manage identity providers or the audit");
    return new PolicyChanges(this);
  }

  @Override
  public Roles roles() {
    return new RoleChanges(caller.identity(), rights(), this);
  }

  @Override
  public ChangeFeed feed() {
    return new ClientFeed(this);
  }

  @Override
  public Checkpoints checkpoints() {
    return new ClientCheckpoints(this);
  }

  @Override
  public Teams teams() {
    return new TeamChanges(caller.identity(), rights(), this);
  }

  @Override
  public Accounts accounts() {
    return caller.calls().holds()
        ? attempt.draft().accounts()
        : new Accounts(services.directory().latestCatalog());
  }

  @Override
  public AccessPolicy committedPolicy() {
    return attempt.snapshot().catalog().access();
  }

  @Override
  public void hold(List<?> call, Supplier<AccountEdit> plan) {
    edit(
        call,
        _ -> {
          AccountEdit edit = plan.get();
          return new CatalogEdit(
              List.copyOf(edit.changes()), edit.action(), edit.precondition(), Map.of());
        });
  }

  private void changeTime(List<?> call, Function<ExpiryChanges, CatalogEdit> plan) {
    rights().require(Action.ALL_DBMS_PRIVILEGES, "change the schema");
    edit(
        call,
        draft -> {
          try (Administration administration = services.administer(caller.lifeline())) {
            return plan.apply(
                new ExpiryChanges(administration, caller.lifeline(), draft, attempt::open));
          }
        });
  }

  void edit(List<?> call, Function<CatalogDraft, CatalogEdit> plan) {
    if (!caller.calls().holds()) {
      once(call, () -> commitAtOnce(plan));
      return;
    }
    attempt.checkpoint();
    attempt.charge(Footprint.of(call));
    CatalogEdit edit = caller.calls().hold(call, () -> plan.apply(attempt.draft()));
    attempt.charge(Footprint.of(edit.action()));
    attempt.draft().add(edit);
  }

  private boolean commitAtOnce(Function<CatalogDraft, CatalogEdit> plan) {
    SettingGuard guard = new SettingGuard(services.loop(), services.directory());
    for (RetryPolicy retries = new RetryPolicy(services.loop()); ; ) {
      try (Administration administration = services.administer(caller.lifeline())) {
        Catalog latest = administration.catalog();
        CatalogDraft draft = new CatalogDraft(latest, administration.knownVersion(), latest);
        draft.add(plan.apply(draft));
        CatalogCommit commit =
            new CatalogCommit(
                administration,
                draft,
                guard,
                caller.lifeline(),
                rights(),
                services.activity()::whyBuildFailed);
        caller.publish(draft, commit::publishAlone);
        caller.effects().note(Extent.ADMINISTRATIVE_CALL);
        // The statement goes on.
        caller.lifeline().resume();
        return true;
      } catch (RetryReason rival) {
        retries.pauseAfter(rival, caller.lifeline());
      }
    }
  }

  boolean once(List<?> call, Supplier<Boolean> action) {
    attempt.checkpoint();
    attempt.charge(Footprint.of(call));
    return caller.calls().makeOnce(call, action);
  }

  private Clearance rights() {
    return caller.clearance();
  }
}
