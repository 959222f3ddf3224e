package keystone.proxy.management;

import java.util.function.Supplier;
import keystone.proxy.access.Audit;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.Identity;
import keystone.proxy.access.RightsWatch;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.Caller;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.feed.Author;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Management;
import keystone.wire.directory.AccountChange;
import keystone.wire.directory.SessionCommand;

/** The client's side of a transaction, which outlives each {@link Attempt}. */
public record ClientContext(
    ManagementServices services,
    Identity identity,
    Author author,
    Lifeline lifeline,
    RightsWatch rights,
    AdministrativeCalls calls,
    LastingEffects effects)
    implements Caller {
  @Override
  public Author author() {
    return author.withUserId(userId());
  }

  String userId() {
    return identity.idIn(services.directory().latestCatalog());
  }

  @Override
  public Clearance clearance() {
    return rights.clearance();
  }

  @Override
  public void reviewRights() {
    rights.review();
  }

  @Override
  public Management management(Attempt attempt) {
    return new ClientManagement(services, attempt, this);
  }

  /** Runs a draft's commit, with its audit lines, and returns the version. */
  public long publish(CatalogDraft draft, Supplier<Long> commit) {
    long version = Audit.recording(identity, draft.actions(), commit);
    for (SessionCommand change : draft.changes()) {
      if (change instanceof AccountChange.ReplaceUser user) {
        rights.excuse(user);
      }
    }
    return version;
  }
}
