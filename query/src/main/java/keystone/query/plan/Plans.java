package keystone.query.plan;

import java.util.List;
import java.util.function.Function;
import keystone.cypher.CheckedStatement;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Editions;
import keystone.model.change.Misfits;
import keystone.query.graph.Graph;
import org.jspecify.annotations.Nullable;

/** The plan of a query, or of a stage, for the latest edition of the catalog that it has met. */
public final class Plans {
  private final Editions editions;
  private final Function<Catalog, PlanContext> contexts;
  private final Function<Builder, List<Binding>> clauses;
  private volatile @Nullable Planned latest;

  private record Planned(long edition, Plan plan) {}

  Plans(
      Editions editions,
      Function<Catalog, PlanContext> contexts,
      Function<Builder, List<Binding>> clauses) {
    this.editions = editions;
    this.contexts = contexts;
    this.clauses = clauses;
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
    long edition = editions.of(catalog);
    Planned planned = latest;
    if (planned == null || planned.edition != edition) {
      planned = new Planned(edition, Plan.withPageOrder(() -> contexts.apply(catalog), clauses));
      latest = planned;
    }
    return planned.plan;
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
