package keystone.query.write;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.catalog.CatalogLock;
import keystone.model.column.Column;
import keystone.model.column.VertexColumn;
import keystone.model.value.Values;
import keystone.query.batch.Batch;
import keystone.query.batch.Grouper;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;

/**
 * MERGE. Each row sees what earlier rows created, yet a batch takes only the rounds of one match:
 * of the rows that find nothing, the first with each set of values creates the pattern and the
 * others match that. A pattern for which this is not enough is merged one row at a time.
 */
public final class MergeStep extends WritingStep {
  private final MergePlan plan;
  private final int[] slots;

  /** Those of the pattern's vertices, be they bound or its own. */
  private final int[] vertexSlots;

  private int[] exported = {};

  public MergeStep(MergePlan plan) {
    this.plan = plan;
    this.slots = plan.create().stream().mapToInt(NewElement::slot).toArray();
    this.vertexSlots =
        plan.create().stream()
            .flatMapToInt(element ->
                element instanceof NewElement.NewEdge edge
                    ? IntStream.of(edge.startSlot(), edge.endSlot())
                    : IntStream.of(element.slot()))
            .distinct()
            .toArray();
  }

  @Override
  protected void requireInput(Demand demand) {
    plan.onCreate().require(demand);
    plan.onMatch().require(demand);
    demand.useAll(vertexSlots);
    exported = Arrays.stream(slots).filter(demand::define).toArray();
    Demand onMatches = new Demand(Demand.Duplicates.KEPT);
    onMatches.useAll(exported);
    demand.includeSubquery(plan.match(), onMatches);
    Creation.require(plan.create(), demand);
  }

  @Override
  protected Batching batching() {
    return plan.batching();
  }

  @Override
  protected void write(Execution execution, Batch batch, List<Batch> output) {
    output.add(merge(execution, batch));
  }

  private Batch merge(Execution execution, Batch batch) {
    Column[] signature = signature(execution, batch);
    Creation.noteNames(execution, plan.create(), batch);
    RowBuffer patterns = new RowBuffer(exported);
    Memory.Reservation memory = execution.reserve();
    // For each row, the rows of patterns that it matches.
    List<IntArrayList> matches = new ArrayList<>(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      matches.add(new IntArrayList(1));
    }
    Sink gather =
        found -> {
          for (int row = 0; row < found.size(); row++) {
            matches.get(found.origin(row)).add(patterns.size() + row);
          }
          patterns.add(found);
          memory.resize(patterns.sizeBytes());
          return true;
        };
    execution.withoutGuessing(() -> plan.match().run(execution, batch, gather));
    int since = execution.replacements().count();
    BitSet creators = createMissing(execution, batch, signature, matches, patterns);
    execution.replacements().update(batch, _ -> true, since);

    IntArrayList inputRows = new IntArrayList(batch.size());
    IntArrayList patternRows = new IntArrayList(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      patternRows.addAll(matches.get(row));
      while (inputRows.size() < patternRows.size()) {
        inputRows.add(row);
      }
    }
    Batch merged = batch.select(inputRows);
    merged.setAll(exported, patterns.take().select(patternRows));
    holdDying(execution, merged);
    assign(execution, merged, row -> creators.get(inputRows.getInt(row)));
    memory.release();
    return merged;
  }

  /**
   * A match writes nothing, so it would be confirmed beside a delete that is already under way
   * (I3). A hold makes it wait for that, as any write does.
   */
  private void holdDying(Execution execution, Batch merged) {
    for (CatalogLock lock : execution.catalog().locks()) {
      for (int i = 0; i < vertexSlots.length && !lock.reservation(); i++) {
        VertexColumn vertices = merged.vertices(vertexSlots[i]);
        for (int row = 0; row < merged.size(); row++) {
          if (lock.closes(vertices.get(row))) {
            execution.graph().writes().patchVertex(vertices.get(row), PropertyMap.EMPTY);
          }
        }
      }
    }
  }

  /** Gives each row that has no match a new pattern, and returns the rows that made one. */
  private BitSet createMissing(
      Execution execution,
      Batch batch,
      Column[] signature,
      List<IntArrayList> matches,
      RowBuffer patterns) {
    BitSet creators = new BitSet();
    IntArrayList missing = new IntArrayList();
    for (int row = 0; row < batch.size(); row++) {
      if (matches.get(row).isEmpty()) {
        missing.add(row);
      }
    }
    if (missing.isEmpty()) {
      return creators;
    }
    int[] groups = group(signature, missing);
    IntArrayList first = new IntArrayList();
    for (int i = 0; i < groups.length; i++) {
      matches.get(missing.getInt(i)).add(patterns.size() + groups[i]);
      if (groups[i] == first.size()) {
        first.add(missing.getInt(i));
        creators.set(missing.getInt(i));
      }
    }
    Batch created = batch.select(first);
    Creation.run(
        execution,
        plan.create(),
        created,
        plan.byKey() ? Creation.Reason.MERGE_BY_KEY : Creation.Reason.MERGE);
    patterns.add(created);
    return creators;
  }

  private static int[] group(Column[] signature, IntArrayList rows) {
    if (signature.length == 0 || rows.size() == 1) {
      return new int[rows.size()];
    }
    Column[] chosen = new Column[signature.length];
    Arrays.setAll(chosen, i -> signature[i].gather(rows.elements(), rows.size()));
    return new Grouper(chosen.length).addAll(null, chosen);
  }

  /** All that the pattern takes from a row: its properties' values and its bound vertices. */
  private Column[] signature(Execution execution, Batch batch) {
    List<Column> columns = new ArrayList<>();
    for (NewElement element : plan.create()) {
      for (Evaluator property : element.properties().evaluators()) {
        columns.add(checked(property.evaluate(batch, execution)));
      }
      if (element instanceof NewElement.NewEdge edge && batch.size() > 1) {
        columns.addAll(boundEnds(edge, batch));
      }
    }
    return columns.toArray(Column[]::new);
  }

  private List<Column> boundEnds(NewElement.NewEdge edge, Batch batch) {
    if (!plan.unorderedEnds()) {
      return IntStream.of(edge.startSlot(), edge.endSlot())
          .filter(slot -> !IntArrayList.wrap(slots).contains(slot))
          .mapToObj(batch::column)
          .toList();
    }
    VertexColumn one = batch.vertices(edge.startSlot());
    VertexColumn other = batch.vertices(edge.endSlot());
    VertexColumn lesser = new VertexColumn(batch.size());
    VertexColumn greater = new VertexColumn(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      boolean inOrder = one.get(row).compareTo(other.get(row)) <= 0;
      lesser.addFrom(inOrder ? one : other, row);
      greater.addFrom(inOrder ? other : one, row);
    }
    return List.of(lesser, greater);
  }

  private static Column checked(Column values) {
    for (int row = 0; row < values.size(); row++) {
      Object value = values.value(row);
      if (!Boolean.TRUE.equals(Values.equal(value, value))) {
        throw new KeystoneException(
            ErrorCode.SEMANTIC,
            GqlStatus.INVALID_TYPE,
            "Cannot merge on a property whose value is null or NaN");
      }
    }
    return values;
  }

  private void assign(Execution execution, Batch merged, IntPredicate isCreated) {
    if (plan.onCreate().items().isEmpty() && plan.onMatch().items().isEmpty()) {
      return;
    }
    IntArrayList created = new IntArrayList();
    IntArrayList matched = new IntArrayList();
    for (int row = 0; row < merged.size(); row++) {
      (isCreated.test(row) ? created : matched).add(row);
    }
    Assignments.Prepared onCreate = prepare(plan.onCreate(), execution, merged, created);
    Assignments.Prepared onMatch = prepare(plan.onMatch(), execution, merged, matched);
    for (int row = 0, createdSoFar = 0; row < merged.size(); row++) {
      if (isCreated.test(row)) {
        onCreate.apply(createdSoFar++);
      } else {
        onMatch.apply(row - createdSoFar);
      }
    }
  }

  private static Assignments.Prepared prepare(
      Assignments assignments, Execution execution, Batch merged, IntArrayList rows) {
    return rows.isEmpty()
        ? _ -> {}
        : assignments.prepare(execution, merged.keep(rows.elements(), rows.size()));
  }

  @Override
  public Description describe() {
    return new Description("Merge", plan.batching().details(), List.of(plan.match()));
  }
}
