package keystone.query.plan;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import keystone.cypher.Optimisation;
import keystone.model.catalog.Catalog;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Constants;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.NameLookup;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Profile;
import keystone.query.execution.Replanned;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import keystone.query.expression.DynamicNames;
import keystone.query.graph.Footprint;

/**
 * Runs a MATCH, a CREATE or a MERGE that is planned only when its rows have come: once for each
 * combination of labels and types that they give, under the catalog as it then is. So keys, indexes
 * and rights apply as if the names had been written out. The caller puts the results back in order.
 */
final class DynamicClauseStep extends StreamingStep implements Replanned {
  /** Which rows with the same names are run together. */
  enum Grouping {
    ALL,
    /** All of them, unless rows with different names could match the same vertex. */
    ALL_IF_DISJOINT,
    /** Only neighbours, so that each row sees the work of just those before it. */
    NEIGHBOURS
  }

  /**
   * Plans the clause. The plan's input is the step's inputs and then the row's number, and its
   * columns are that number and then the step's outputs.
   */
  interface Variants {
    Plans of(List<List<String>> names, Demand.Paging paging);
  }

  private final List<Evaluator> sources;
  private final List<Evaluator> inputs;
  private final int[] outputs;
  private final Variants variants;
  private final Grouping grouping;
  private final Plan shown;
  private final int cacheConstant;
  private final int mostCached;
  private final boolean makesNamesTogether;
  private Demand.Paging paging = Demand.Paging.NONE;

  /** The plans of one run. */
  private record Cache(Map<List<List<String>>, Plans> plans) {}

  DynamicClauseStep(
      PlanContext context,
      List<Evaluator> sources,
      List<Evaluator> inputs,
      int[] outputs,
      Variants variants,
      Grouping grouping,
      Plan shown) {
    this.sources = sources;
    this.inputs = inputs;
    this.outputs = outputs;
    this.variants = variants;
    this.grouping = grouping;
    this.shown = shown;
    this.cacheConstant = context.newConstant();
    this.mostCached = context.mostVariants();
    this.makesNamesTogether = context.writes && context.uses(Optimisation.BATCHED_WRITES);
  }

  @Override
  public void require(Demand demand) {
    paging = demand.paging();
    demand.page(shown.paging());
    Arrays.stream(outputs).forEach(demand::define);
    demand.mayDropRows();
    demand.requireEachRow();
    sources.forEach(source -> source.require(demand));
    inputs.forEach(input -> input.require(demand));
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    List<List<List<String>>> names = namesOfRows(execution, batch);
    Map<List<List<String>>, IntArrayList> groups = new LinkedHashMap<>();
    for (int row = 0; row < batch.size(); row++) {
      groups.computeIfAbsent(names.get(row), _ -> new IntArrayList()).add(row);
    }
    makeNames(execution, groups.keySet());
    boolean regroups =
        grouping == Grouping.ALL
            || groups.size() == 1
            || (grouping == Grouping.ALL_IF_DISJOINT && areDisjoint(execution, groups.keySet()));
    for (IntArrayList rows : regroups ? groups.values() : neighbours(names)) {
      Plan plan = plansFor(execution, names.get(rows.getInt(0))).readyFor(execution.graph());
      try (Memory.Scope _ = execution.memory().enter()) {
        if (!run(execution, plan, batch.select(rows), next)) {
          return false;
        }
      }
    }
    return true;
  }

  private List<List<List<String>>> namesOfRows(Execution execution, Batch batch) {
    Column[] values = Evaluator.evaluateAll(sources, batch, execution);
    List<List<List<String>>> rows = new ArrayList<>(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      List<List<String>> names = new ArrayList<>(values.length);
      for (Column column : values) {
        names.add(DynamicNames.in(column.value(row)));
        execution.charge(Footprint.ofList(names.getLast().size()));
      }
      execution.checkpointAt(row);
      rows.add(names);
    }
    return rows;
  }

  /**
   * Makes the groups' new names together. Each change of the catalog takes a round to the
   * directory, and outdates every plan. It stops at the first list of labels, since the order in
   * which those are made decides which of them identifies a vertex.
   */
  private void makeNames(Execution execution, Set<List<List<String>>> groups) {
    if (!makesNamesTogether) {
      return;
    }
    Catalog catalog = execution.catalog();
    // No answer rests on these absences: they only decide which names are made early.
    NameLookup known = new NameLookup(catalog, () -> {});
    Predicate<String> isNew =
        name -> known.label(name) == Catalog.UNKNOWN && known.type(name) == Catalog.UNKNOWN;
    NewNames all = new NewNames(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (List<List<String>> names : groups) {
      if (names.stream().anyMatch(list -> list.size() != 1)) {
        break;
      }
      if (names.stream().map(List::getFirst).anyMatch(isNew)) {
        all.addAll(plansFor(execution, names).under(catalog).newNames());
      }
    }
    if (!all.isEmpty()) {
      all.createIn(execution.graph());
    }
  }

  private static List<IntArrayList> neighbours(List<?> names) {
    List<IntArrayList> runs = new ArrayList<>();
    for (int row = 0; row < names.size(); row++) {
      if (row == 0 || !names.get(row).equals(names.get(row - 1))) {
        runs.add(new IntArrayList());
      }
      runs.getLast().add(row);
    }
    return runs;
  }

  private boolean areDisjoint(Execution execution, Set<List<List<String>>> groups) {
    // The names that one group makes may widen what another can match.
    groups.forEach(names -> plansFor(execution, names).readyFor(execution.graph()));
    BitSet matched = new BitSet();
    for (List<List<String>> names : groups) {
      BitSet own = plansFor(execution, names).under(execution.catalog()).matchedLabels();
      if (own.intersects(matched) || names.contains(List.<String>of())) {
        return false;
      }
      matched.or(own);
    }
    return true;
  }

  private Plans plansFor(Execution execution, List<List<String>> names) {
    execution.checkpoint();
    if (!execution.hasConstant(cacheConstant)) {
      execution.setConstant(cacheConstant, new Cache(new HashMap<>()));
    }
    Map<List<List<String>>, Plans> cached =
        ((Cache) requireNonNull(execution.constant(cacheConstant))).plans;
    if (cached.size() == mostCached && !cached.containsKey(names)) {
      cached.clear();
    }
    return cached.computeIfAbsent(names, _ -> variants.of(names, paging));
  }

  private boolean run(Execution execution, Plan plan, Batch rows, Sink next) {
    int slotCount = plan.pipeline().slotCount();
    Batch input = new Batch(rows.size(), slotCount);
    input.setEach(Columns.sequence(inputs.size()), Evaluator.evaluateAll(inputs, rows, execution));
    ValueColumn numbers = new ValueColumn(rows.size());
    LongStream.range(0, rows.size()).forEach(numbers::addLong);
    input.set(inputs.size(), numbers);

    Constants outer = execution.constants();
    boolean[] wanted = {true};
    Sink output =
        results -> {
          Column[] columns = Evaluator.evaluateAll(plan.columns(), results, execution);
          int[] origins = new int[results.size()];
          Arrays.setAll(origins, row -> ((Long) requireNonNull(columns[0].value(row))).intValue());
          Batch joined = rows.select(origins, origins.length);
          joined.setEach(outputs, Arrays.copyOfRange(columns, 1, columns.length));
          execution.withConstants(outer, () -> wanted[0] = wanted[0] && next.accept(joined));
          return wanted[0];
        };
    Profile.noteRunning(execution, this, plan.pipeline(), plan.subqueries());
    // It inherits the constants that come before the cache's.
    execution.withConstants(
        outer.extended(cacheConstant, plan.constantCount()),
        () -> {
          Sink steps = plan.pipeline().open(execution, new Batch(1, slotCount), output);
          steps.accept(input);
          steps.finish();
        });
    return wanted[0];
  }

  @Override
  public Pipeline pipeline() {
    return shown.pipeline();
  }

  @Override
  public Description describe() {
    return new Description("PlanForEachName", "");
  }
}
