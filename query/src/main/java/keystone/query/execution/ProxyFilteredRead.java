package keystone.query.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.IndexedList;
import keystone.query.graph.Footprint;
import keystone.query.graph.ForwardingRead;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * A read whose largest operands stay in the proxy. A storage node decodes and hashes a request's
 * lists in one turn of its loop, while all its other reads wait. So the nodes are asked for the
 * values instead, and those are tested here, where the work is charged, takes turns and can be
 * stopped.
 */
final class ProxyFilteredRead extends ForwardingRead {
  /** A node takes some milliseconds over this many. No index looks up even a tenth as many. */
  private static final int MAX_SENT_ITEMS = 100_000;

  /** In memory. Encoded it is at most twice that, which the smallest node takes in one request. */
  private static final int MAX_SENT_BYTES = 8 << 20;

  private final Execution execution;
  private final Projection wanted;
  private final List<Filter> kept;
  private final @Nullable VertexColumn fetched;
  private final Memory.Reservation tables;

  ProxyFilteredRead(
      Execution execution, ReadSpec spec, ReadInput input, Function<ReadSpec, Read> open) {
    List<Filter> kept = new ArrayList<>();
    List<Filter> sent = new ArrayList<>();
    long itemsLeft = MAX_SENT_ITEMS;
    long bytesLeft = MAX_SENT_BYTES;
    for (Filter filter : spec.filters()) {
      long items = itemsIn(filter.operand());
      long bytes = Footprint.of(filter.operand());
      if (items <= itemsLeft && bytes <= bytesLeft) {
        itemsLeft -= items;
        bytesLeft -= bytes;
        sent.add(filter);
      } else {
        kept.add(filter);
        // No comparison with a value passes a null.
        sent.add(new Filter(filter.property(), Comparison.IS_NOT_NULL, null));
      }
    }
    // A limit would be used up by rows that are dropped here.
    super(open.apply(spec.with(sent, spec.limit().unbounded(), withTestedValues(spec, kept))));
    this.execution = execution;
    this.kept = kept;
    wanted = spec.projection();
    fetched = spec instanceof ReadSpec.Fetch ? input.vertices() : null;
    tables = execution.reserve();
  }

  static boolean isNeededFor(ReadSpec spec) {
    long items = 0;
    long bytes = 0;
    for (Filter filter : spec.filters()) {
      items += itemsIn(filter.operand());
      if (items > MAX_SENT_ITEMS) {
        return true;
      }
      bytes += Footprint.of(filter.operand());
    }
    return bytes > MAX_SENT_BYTES;
  }

  /** It stops counting once there are too many. */
  private static long itemsIn(@Nullable Object operand) {
    if (!(operand instanceof List<?> list)) {
      return 0;
    }
    long items = list.size();
    for (var each = list.iterator(); items <= MAX_SENT_ITEMS && each.hasNext(); ) {
      items += itemsIn(each.next());
    }
    return items;
  }

  /** After the wanted properties comes one for each kept filter that is not on the key. */
  private static Projection withTestedValues(ReadSpec spec, List<Filter> kept) {
    Projection wanted = spec.projection();
    int[] tested =
        kept.stream().mapToInt(Filter::property).filter(at -> at != Filter.KEY).toArray();
    return new Projection(
        wanted.vertices() || (!(spec instanceof ReadSpec.Fetch) && tested.length < kept.size()),
        wanted.edgeIds(),
        IntStream.concat(Arrays.stream(wanted.properties()), Arrays.stream(tested)).toArray(),
        wanted.wholeRows(),
        false);
  }

  @Override
  public @Nullable Rows next() {
    for (Rows all = source.next(); all != null; all = source.next()) {
      Rows passed = passing(all);
      if (passed.groupCount() > 0) {
        return passed;
      }
      execution.checkpoint();
    }
    return null;
  }

  private Rows passing(Rows all) {
    for (Filter filter : kept) {
      if (all.size() > 0 && filter.operand() instanceof IndexedList list) {
        list.prepare(tables::grow, execution::checkpoint);
      }
    }
    Rows passed = new Rows(wanted, 0);
    for (int group = 0; group < all.groupCount(); group++) {
      int count = 0;
      for (int row = all.start(group); row < all.end(group); row++) {
        if (passes(all, group, row)) {
          passed.addFrom(all, row, wanted, _ -> true);
          count++;
        }
      }
      passed.endGroup(all.input(group), all.type(group), all.direction(group), count);
    }
    return passed;
  }

  private boolean passes(Rows all, int group, int row) {
    int column = wanted.properties().length;
    for (Filter filter : kept) {
      Object value =
          filter.property() != Filter.KEY
              ? all.property(column++).get(row)
              : (fetched == null ? all.vertices().get(row) : fetched.get(all.input(group)))
                  .keyValue();
      execution.checkpointIfLarge(value);
      if (!filter.comparison().test(value, filter.operand())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    super.close();
    tables.release();
  }
}
