package keystone.proxy.access;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.graph.Guess;
import keystone.query.graph.OwnSight;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * A read that can meet both hidden and visible data. Storage is asked for rows in place of counts,
 * without a limit, and with what is needed to judge each one.
 */
final class VisibleRows implements Read {
  private final ReadFilter filter;
  private final ReadSpec spec;
  private final VertexColumn inputs;
  private final Shown own;
  private final Shown near;
  private final Shown far;
  private final int[] needed;

  /** Those that an element passes where its property is hidden, which storage does not know. */
  private final List<Filter> kept = new ArrayList<>(0);

  private final OwnSight.Values values;

  private final Read read;

  VisibleRows(
      ReadFilter filter,
      ReadSpec spec,
      ReadInput input,
      OwnSight.Values values,
      Shown own,
      Shown near,
      Shown far) {
    this.filter = filter;
    this.spec = spec;
    this.inputs = input.vertices();
    this.own = own;
    this.near = near;
    this.far = far;
    this.values = values;
    needed = neededBy(spec).filter(property -> !own.always(property)).toArray();
    Projection wanted = spec.projection();
    IntArrayList columns = new IntArrayList(wanted.properties());
    List<Filter> sent = new ArrayList<>();
    for (Filter test : spec.filters()) {
      (own.always(test.property()) || !passesNull(test) ? sent : kept).add(test);
    }
    kept.forEach(
        test -> columns.add(test.property() == Filter.KEY ? Catalog.UNKNOWN : test.property()));
    if (own.byMarks()) {
      columns.addElements(columns.size(), filter.graph().marks());
    }
    boolean vertices = wanted.vertices() || far.hidesSome() || spec instanceof ReadSpec.Scan;
    boolean ofEdges = spec instanceof ReadSpec.Expand || spec instanceof ReadSpec.EdgeScan;
    boolean edgeIds = wanted.edgeIds() || (ofEdges && !values.isEmpty());
    Projection asked =
        new Projection(vertices, edgeIds, columns.toIntArray(), wanted.wholeRows(), false);
    read =
        filter
            .raw()
            .storage()
            .open(spec.with(sent, spec.limit().unbounded(), asked), input, Guess.NONE);
  }

  /** The properties without which no element passes a read's tests. */
  static IntStream neededBy(ReadSpec spec) {
    Filter bound = spec instanceof ReadSpec.Expand expand ? expand.bound() : null;
    return Stream.concat(
            spec.filters().stream().filter(test -> !passesNull(test)), Stream.ofNullable(bound))
        .mapToInt(Filter::property);
  }

  private static boolean passesNull(Filter test) {
    return test.comparison().test(null, test.operand());
  }

  @Override
  public @Nullable Rows next() {
    for (Rows all = read.next(); all != null; all = read.next()) {
      Rows shown = shownOf(all);
      if (shown.groupCount() > 0) {
        return shown;
      }
      filter.raw().checkpoint().run();
    }
    return null;
  }

  private Rows shownOf(Rows all) {
    IntPredicate farShows = far.hidesSome() ? shows(all.vertices()) : _ -> true;
    IntPredicate nearShows =
        near.hidesSome() ? shows(spec.isScan() ? all.starts() : inputsOf(all)) : _ -> true;
    IntFunction<@Nullable ReadableProperties> today =
        own.byMarks() && filter.raw().today() != null
            ? filter.readableToday(spec.isScan() ? all.vertices() : inputsOf(all))
            : _ -> ReadableProperties.ALL;
    Rows shown = new Rows(spec.projection(), all.size());
    for (int group = 0; group < all.groupCount(); group++) {
      int count = 0;
      for (int row = all.start(group); row < all.end(group); row++) {
        ReadableProperties readable =
            farShows.test(row) && nearShows.test(spec.isScan() ? row : group)
                ? ReadableProperties.inBoth(
                    readableOf(all, group, row), today.apply(spec.isScan() ? row : group))
                : null;
        if (readable != null && passes(all, group, row, readable)) {
          shown.addFrom(all, row, spec.projection(), readable);
          count++;
        }
      }
      shown.endGroup(all.input(group), all.type(group), all.direction(group), count);
    }
    return shown;
  }

  private IntPredicate shows(VertexColumn vertices) {
    IntFunction<@Nullable ReadableProperties> readable = filter.readableOf(vertices);
    return at -> readable.apply(at) != null;
  }

  private VertexColumn inputsOf(Rows all) {
    return inputs.gather(
        IntStream.range(0, all.groupCount()).map(all::input).toArray(), all.groupCount());
  }

  private @Nullable ReadableProperties readableOf(Rows all, int group, int row) {
    PropertyMap marks = own.byMarks() ? filter.marksIn(all, row) : PropertyMap.EMPTY;
    return switch (spec) {
      case ReadSpec.Fetch _ -> ofVertex(inputs, all.input(group), marks);
      case ReadSpec.Scan _ -> ofVertex(all.vertices(), row, marks);
      case ReadSpec.Expand _ -> ofEdge(filter.graph().type(all.type(group)), all, row);
      case ReadSpec.EdgeScan _ -> ofEdge(own, all, row);
    };
  }

  private @Nullable ReadableProperties ofVertex(VertexColumn vertices, int at, PropertyMap marks) {
    ReadableProperties readable = filter.ofVertex(vertices, at, marks);
    if (readable == null || values.isEmpty()) {
      return readable;
    }
    VertexId vertex = vertices.get(at);
    return values.created().contains(vertex)
        ? ReadableProperties.all(readable.key())
        : readable.with(values.of(vertex));
  }

  private ReadableProperties ofEdge(Shown type, Rows all, int row) {
    ReadableProperties readable = type.cases().getFirst();
    return values.isEmpty() ? readable : readable.with(values.of(all.edgeIds().getLong(row)));
  }

  private boolean passes(Rows all, int group, int row, ReadableProperties readable) {
    for (int property : needed) {
      if (!readable.test(property)) {
        return false;
      }
    }
    for (int i = 0; i < kept.size(); i++) {
      Filter test = kept.get(i);
      Object value =
          test.property() != Filter.KEY
              ? all.property(spec.projection().properties().length + i).get(row)
              : (spec.isScan() ? all.vertices().get(row) : inputs.get(all.input(group))).keyValue();
      if (readable.test(test.property()) && !test.comparison().test(value, test.operand())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    read.close();
  }
}
