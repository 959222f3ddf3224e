package keystone.proxy.transaction;

import java.util.List;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.User;
import keystone.proxy.access.Audit;
import keystone.proxy.access.Identity;
import keystone.proxy.access.Rights;
import keystone.proxy.access.TeamChanges;
import keystone.proxy.access.UserChanges;
import keystone.query.graph.ExpiryChange;
import keystone.query.graph.Management;
import keystone.query.graph.OpenTransaction;
import keystone.query.graph.Teams;
import keystone.query.graph.Users;
import keystone.wire.directory.SessionCommand;

/** A client's changes to the schema, users and teams, within its rights, and with an audit line. */
record ClientManagement(Lane lane, Attempt attempt, Identity identity, Rights rights)
    implements Management {

  @Override
  public boolean changeSchema(SchemaCommand command) {
    try (Administration administration = lane.administer()) {
      // A build may take hours, and the attempt reads nothing more.
      attempt.view().close();
      boolean changed =
          new SchemaChanges(
                  administration, new UniqueChanges(administration, lane.loop, attempt.lifeline()))
              .apply(command);
      if (changed) {
        Audit.record(identity, "ran " + command);
      }
      return changed;
    }
  }

  @Override
  public void setTimeProperty(String type, String property, long recentWindow) {
    rights.require(User.Role.ADMIN, "change the schema");
    try (Administration administration = lane.administer()) {
      administration.setTimeProperty(type, property, recentWindow);
    }
    Audit.record(identity, "set the time property of " + type + " to " + property);
  }

  @Override
  public void changeExpiry(ExpiryChange change) {
    rights.require(User.Role.ADMIN, "change the schema");
    try (Administration administration = lane.administer()) {
      new ExpiryChanges(administration, lane.loop, attempt.lifeline()).apply(change);
    }
    Audit.record(identity, "ran " + change);
  }

  @Override
  public List<Catalog.TimeProperty> timeProperties() {
    return attempt.catalog().timeProperties();
  }

  @Override
  public List<OpenTransaction> transactions() {
    return lane.shared.roster().list().stream()
        .filter(open -> rights.isAdmin() || open.user().equals(identity.user()))
        .toList();
  }

  @Override
  public boolean terminateTransaction(String id) {
    boolean terminated =
        transactions().stream().anyMatch(open -> open.id().equals(id))
            && lane.shared.roster().terminate(id);
    if (terminated) {
      Audit.record(identity, "terminated the transaction " + id);
    }
    return terminated;
  }

  @Override
  public Users users() {
    return new UserChanges(identity, lane.latestCatalog(), lane.shared.workers(), this::change);
  }

  @Override
  public Teams teams() {
    return new TeamChanges(identity, lane.latestCatalog(), this::change);
  }

  private void change(SessionCommand command) {
    // A statement that changes its own user's password must not fail for that.
    attempt.keepRights();
    try (Administration administration = lane.administer()) {
      administration.change(command);
    }
  }
}
