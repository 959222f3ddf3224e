package keystone.query.plan;

import java.util.List;
import java.util.function.Function;
import keystone.cypher.CheckedStatement;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Editions;
import keystone.model.change.Misfits;
import keystone.query.graph.Graph;

/** The plan of a query, or of a stage, for the latest edition of the catalog that it has met. */
public final class Plans {
  private final Editions.Memo<Plan> latest;

  Plans(
      Editions editions,
      Function<Catalog, PlanContext> contexts,
      Function<Builder, List<Binding>> clauses) {
    latest = editions.memo(catalog -> Plan.withPageOrder(() -> contexts.apply(catalog), clauses));
  }

  /** Plans nothing yet. Thread-safe. */
  public static Plans of(CheckedStatement statement, ResolvedQuery resolved, Editions editions) {
    PlanContext.Source source = new PlanContext.Source(statement, resolved, editions);
    return new Plans(
        editions,
        catalog -> new PlanContext(catalog, source),
        builder -> new QueryPlanner(builder).plan(resolved.query()));
  }

  public Plan under(Catalog catalog) {
    return latest.under(catalog);
  }

  /** The plan that a transaction is about to run, once every name that it writes has been made. */
  public Plan readyFor(Graph graph) {
    Plan plan = under(graph.catalog());
    // A new label can change which label identifies a vertex, and so which marks are needed.
    for (NewNames names = plan.newNames(); !names.isEmpty(); names = plan.newNames()) {
      names.createIn(graph);
      plan = under(graph.catalog());
      if (plan.newNames().equals(names)) {
        throw Misfits.refusal();
      }
    }
    if (plan.asksCatalog()) {
      graph.writes().noteCatalogRead();
    }
    return plan;
  }
}
