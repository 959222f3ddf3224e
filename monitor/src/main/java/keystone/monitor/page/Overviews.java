package keystone.monitor.page;

import java.util.List;
import java.util.stream.Collectors;
import keystone.model.access.Action;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.proxy.ProxyServer;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.TeamUsage;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.system.Administration;
import keystone.query.PreparedStatement;
import keystone.query.graph.StatementCost;
import keystone.runtime.Durations;
import keystone.runtime.Fiber;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what one user may see. Only an administrator learns which machine holds what, or what
 * other teams do.
 */
record Overviews(ProxyServer proxy, Surveyor surveyor) {
  private static final int TEAMS_SHOWN = 10;
  private static final int STATEMENTS_SHOWN = 20;

  /**
   * One refresh of the page.
   *
   * @param user empty in a cluster without users
   * @param teams the busiest first
   */
  record Overview(
      String user,
      List<IndexRow> indexes,
      Latency latency,
      List<TeamUsage> teams,
      List<StatementCost> statements,
      @Nullable Survey cluster) {}

  record IndexRow(String name, String on, int percent) {}

  /** This proxy's histograms since it started, in the buckets of {@link Durations}. */
  record Latency(long atMillis, double[] boundsSeconds, long[] reads, long[] writes) {}

  /** Blocks a fiber of the proxyLoop. */
  Overview gather(ProxyLoop proxyLoop, Identity identity) {
    Catalog catalog;
    try (Administration administration = proxyLoop.administer()) {
      catalog = administration.catalog();
    }
    Clearance rights = Clearance.of(identity, catalog);
    rights.admit(PreparedStatement.Kind.READ);
    boolean admin = rights.uses(Action.ALL_DBMS_PRIVILEGES, "see the cluster");
    return new Overview(
        identity.user(),
        catalog.declaredIndexes().stream()
            .filter(_ -> rights.uses(Action.SHOW_INDEX, "see the indexes"))
            .map(index -> index(index, catalog))
            .toList(),
        latency(proxyLoop),
        proxy.teamUsage().stream()
            .filter(usage -> admin || usage.team().equals(identity.team()))
            .limit(TEAMS_SHOWN)
            .toList(),
        proxyLoop.statementCosts(admin ? null : identity.team()).stream()
            .limit(STATEMENTS_SHOWN)
            .toList(),
        admin ? Fiber.await(surveyor.survey()) : null);
  }

  private Latency latency(ProxyLoop own) {
    Durations writes = new Durations();
    Durations reads =
        Fiber.await(
            ProxyLoop.visit(
                proxy.proxyLoops(),
                new Durations(),
                (sum, proxyLoop) -> {
                  sum.add(proxyLoop.outcomes().reads());
                  writes.add(proxyLoop.outcomes().writes());
                }));
    return new Latency(
        own.loop().epochMillis(), Durations.boundsSeconds(), reads.counts(), writes.counts());
  }

  private static IndexRow index(Index index, Catalog catalog) {
    String properties =
        index.properties().stream()
            .map(catalog.properties()::name)
            .collect(Collectors.joining(", "));
    String names = String.join("|", catalog.subjectsOf(index));
    String pattern = index.onEdges() ? "[:" + names + "]" : "(:" + names + ")";
    return new IndexRow(index.name(), pattern + " " + properties, index.populationPercent());
  }
}
