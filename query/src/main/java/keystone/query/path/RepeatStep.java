package keystone.query.path;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Gathering;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import org.jspecify.annotations.Nullable;

/**
 * A link that repeats. It lists every path that crosses no edge twice, a batch of paths at a time,
 * going deep first so that little is held.
 *
 * <p>If only the distinct far ends matter, or the least length to each, it does a {@link Reach}
 * search instead, which visits each vertex once however many paths lead there.
 *
 * <p>Between bound ends, a search that fans out starts again as {@link TwoEndedPaths}.
 */
public final class RepeatStep extends StreamingStep {
  private static final int PATH_BYTES = 64;

  /** With bounds so few edges apart, a search that must record its strides would spare little. */
  private static final int MOST_LISTED_SPAN = 2;

  private final Repetition link;
  private final Stride first;
  private final Stride stride;
  private final Stride last;
  private final Cycles.@Nullable Crossing crossing;
  private @Nullable Stride backward;
  private int[] liveLists = {};
  // The live lists, and then the items that the next repetition recalls.
  private int[] liveItems = {};
  private boolean trailNeeded;
  private boolean lengthNeeded;
  private boolean onlyEnds;
  private boolean stable;
  // What later steps read, or null if they may be waiting for just the first few rows.
  private int @Nullable [] gathered;

  /**
   * Makes the step.
   *
   * @param first the first repetition, if the others differ from it by comparing their edge with
   *     the one before
   * @param last the repetition that reaches the upper bound
   * @param backward a repetition from the far end, if that is bound and can be searched from
   * @param crossing how the stride's edge is crossed, or null if every path must be listed
   */
  public RepeatStep(
      Repetition link,
      @Nullable Stride first,
      Stride stride,
      Stride last,
      @Nullable Stride backward,
      Cycles.@Nullable Crossing crossing) {
    this.first = first == null ? stride : first;
    this.link = link;
    this.stride = stride;
    this.last = last;
    this.backward = backward;
    this.crossing = crossing;
  }

  @Override
  public void require(Demand demand) {
    gathered = demand.stopsEarly() || link.into() ? null : demand.liveSlots();
    stable = demand.isStable();
    liveLists = link.defineLists(demand);
    liveItems =
        IntStream.concat(
                Arrays.stream(liveLists),
                IntStream.range(link.listSlots().length, stride.items().size()))
            .toArray();
    trailNeeded = demand.define(link.trailSlot());
    boolean onlyLeastLength = demand.needsOnlyLeast(link.lengthSlot());
    lengthNeeded = demand.define(link.lengthSlot());
    onlyEnds =
        crossing != null
            && demand.duplicates() == Demand.Duplicates.IGNORED
            && (Reach.isPlain(link, stride)
                || (long) (link.max() - link.min()) * stride.edges().size() > MOST_LISTED_SPAN)
            && liveItems.length == 0
            && first.equals(stride)
            && last.equals(stride)
            && !trailNeeded
            && (onlyLeastLength || !lengthNeeded);
    // From both ends, paths come late and in another order.
    backward = onlyEnds || stable || demand.stopsEarly() ? null : backward;
    demand.mayDropRows();
    if (link.into()) {
      demand.use(link.toSlot());
    } else {
      demand.define(link.toSlot());
    }
    demand.use(link.fromSlot());
    for (Stride each : strides()) {
      each.require(
          demand,
          onlyEnds ? Demand.Duplicates.IGNORED : Demand.Duplicates.KEPT,
          !onlyEnds || Reach.needsEdgeIds(link, stride, requireNonNull(crossing)),
          liveItems,
          stable);
    }
  }

  private List<Stride> strides() {
    return Stream.of(first, stride, last, backward).filter(Objects::nonNull).distinct().toList();
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    if (gathered == null) {
      return search(execution, batch, next);
    }
    Gathering levels = new Gathering(gathered, next);
    return search(execution, batch, levels) && levels.flush();
  }

  private boolean search(Execution execution, Batch batch, Sink next) {
    IntArrayList rows = link.usableRows(batch);
    if (rows.isEmpty()) {
      return true;
    }
    if (onlyEnds) {
      return Search.inGroupsThatFit(
          rows,
          group ->
              new Reach(
                      execution, link, stride, requireNonNull(crossing), lengthNeeded, batch, group)
                  .run(next));
    }
    Predicate<Paths> emitting = paths -> paths.length() < link.min() || emit(batch, paths, next);
    if (backward == null) {
      return walk(execution, batch, rows, emitting);
    }
    Memory.Reservation memory = execution.reserve();
    List<Paths> few = walkIfNarrow(execution, batch, rows, memory);
    boolean more = few != null && few.stream().allMatch(emitting);
    memory.release();
    return few != null ? more : meet(execution, batch, rows, emitting);
  }

  /**
   * The paths that reach their targets, or null once those of some length have become many. Until
   * then one end is the cheaper way, since the other may be a hub.
   */
  private @Nullable List<Paths> walkIfNarrow(
      Execution execution, Batch batch, IntArrayList rows, Memory.Reservation memory) {
    int most = Math.max(Batch.ROWS, LinkReader.USUAL_ARCS_PER_STATE * rows.size());
    Int2IntOpenHashMap countsByLength = new Int2IntOpenHashMap();
    List<Paths> found = new ArrayList<>();
    boolean isNarrow =
        walk(
            execution,
            batch,
            rows,
            paths -> {
              Paths arrived = endingAtTarget(batch.vertices(link.toSlot()), paths);
              if (!arrived.rows().isEmpty()) {
                found.add(arrived);
                memory.grow(sizeBytes(arrived));
              }
              countsByLength.addTo(paths.length(), paths.rows().size());
              return countsByLength.get(paths.length()) <= most
                  && !Search.isCramped(execution, memory);
            });
    return isNarrow ? found : null;
  }

  private boolean meet(
      Execution execution, Batch batch, IntArrayList rows, Predicate<Paths> taker) {
    TwoEndedPaths search =
        new TwoEndedPaths(
            execution,
            link,
            new OrderedPathsStep.Strides(stride, stride, backward),
            liveItems,
            batch,
            taker);
    return Search.inGroupsThatFit(
        rows,
        group -> {
          Search.Outcome outcome = search.run(group);
          return outcome == Search.Outcome.TOO_LARGE && group.size() == 1
              ? Search.Outcome.of(walk(execution, batch, new IntArrayList(group), taker))
              : outcome;
        });
  }

  /** Gives the paths of every length from the rows' starts, until the taker returns false. */
  private boolean walk(
      Execution execution, Batch batch, IntArrayList rows, Predicate<Paths> taker) {
    Memory.Reservation memory = execution.reserve();
    PendingPaths pending = new PendingPaths(stable);
    VertexColumn starts = batch.vertices(link.fromSlot()).gather(rows.elements(), rows.size());
    Predicate<Paths> reached =
        paths -> {
          if (paths.length() < link.max()) {
            pending.add(paths);
            memory.grow(sizeBytes(paths));
            return taker.test(paths);
          }
          return execution
              .memory()
              .holding((long) paths.rows().size() * PATH_BYTES, () -> taker.test(paths));
        };
    boolean more =
        reached.test(new Paths(0, rows, starts, Collections.nCopies(rows.size(), Trail.EMPTY)));
    while (more && !pending.isEmpty()) {
      Paths paths = pending.take();
      more = advance(execution, batch, paths, reached);
      memory.grow(-sizeBytes(paths));
    }
    memory.release();
    return more;
  }

  private boolean advance(Execution execution, Batch batch, Paths paths, Predicate<Paths> reached) {
    Stride taken = paths.length() == 0 ? first : paths.length() + 1 == link.max() ? last : stride;
    Batch argument = taken.argument(batch, paths.rows().elements(), paths.ends());
    for (int i = 0; i < taken.recalledSlots().length; i++) {
      int item = liveLists.length + i;
      argument.set(taken.recalledSlots()[i], column(paths, trail -> trail.newest(item)));
    }
    return taken
        .pipeline()
        .feed(
            execution,
            argument,
            found -> {
              Paths longer = extend(execution, taken, paths, found);
              return longer.rows().isEmpty() || reached.test(longer);
            });
  }

  private long sizeBytes(Paths paths) {
    long bytes = (long) paths.rows().size() * PATH_BYTES;
    for (int i = 0; liveItems.length > 0 && i < paths.rows().size(); i++) {
      bytes += paths.trails().get(i).itemBytes();
    }
    return bytes;
  }

  private Paths extend(Execution execution, Stride stride, Paths paths, Batch found) {
    long[][] edgeIds = new long[stride.edges().size()][];
    Arrays.setAll(edgeIds, i -> Columns.asValues(found.column(stride.edges().get(i).id())).bits());
    Column[] items = new Column[liveItems.length];
    Arrays.setAll(items, i -> stride.items().get(liveItems[i]).evaluate(found, execution));
    VertexColumn ends = found.vertices(stride.endSlot());
    Paths longer = new Paths(paths.length() + 1, found.size());
    for (int row = 0; row < found.size(); row++) {
      Trail trail = paths.trails().get(found.origin(row)).extend(edgeIds, items, row);
      if (trail != null) {
        longer.rows().add(paths.rows().getInt(found.origin(row)));
        longer.ends().addFrom(ends, row);
        longer.trails().add(trail);
      }
    }
    return longer;
  }

  private boolean emit(Batch batch, Paths all, Sink next) {
    Paths paths = link.into() ? endingAtTarget(batch.vertices(link.toSlot()), all) : all;
    int size = paths.rows().size();
    if (size == 0) {
      return true;
    }
    Batch out = batch.select(paths.rows());
    out.set(link.toSlot(), paths.ends());
    if (lengthNeeded) {
      out.set(
          link.lengthSlot(), Columns.filled((long) paths.length() * stride.edges().size(), size));
    }
    if (trailNeeded) {
      out.set(link.trailSlot(), column(paths, trail -> trail));
    }
    for (int i = 0; i < liveLists.length; i++) {
      int item = i;
      out.set(
          link.listSlots()[liveLists[i]],
          column(paths, trail -> link.reversed() ? trail.list(item) : trail.list(item).reversed()));
    }
    return next.accept(out);
  }

  private static Paths endingAtTarget(VertexColumn targets, Paths paths) {
    Paths kept = new Paths(paths.length(), 0);
    for (int i = 0; i < paths.rows().size(); i++) {
      if (paths.ends().same(i, targets, paths.rows().getInt(i))) {
        kept.addFrom(paths, i);
      }
    }
    return kept;
  }

  private static Column column(Paths paths, Function<Trail, @Nullable Object> value) {
    ValueColumn column = new ValueColumn(paths.trails().size());
    paths.trails().forEach(trail -> column.add(value.apply(trail)));
    return column;
  }

  @Override
  public Description describe() {
    return new Description(
        onlyEnds ? "VarLengthExpand(Pruning)" : "VarLengthExpand",
        link.pattern() + (backward == null ? "" : " or from both ends"),
        strides().stream().map(Stride::pipeline).toList());
  }
}
