package keystone.proxy.transaction;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.catalog.User;
import keystone.proxy.access.AccountEdit;
import keystone.proxy.access.Audit;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.Passwords;
import keystone.proxy.access.TeamChanges;
import keystone.proxy.access.UserChanges;
import keystone.proxy.cluster.StaleSnapshot;
import keystone.proxy.transaction.LastingEffects.Extent;
import keystone.query.graph.ExpiryChange;
import keystone.query.graph.Footprint;
import keystone.query.graph.Management;
import keystone.query.graph.OpenTransaction;
import keystone.query.graph.Teams;
import keystone.query.graph.Users;
import keystone.wire.directory.Accounts;

/** A client's changes to the schema, users and teams, within its rights, and with an audit line. */
record ClientManagement(Lane lane, Attempt attempt, Caller caller)
    implements Management, AccountEdit.Holder {

  @Override
  public boolean changeSchema(SchemaCommand command) {
    try (Administration administration = lane.administer()) {
      return new SchemaChanges(administration, attempt.draft()).add(command);
    }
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
  }

  @Override
  public List<TimeProperty> timeProperties() {
    return attempt.draftCatalog().timeProperties();
  }

  @Override
  public List<OpenTransaction> transactions() {
    boolean all = rights().seesOthers();
    return lane.shared.roster().list().stream()
        .filter(open -> all || open.user().equals(caller.identity().user()))
        .toList();
  }

  @Override
  public boolean terminateTransaction(String id) {
    return once(
        List.of("terminate", id),
        () -> {
          boolean terminated =
              transactions().stream().anyMatch(open -> open.id().equals(id))
                  && lane.shared.roster().terminate(id);
          if (terminated) {
            caller.effects().note(Extent.ADMINISTRATIVE_CALL);
            Audit.record(caller.identity(), "terminated the transaction " + id);
          }
          return terminated;
        });
  }

  @Override
  public Users users() {
    return new UserChanges(
        caller.identity(),
        rights(),
        password -> lane.shared.hashers().call(() -> Passwords.hash(password), attempt.lifeline()),
        this);
  }

  @Override
  public Teams teams() {
    return new TeamChanges(caller.identity(), rights(), this);
  }

  @Override
  public Accounts accounts() {
    return caller.calls().holds() ? attempt.draft().accounts() : new Accounts(lane.latestCatalog());
  }

  @Override
  public void hold(List<?> call, Supplier<AccountEdit> plan) {
    edit(
        call,
        _ -> {
          AccountEdit edit = plan.get();
          return new CatalogEdit(edit.change(), edit.deed());
        });
  }

  private void changeTime(List<?> call, Function<ExpiryChanges, CatalogEdit> plan) {
    rights().require(User.Role.ADMIN, "change the schema");
    edit(
        call,
        draft -> {
          try (Administration administration = lane.administer()) {
            return plan.apply(
                new ExpiryChanges(administration, attempt.lifeline(), draft, attempt::open));
          }
        });
  }

  private void edit(List<?> call, Function<CatalogDraft, CatalogEdit> plan) {
    if (!caller.calls().holds()) {
      once(call, () -> commitAtOnce(plan));
      return;
    }
    attempt.checkpoint();
    attempt.charge(Footprint.of(call.toString()));
    attempt.draft().add(caller.calls().hold(call, () -> plan.apply(attempt.draft())));
  }

  private boolean commitAtOnce(Function<CatalogDraft, CatalogEdit> plan) {
    SettingGuard guard = new SettingGuard(lane.loop, lane.directory);
    for (Retries retries = new Retries(lane.loop, attempt.lifeline()); ; ) {
      try (Administration administration = lane.administer()) {
        Catalog latest = administration.catalog();
        CatalogDraft draft = new CatalogDraft(latest, administration.knownVersion(), latest);
        draft.add(plan.apply(draft));
        CatalogCommit commit =
            new CatalogCommit(administration, draft, guard, attempt.lifeline(), () -> {});
        caller.publish(draft, commit::publishAlone);
        caller.effects().note(Extent.ADMINISTRATIVE_CALL);
        // The statement goes on.
        attempt.lifeline().resume();
        return true;
      } catch (StaleSnapshot rival) {
        retries.pauseAfter(rival);
      }
    }
  }

  private boolean once(List<?> call, Supplier<Boolean> action) {
    attempt.checkpoint();
    attempt.charge(Footprint.of(call.toString()));
    return caller.calls().makeOnce(call, action);
  }

  private Clearance rights() {
    return caller.rights().clearance;
  }
}
