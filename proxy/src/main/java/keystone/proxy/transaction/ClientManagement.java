package keystone.proxy.transaction;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import keystone.cypher.ast.SchemaCommand;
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
      // A build may take hours, and the attempt reads nothing more.
      attempt.view().close();
      SchemaChanges changes =
          new SchemaChanges(
              administration, new UniqueChanges(administration, lane.loop, attempt.lifeline()));
      boolean changed =
          Audit.recording(
              caller.identity(),
              List.of("ran " + command),
              () -> changes.apply(command),
              made -> made);
      if (changed) {
        caller.effects().note(Extent.SCHEMA_COMMAND);
      }
      return changed;
    }
  }

  @Override
  public void setTimeProperty(String type, String property, long recentWindow) {
    changeAtOnce(
        List.of("setTimeProperty", type, property, recentWindow),
        "set the time property of " + type + " to " + property,
        administration -> {
          administration.setTimeProperty(type, property, recentWindow, attempt.lifeline());
          return () -> {};
        });
  }

  @Override
  public void changeExpiry(ExpiryChange change) {
    changeAtOnce(
        List.of(change),
        "ran " + change,
        administration -> new ExpiryChanges(administration, attempt.lifeline()).apply(change));
  }

  @Override
  public List<TimeProperty> timeProperties() {
    return attempt.catalog().timeProperties();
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
    return caller.calls().holds()
        ? caller.calls().accounts(attempt.catalog())
        : new Accounts(lane.latestCatalog());
  }

  @Override
  public void hold(List<?> call, Supplier<AccountEdit> edit) {
    if (!caller.calls().holds()) {
      once(call, () -> commitAtOnce(edit));
      return;
    }
    attempt.checkpoint();
    attempt.charge(Footprint.of(call));
    caller.calls().hold(call, edit, attempt.catalog());
  }

  private boolean commitAtOnce(Supplier<AccountEdit> edit) {
    for (Retries retries = new Retries(lane.loop, attempt.lifeline()); ; ) {
      try {
        new AccountCommit(lane, caller, List.of(edit.get())).publishAlone();
        caller.effects().note(Extent.ADMINISTRATIVE_CALL);
        return true;
      } catch (StaleSnapshot rival) {
        retries.pauseAfter(rival);
      }
    }
  }

  /** The change returns what is left to wait for once it has been made. */
  private void changeAtOnce(List<?> call, String deed, Function<Administration, Runnable> change) {
    rights().require(User.Role.ADMIN, "change the schema");
    once(
        call,
        () -> {
          try (Administration administration = lane.administer()) {
            Runnable rest =
                Audit.recording(
                    caller.identity(), List.of(deed), () -> change.apply(administration));
            caller.effects().note(Extent.ADMINISTRATIVE_CALL);
            rest.run();
            return true;
          }
        });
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
