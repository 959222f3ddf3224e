package keystone.proxy.access;

import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.proxy.admission.TeamLedger;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.runtime.Loop;

/** What one loop has heard of users and teams, and how old that may be. */
public final class RightsNews {
  final Loop loop;
  final DirectoryAccess directory;
  final TeamLedger teams;
  final Principals principals = new Principals();

  /** Every change of users that was acknowledged before this time has reached the process. */
  long askedNanos;

  private List<AuditRule> rules = List.of();
  private long rulesVersion = -1;

  public RightsNews(Loop loop, DirectoryAccess directory, TeamLedger teams) {
    this.loop = loop;
    this.directory = directory;
    this.teams = teams;
    this.askedNanos = loop.nowNanos();
  }

  List<AuditRule> auditRules(Catalog latest) {
    if (rulesVersion != latest.version()) {
      rulesVersion = latest.version();
      rules = AuditRule.of(latest);
    }
    return rules;
  }
}
