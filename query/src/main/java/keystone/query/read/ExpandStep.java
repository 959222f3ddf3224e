package keystone.query.read;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import keystone.model.KeystoneException;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import keystone.query.execution.StreamingStep;
import org.jspecify.annotations.Nullable;

/**
 * One hop, for a batch of rows, in one round of messages.
 *
 * <p>{@link Sources} decides which vertices to ask and merges rows that later steps cannot tell
 * apart. {@link Expansion} makes the read, and {@link EdgeJoin} pairs its edges with the rows.
 */
public final class ExpandStep extends StreamingStep {
  private static final int FIRST_SLICE_ROWS = 16;

  private final Hop hop;
  private final @Nullable Step before;
  private final @Nullable Shortlist farEnds;
  private @Nullable HopOutput output;

  private boolean countedByScan;

  /**
   * Makes the step.
   *
   * @param before the step whose rows it gets
   * @param farEnds the only ones that can be part of a match, if they can be found another way
   */
  public ExpandStep(Hop hop, @Nullable Step before, @Nullable Shortlist farEnds) {
    this.hop = hop;
    this.before = before;
    this.farEnds = farEnds;
  }

  @Override
  public boolean isIdle() {
    return countedByScan;
  }

  @Override
  public void require(Demand demand) {
    sliceIfStopsEarly(demand, FIRST_SLICE_ROWS);
    EdgeSlots edge = hop.edge();
    edge.properties().define(demand);
    boolean far = !hop.into() && demand.define(edge.to());
    boolean id = demand.define(edge.id());
    boolean type = demand.define(edge.type());
    boolean direction = demand.define(edge.pointsAway());
    boolean wholeRow = demand.define(edge.row());
    int[] carried =
        Arrays.stream(demand.liveSlots())
            .filter(slot -> slot != edge.from() && slot != edge.to() && !demand.isPosition(slot))
            .toArray();
    Demand.FirstRows first = demand.firstRows();

    output =
        new HopOutput(
            far,
            id,
            type,
            direction,
            wholeRow,
            edge.properties().size(),
            carried,
            demand.duplicates(),
            demand.isStable(),
            first != null && edge.properties().canLimit(first) ? first : null);
    demand.mayDropRows();
    countedByScan =
        output.isEmpty()
            && output.duplicates() == Demand.Duplicates.COUNTED
            && !demand.isOrdered()
            && hop.takesWholeLists()
            && before instanceof ScanStep scan
            && scan.countEdges(edge, demand);
    if (countedByScan) {
      return;
    }
    demand.use(edge.from());
    if (hop.into()) {
      demand.use(edge.to());
    }
    if (hop.bound() != null) {
      hop.bound().operand().require(demand);
    }
    for (EdgeSlots earlier : hop.distinctFrom()) {
      demand.use(earlier.id());
      demand.useAll(earlier.endsOpenTo(edge));
    }
    if (farEnds != null) {
      farEnds.require(demand);
    }
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    Sources sources;
    try {
      sources = Sources.of(execution, hop, batch);
    } catch (KeystoneException e) {
      if (hop.bound() == null || !e.isFaultOfData()) {
        throw e;
      }
      return aroundFailure(execution, batch, e, next);
    }
    return expand(execution, hop, batch, sources, next);
  }

  /** The bound is worked out before the read, but may fail only for a row that has an edge. */
  private boolean aroundFailure(
      Execution execution, Batch batch, KeystoneException failure, Sink next) {
    if (batch.size() > 1) {
      int half = batch.size() / 2;
      return process(execution, slice(batch, 0, half), next)
          && process(execution, slice(batch, half, batch.size()), next);
    }
    Hop unbounded = hop.withoutBound();
    return expand(
        execution,
        unbounded,
        batch,
        Sources.of(execution, unbounded, batch),
        _ -> {
          throw failure;
        });
  }

  private boolean expand(Execution execution, Hop taken, Batch batch, Sources sources, Sink next) {
    HopOutput needed = Objects.requireNonNull(output);
    if (sources.input().size() == 0) {
      return true;
    }
    sources.merge(needed);
    return new Expansion(execution, taken, needed, batch, sources).run(farEnds, next);
  }

  @Override
  public @Nullable Description describe() {
    if (countedByScan) {
      return null;
    }
    HopOutput needed = Objects.requireNonNull(output);
    StringJoiner details = new StringJoiner(" ").add(hop.pattern());
    if (!hop.filters().isEmpty()) {
      details.add("where " + hop.filters());
    }
    if (hop.bound() != null) {
      details.add("bounded by " + hop.bound());
    }
    if (needed.wholeRow() || needed.propertyCount() > 0) {
      details.add(needed.wholeRow() ? "whole" : "reading " + hop.edge().properties());
    }
    if (needed.isEmpty() && needed.duplicates() == Demand.Duplicates.COUNTED) {
      details.add("counting");
    }
    if (needed.firstRows() != null) {
      details.add("limited");
    }
    if (farEnds != null) {
      details.add("or by shortlist");
    }
    return new Description(
        hop.into() ? "Expand(Into)" : "Expand(All)",
        details.toString(),
        farEnds == null ? List.of() : List.of(farEnds.pipeline()));
  }
}
