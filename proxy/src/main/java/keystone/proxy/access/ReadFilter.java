package keystone.proxy.access;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.UniqueEntries;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.records.FetchedRows;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Guess;
import keystone.query.graph.OwnSight;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Makes each read answer as it would on a graph without what is hidden from the user. Every read of
 * a statement passes here on its way to storage, so no plan can get around it.
 *
 * <p>A read that can meet nothing hidden goes on as it is. Hidden types and properties are taken
 * out of any other, and what storage cannot decide is left to {@link VisibleRows}.
 */
record ReadFilter(VisibleGraph graph, RawGraph raw) {
  private static final int MOST_LABELS_APART = 16;

  Read open(ReadSpec spec, ReadInput input, Guess guess) {
    return switch (spec) {
      case ReadSpec.Fetch _ when UniqueEntries.isEntry(input.vertices().label(0)) ->
          entries(spec, input);
      case ReadSpec.Fetch _ ->
          open(spec, input, guess, graph.labelsOf(input.vertices()), Shown.EMPTY, Shown.EMPTY);
      case ReadSpec.Scan scan when UniqueEntries.isEntry(scan.label()) ->
          throw Rights.forbidden(
              "read a constraint's entries, since parts of the graph are hidden from it");
      case ReadSpec.Scan scan when goesByLabel(scan.label(), spec) ->
          new JoinedReads(
              graph.shownLabels(),
              label ->
                  open(
                      new ReadSpec.Scan(label, scan.filters(), scan.limit(), scan.projection()),
                      input,
                      guess));
      case ReadSpec.Scan scan ->
          open(spec, input, guess, graph.label(scan.label()), Shown.EMPTY, Shown.EMPTY);
      case ReadSpec.Expand expand -> expand(expand, input);
      case ReadSpec.EdgeScan scan -> {
        Shown ends = graph.label(ReadSpec.ANY_LABEL);
        yield open(
            ends.hidesSome() ? scan.withStarts() : scan,
            input,
            guess,
            graph.type(scan.type()),
            ends,
            ends);
      }
    };
  }

  private Read expand(ReadSpec.Expand expand, ReadInput input) {
    Shown edges = expand.types().length == 0 ? graph.type(ReadSpec.ANY_LABEL) : Shown.EMPTY;
    for (int type : expand.types()) {
      edges = edges.or(graph.type(type));
    }
    if (edges.hidesSome() && !edges.hidesAll()) {
      IntStream types =
          expand.types().length == 0
              ? IntStream.range(0, raw.catalog().types().names().size())
              : Arrays.stream(expand.types());
      return expand(
          expand.along(types.filter(graph::showsEdges).toArray(), expand.farLabel()), input);
    }
    VertexColumn given = expand.farEnds() != null ? expand.farEnds().vertices() : input.partners();
    if (given == null
        && (expand.projection().countOnly() || expand.limit().isBounded())
        && goesByLabel(expand.farLabel(), expand)) {
      return new JoinedReads(
          graph.shownLabels(), label -> expand(expand.along(expand.types(), label), input));
    }
    Shown far = given == null ? graph.label(expand.farLabel()) : graph.labelsOf(given);
    return open(expand, input, Guess.NONE, edges, graph.labelsOf(input.vertices()), far);
  }

  /** One read for each of a few visible labels leaves counts, limits and hidden rows in storage. */
  private boolean goesByLabel(int label, ReadSpec spec) {
    return label == ReadSpec.ANY_LABEL
        && graph.label(label).hidesSome()
        && graph.shownLabels().length <= (spec.limit().stable() ? 1 : MOST_LABELS_APART);
  }

  /** Takes what shows of the read's own elements and, if they are edges, of their two ends. */
  private Read open(ReadSpec spec, ReadInput input, Guess guess, Shown own, Shown near, Shown far) {
    boolean dropsRows = own.hidesSome() || near.hidesSome() || far.hidesSome();
    if (!dropsRows && readsOnlyWhatShows(spec, own)) {
      return raw.storage().open(spec, input, guess);
    }
    OwnSight.Values values = raw.writes().ownValuesIn(spec, input.vertices());
    Shown shown = values.isEmpty() ? own : own.withOwnValues();
    if (shown.hidesAll()
        || near.hidesAll()
        || far.hidesAll()
        || VisibleRows.neededBy(spec).anyMatch(shown::never)) {
      return Read.of(null);
    }
    ReadSpec blind = withoutHidden(spec, shown);
    return !dropsRows && readsOnlyWhatShows(blind, shown)
        ? raw.storage().open(blind, input, guess)
        : new VisibleRows(this, blind, input, values, shown, near, far);
  }

  private static boolean readsOnlyWhatShows(ReadSpec spec, Shown own) {
    return !spec.usesProperty(property -> !own.always(property))
        && (!spec.projection().wholeRows() || own.alwaysWholeRows());
  }

  /** The read without the properties that never show, if its tests of them all pass a null. */
  private static ReadSpec withoutHidden(ReadSpec spec, Shown own) {
    IntPredicate hidden = own::never;
    IntUnaryOperator seen = property -> hidden.test(property) ? Catalog.UNKNOWN : property;
    Limit limit = spec.limit();
    Projection columns = spec.projection();
    return spec.with(
        spec.filters().stream().filter(filter -> !hidden.test(filter.property())).toList(),
        new Limit(
            limit.rows(), seen.applyAsInt(limit.orderBy()), limit.descending(), limit.stable()),
        new Projection(
            columns.vertices(),
            columns.edgeIds(),
            Arrays.stream(columns.properties()).map(seen).toArray(),
            columns.wholeRows(),
            columns.countOnly()));
  }

  /** An entry tells that its values are in use, so it shows only if they do, on its owner. */
  private Read entries(ReadSpec spec, ReadInput input) {

    VertexColumn owners = new VertexColumn(input.size());
    Rows all = new Rows(spec.projection(), input.size());
    Projection whole = new Projection(false, false, spec.projection().properties(), true, false);
    try (Read read =
        raw.storage().open(spec.with(spec.filters(), Limit.NONE, whole), input, Guess.NONE)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int row = 0; row < rows.groupCount(); row++) {
          PropertyMap entry = rows.wholeRows().get(row);
          owners.add(
              UniqueEntries.ownerOf(
                  entry.get(UniqueEntries.OWNER_LABEL), entry.get(UniqueEntries.OWNER_KEY)));
          all.addFrom(rows, row, spec.projection(), ReadableProperties.ALL);
          all.endGroup(rows.input(row), 1);
        }
      }
    }
    IntFunction<@Nullable ReadableProperties> readable = readableOf(owners);
    Rows shown =
        all.select(row ->
            showsValues(
                input.vertices().label(all.input(row)), owners.label(row), readable.apply(row)));
    return Read.of(shown.size() == 0 ? null : shown);
  }

  private boolean showsValues(int entryLabel, int ownerLabel, @Nullable ReadableProperties owner) {
    int key = raw.catalog().keyProperty(ownerLabel);
    return owner != null
        && raw.catalog().uniques().stream()
            .anyMatch(unique ->
                unique.entryLabel() == entryLabel
                    && unique.properties().stream()
                        .allMatch(property -> owner.test(property == key ? Filter.KEY : property)));
  }

  /**
   * For each of these vertices, what shows of it, or null. It reads their marks if those decide.
   */
  IntFunction<@Nullable ReadableProperties> readableOf(VertexColumn vertices) {
    IntFunction<@Nullable ReadableProperties> then = readableIn(raw.storage(), vertices, null);
    IntFunction<@Nullable ReadableProperties> today = readableToday(vertices);
    return row -> ReadableProperties.inBoth(then.apply(row), today.apply(row));
  }

  /**
   * At a checkpoint, no more shows of a vertex than the labels that it has today, or had last,
   * allow (K13).
   */
  IntFunction<@Nullable ReadableProperties> readableToday(VertexColumn vertices) {
    RawGraph.Today today = raw.today();
    if (today == null) {
      return _ -> ReadableProperties.ALL;
    }
    IntFunction<@Nullable ReadableProperties> present =
        readableIn(today, vertices, ReadableProperties.ALL);
    Map<VertexId, List<PropertyMap>> endings = today.endings().marksOf(decidedByMarks(vertices));
    return row -> {
      ReadableProperties readable = present.apply(row);
      for (PropertyMap marks : endings.getOrDefault(vertices.get(row), List.of())) {
        readable = ReadableProperties.inBoth(readable, graph.ofVertex(vertices.label(row), marks));
      }
      return readable;
    };
  }

  private IntFunction<@Nullable ReadableProperties> readableIn(
      EntryTable.Reader version, VertexColumn vertices, @Nullable ReadableProperties ifAbsent) {
    Map<VertexId, PropertyMap> marks =
        FetchedRows.of(version, decidedByMarks(vertices), graph.marks());
    return row -> {
      PropertyMap own =
          graph.label(vertices.label(row)).byMarks()
              ? marks.get(vertices.get(row))
              : PropertyMap.EMPTY;
      return own == null ? ifAbsent : ofVertex(vertices, row, own);
    };
  }

  /** What shows of one of these vertices, which has these marks now. Null if it is hidden. */
  @Nullable ReadableProperties ofVertex(VertexColumn vertices, int row, PropertyMap marks) {
    OwnSight sight = raw.writes().ownSight();
    int label = vertices.label(row);
    ReadableProperties readable = graph.ofVertex(label, sight.in(vertices, row, marks));
    if (readable == null || readable.key() || !graph.showsKey(label)) {
      return readable;
    }
    // The statement still sees the label's keys, as it did when it began, but may not see this one.
    if (!sight.isNew(vertices.get(row))) {
      throw Rights.forbidden(
          "read the keys of "
              + Element.vertex(raw.catalog().labels().name(label))
              + " any longer, since one of them has gained a label that hides its key");
    }
    return new ReadableProperties(readable.others(), readable.exceptions(), true);
  }

  private Set<VertexId> decidedByMarks(VertexColumn vertices) {
    Set<VertexId> decided = new LinkedHashSet<>();
    for (int row = 0; graph.marks().length > 0 && row < vertices.size(); row++) {
      if (graph.label(vertices.label(row)).byMarks()) {
        decided.add(vertices.get(row));
      }
    }
    return decided;
  }

  /** The marks of a row whose last columns are those of {@link VisibleGraph#marks}. */
  PropertyMap marksIn(Rows rows, int row) {
    @Nullable Object[] values = new Object[graph.marks().length];
    for (int i = 0; i < values.length; i++) {
      values[i] = rows.property(rows.propertyCount() - values.length + i).get(row);
    }
    return new PropertyMap(graph.marks(), values);
  }
}
