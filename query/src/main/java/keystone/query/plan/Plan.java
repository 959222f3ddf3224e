package keystone.query.plan;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import keystone.model.catalog.Catalog;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Step;
import keystone.query.read.ScanStep;
import keystone.query.read.VertexRead;
import keystone.query.relational.ProjectStep;
import keystone.query.relational.SliceStep;
import keystone.query.result.UnknownName;

/**
 * A query, ready to run under one edition of the catalog. Immutable once made.
 *
 * @param ranks neighbouring rows come in no fixed order if these are equal, and none is null
 * @param parameters their names, in the order of the run's first constants
 * @param inputs for a stage, the slots of its input that it reads
 * @param paging what its pages need of that input
 * @param asksCatalog whether it may learn from the catalog alone what a rival can change
 * @param matchedLabels the identifying labels that the labelled nodes of its patterns may bind
 * @param subqueries for EXPLAIN, the pipelines within each step's expressions
 */
public record Plan(
    Pipeline pipeline,
    List<Evaluator> columns,
    List<Evaluator> ranks,
    List<String> parameters,
    int constantCount,
    BitSet inputs,
    Demand.Paging paging,
    boolean asksCatalog,
    BitSet matchedLabels,
    NewNames newNames,
    List<UnknownName> unknownNames,
    Map<Step, List<Pipeline>> subqueries) {

  /**
   * Like {@link #of}, but no index, constraint or release of a key changes the order of its pages.
   */
  static Plan withPageOrder(
      Supplier<PlanContext> contexts, Function<Builder, List<Binding>> clauses) {
    Function<Routes, Plan> along =
        routes -> {
          PlanContext context = contexts.get();
          context.routes = routes;
          return of(context, clauses);
        };
    Routes indexed = Routes.withoutPages();
    Plan plan = along.apply(indexed);
    if (!indexed.arePaged()) {
      return plan;
    }
    if (indexed.metFormerKey()) {
      indexed = new Routes(false);
      plan = along.apply(indexed);
    }
    Routes plain = new Routes(true);
    var _ = along.apply(plain);
    Routes detoured = indexed.keepingOrderOf(plain);
    return detoured == null ? plan : along.apply(detoured);
  }

  /** Makes the plan of some clauses, which return their columns. */
  static Plan of(PlanContext context, Function<Builder, List<Binding>> clauses) {
    Builder builder = new Builder(context, null, new Scope(Map.of(), Map.of()));
    List<Binding> columns = clauses.apply(builder);

    Demand demand =
        new Demand(columns.isEmpty() ? Demand.Duplicates.IGNORED : Demand.Duplicates.KEPT);
    demand.page(context.paging);
    for (Binding column : columns) {
      column.value().require(demand);
      if (column instanceof Binding.Vertex vertex) {
        bringWholeRows(builder, vertex);
      }
    }
    // What a statement writes may depend on the order of its rows.
    List<Evaluator> ranks =
        context.writes || context.hasSlice || columns.isEmpty() ? Builder.NO_TIES : builder.ranks;
    ranks.forEach(rank -> rank.require(demand));
    builder.pipeline.require(demand);
    BitSet inputs = new BitSet();
    Arrays.stream(demand.liveSlots()).forEach(inputs::set);
    return new Plan(
        builder.pipeline,
        columns.stream().map(Binding::value).toList(),
        ranks,
        context.parameters,
        context.constantCount(),
        inputs,
        demand.paging(),
        context.asksCatalog(),
        context.matchedLabels,
        context.newNames,
        context.unknownNames(),
        context.subqueries);
  }

  /** The names that it reads and the catalog lacks. A statement may make some as it runs. */
  public List<UnknownName> warnings(Catalog now) {
    return unknownNames.isEmpty()
        ? unknownNames
        : unknownNames.stream().filter(name -> name.isMissingFrom(now)).toList();
  }

  /** Saves a returned vertex a round, if it is looked up by key or scanned just before the end. */
  private static void bringWholeRows(Builder builder, Binding.Vertex vertex) {
    VertexRead read = builder.context.lookups.get(vertex.slot());
    VertexRead scanned = builder.findRead(vertex.slot());
    for (Step step : builder.pipeline.steps().reversed()) {
      if (scanned != null && step instanceof ScanStep scan && scan.reads(scanned)) {
        read = scanned;
      }
      if (!(step instanceof SliceStep || step instanceof ProjectStep)) {
        break;
      }
    }
    if (read != null) {
      read.rememberWholeRows();
    }
  }
}
