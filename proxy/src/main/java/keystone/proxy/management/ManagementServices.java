package keystone.proxy.management;

import java.util.function.Supplier;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.feed.ArchiveLinks;
import keystone.proxy.locate.Refresher;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Workers;
import keystone.query.gds.ProjectedGraphs;
import keystone.runtime.Loop;

/** What one loop's administrative calls work through. */
public record ManagementServices(
    Loop loop,
    DirectoryAccess directory,
    ArchiveLinks archive,
    Supplier<Administration> administrations,
    Refresher locators,
    Activity activity,
    ProjectedGraphs graphs,
    Workers hashers) {
  /** Starts a statement's work below Cypher, which ends with it (W19). The caller closes it. */
  public Administration administer(Lifeline statement) {
    Administration work = administrations.get();
    work.lifeline().joinAsHelper(statement);
    return work;
  }

  /** The same for work that has no statement, or must outlive it. */
  public Administration administerDetached() {
    return administrations.get();
  }
}
