package keystone.proxy.management;

import java.util.function.Supplier;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.feed.ArchiveLinks;
import keystone.proxy.locate.Refresher;
import keystone.proxy.system.Administration;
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
  /** Starts work below Cypher, which the caller closes. */
  public Administration administer() {
    return administrations.get();
  }
}
