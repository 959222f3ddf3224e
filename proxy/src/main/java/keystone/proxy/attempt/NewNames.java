package keystone.proxy.attempt;

import keystone.model.catalog.Catalog;
import keystone.proxy.catalog.CatalogLimits;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.SessionCommand;

/** Has the directory make tokens for an attempt. They stay, whatever becomes of the attempt. */
record NewNames(
    Attempt attempt, AttemptCatalog catalog, DirectoryAccess directory, Lifeline lifeline) {
  void make(SessionCommand.MakeTokens names) {
    attempt.requireUpToDate();
    attempt.writeGuard().naming(names);
    CatalogLimits.check(names, directory.latestCatalog());
    attempt.inputs().noteNewNames();
    directory.call(names, lifeline).orThrow();
    Catalog latest = directory.latestCatalog();
    // Nothing in a checkpoint has a name that is made later.
    if (!attempt.snapshot().isOfCheckpoint()) {
      catalog.learnNames(latest);
    }
  }
}
