package keystone.proxy.access;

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

  public RightsNews(Loop loop, DirectoryAccess directory, TeamLedger teams) {
    this.loop = loop;
    this.directory = directory;
    this.teams = teams;
    this.askedNanos = loop.nowNanos();
  }
}
