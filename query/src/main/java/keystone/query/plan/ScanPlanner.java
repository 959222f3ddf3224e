package keystone.query.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.function.ScalarFunction;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.read.Comparison;
import keystone.model.read.ReadSpec;
import keystone.query.execution.EdgesByEntry;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Pipeline;
import keystone.query.expression.Call;
import keystone.query.expression.Infix;
import keystone.query.expression.Slot;
import keystone.query.read.EdgeSeekStep;
import keystone.query.read.EdgeSlots;
import keystone.query.read.PushedFilter;
import keystone.query.read.PushedSearch;
import keystone.query.read.ScanStep;
import keystone.query.read.Scanned;
import keystone.query.read.ScannedEdges;
import keystone.query.read.ScannedVertices;
import keystone.query.read.VertexRead;
import keystone.query.relational.ApplyStep;
import keystone.query.relational.FilterStep;
import keystone.query.relational.VertexUnionStep;
import org.jspecify.annotations.Nullable;

/**
 * Starts a MATCH by going through all vertices of a label, or all edges of a type, or from edges'
 * ids.
 */
final class ScanPlanner {
  /** Past this many labels, one scan of everything beats a scan or a lookup for each. */
  private static final int MOST_LABELS_APART = 16;

  static final int MERIT_OF_A_LOOKUP = Integer.MAX_VALUE - 1;

  private final Builder builder;
  private final PlanContext context;
  private final Predicates predicates;
  private final PageOrder order;

  ScanPlanner(Builder builder, Predicates predicates, PageOrder order) {
    this.builder = builder;
    this.context = builder.context;
    this.predicates = predicates;
    this.order = order;
  }

  /** How narrow a scan for a node is likely to be. Higher is better. */
  int merit(String node) {
    boolean labelled =
        context.labels.required(predicates.labelsWrittenOn(node)).findAny().isPresent();
    return merit(node, false, predicates.labelOf(node), labelled ? 2 : 0);
  }

  /** The same for a link, or -1 if it is not one edge of one type between two new nodes. */
  int merit(Link link) {
    if (!canBind(link)
        || !(((PathPattern.Relationship) link.syntax()).types()
            instanceof LabelExpression.Name(String type))
        || link.left().equals(link.right())) {
      return -1;
    }
    // With no tests, it beats a node only if that has no label either.
    return merit(link.name(), true, context.names.type(type), 2);
  }

  /** Whether it is one edge, and neither of its ends is bound. */
  boolean canBind(Link link) {
    return link.syntax() instanceof PathPattern.Relationship edge
        && edge.repeat() == null
        && !link.isShortest()
        && !builder.scope.has(link.left())
        && !builder.scope.has(link.right());
  }

  /** A unique constraint whose entries find the edges that a variable can be, or null. */
  private @Nullable Unique constraintFinding(String edge, int type) {
    Set<Integer> listed =
        predicates.pushableOn(edge).stream()
            .filter(Predicates.Test::isExact)
            .map(test -> context.names.property(test.key()))
            .collect(Collectors.toSet());
    return EdgesByEntry.constraintOn(type, listed::contains, context.catalog);
  }

  void scan(String node) {
    int label = predicates.labelOf(node);
    boolean byUnnamedKey =
        label != context.labels.namedSoleLabel(predicates.labelsWrittenOn(node))
            && isByKey(node, label);
    if ((label == ReadSpec.ANY_LABEL || byUnnamedKey)
        && context.uses(Optimisation.NARROW_SCANS)
        && scanEachLabel(node)) {
      return;
    }
    order.move(Route.Kind.VERTICES, node);
    SearchPlanner search = SearchPlanner.find(context, predicates, node, false, label);
    List<PushedFilter> filters =
        predicates.takeConstant(node, test -> predicates.isStored(label, test.key()));
    for (PushedFilter onKey :
        predicates.takeConstant(node, test -> context.isKey(label, test.key()))) {
      filters.add(new PushedFilter(null, onKey.comparison(), onKey.operand()));
    }
    PushedFilter join = takeJoin(node, key -> predicates.isStored(label, key));
    List<PushedFilter> ranges =
        predicates.copy(node, label, test -> PushedFilter.isRange(test.comparison()));
    String name =
        label <= Catalog.UNLABELLED ? node : node + ":" + context.catalog.labels().name(label);
    VertexRead read = builder.newRead(name, builder.newSlot());
    read.mustPass(filters);

    builder.add(
        new ScanStep(
            new ScannedVertices(label, read, ranges),
            join,
            compile(search),
            context.indexes(false, label, Index::ready)));
    builder.scope.bind(node, new Binding.Vertex(read.slot(), label, false));
  }

  /** Binds a link that has a {@linkplain #merit(Link) merit}, and both its ends. */
  void scan(Link link, Uniqueness uniqueness) {
    order.move(Route.Kind.EDGES, link.name());
    PathPattern.Relationship syntax = (PathPattern.Relationship) link.syntax();
    int[] types = context.typesToRead(syntax.types());
    Map<String, String> indexes = context.indexes(true, types[0], Index::ready);
    Stream.ofNullable(constraintFinding(link.name(), types[0]))
        .forEach(unique ->
            indexes.put(
                context.catalog.properties().name(unique.properties().getFirst()), unique.name()));
    SearchPlanner search = SearchPlanner.find(context, predicates, link.name(), true, types[0]);
    List<PushedFilter> filters = predicates.takeConstant(link.name(), _ -> true);
    PushedFilter join = takeJoin(link.name(), _ -> true);
    int start = builder.newSlot();
    int end = builder.newSlot();
    EdgeSlots edge = new EdgeSlots(builder.pipeline, start, end, true, false, types);
    Scanned edges = new ScannedEdges(Text.of(link, false), edge, filters);
    builder.add(new ScanStep(edges, join, compile(search), indexes));
    bind(link, edge, start, end, uniqueness);
  }

  /** Binds a link that it {@link #canBind} to the edges with these ids. Their test stays. */
  void seek(Link link, Expression ids, ScalarFunction kind, Uniqueness uniqueness) {
    order.move(Route.Kind.EDGES, link.name());
    Evaluator compiled = builder.compile(ids);
    int[] types = context.typesToRead(((PathPattern.Relationship) link.syntax()).types());
    int start = builder.newSlot();
    int end = builder.newSlot();
    EdgeSlots edge = new EdgeSlots(builder.pipeline, start, end, true, false, types);
    builder.add(
        new EdgeSeekStep(Text.of(link, false), edge, compiled, kind == ScalarFunction.ELEMENT_ID));
    bind(link, edge, start, end, uniqueness);
  }

  private void bind(Link link, EdgeSlots edge, int start, int end, Uniqueness uniqueness) {
    PathPattern.Arrow arrow = ((PathPattern.Relationship) link.syntax()).arrow();
    uniqueness.addScannedEdge(link, edge);
    builder.scope.bind(link.name(), new Binding.Edge(edge, false));
    if (link.left().equals(link.right())) {
      Evaluator same = new Infix(BinaryOperator.EQUAL, new Slot(start), new Slot(end));
      builder.add(new FilterStep(same, "a self-loop"));
      bindVertex(link.left(), start);
    } else if (arrow == PathPattern.Arrow.EITHER) {
      bindBothWays(link, start, end);
    } else {
      boolean reversed = arrow == PathPattern.Arrow.LEFT;
      bindVertex(link.from(reversed), start);
      bindVertex(link.to(reversed), end);
    }
  }

  private @Nullable PushedSearch compile(@Nullable SearchPlanner search) {
    return search == null ? null : search.compile(builder);
  }

  /** An undirected link matches each edge from each of its ends, and a self-loop once. */
  private void bindBothWays(Link link, int start, int end) {
    List<Evaluator> ends = List.of(new Slot(start), new Slot(end));
    int left =
        builder.unwind(
            Call.pure(ends, (v, _) -> Objects.equals(v[0], v[1]) ? v[0] : Arrays.asList(v.clone())),
            link.left());
    Evaluator other =
        Call.pure(
            List.of(new Slot(left), new Slot(start), new Slot(end)),
            (v, _) -> Objects.equals(v[0], v[1]) ? v[2] : v[1]);
    bindVertex(link.left(), left);
    bindVertex(link.right(), builder.project(other, link.right()));
  }

  /**
   * For {@code (n:A|B)} or {@code (n {id: 7})}, finds each identifying label's vertices apart,
   * since only then can keys and indexes be used. Returns false if that would gain nothing.
   */
  private boolean scanEachLabel(String node) {
    BitSet labels = new BitSet();
    labels.set(0, context.catalog.labels().names().size());
    int all = labels.cardinality();
    List<Predicates.Term> taken = new ArrayList<>(predicates.labelTermsOf(node));
    taken.forEach(term -> labels.and(context.labels.passing(Predicates.labelsIn(term)).may()));
    List<Predicates.Test> tests = predicates.testsOn(node);
    if (labels.cardinality() > MOST_LABELS_APART
        || (!isByKey(node, ReadSpec.ANY_LABEL) && labels.cardinality() == all)) {
      return false;
    }
    order.move(Route.Kind.VERTICES, node);
    // A term that may yet fail stays, since the rest of the MATCH may reject its row.
    tests.stream()
        .map(Predicates.Test::term)
        .filter(term -> term.screened || !term.mayFail)
        .forEach(taken::add);
    taken.forEach(predicates::remove);
    List<Expression> terms = taken.stream().map(term -> term.expression).toList();
    Builder union = builder.nested(builder.scope.copy());
    int slot = union.newSlot();
    List<Pipeline> parts =
        labels.stream().mapToObj(label -> part(union, node, label, terms, slot)).toList();
    union.add(new VertexUnionStep(parts, slot));
    builder.add(new ApplyStep(union.pipeline, false));
    bindVertex(node, slot);
    return true;
  }

  private boolean isByKey(String node, int label) {
    return predicates.testsOn(node).stream()
        .anyMatch(test -> test.isExact() && !predicates.isStored(label, test.key()));
  }

  private Pipeline part(Builder union, String node, int label, List<Expression> terms, int slot) {
    Builder part = union.nested(union.scope.copy());
    LabelExpression name = new LabelExpression.IdentifiedBy(label);
    PathPattern pattern =
        new PathPattern(
            null,
            PathPattern.Selector.ALL,
            List.of(new PathPattern.Node(node, name, null)),
            List.of());
    Expression where = terms.isEmpty() ? null : Expressions.join(BinaryOperator.AND, terms);
    new MatchPlanner(part, List.of(pattern), where, RowOrder.Fixed.ANY_ROUTE).plan();
    part.projectInto(slot, part.scope.get(node).value(), node);
    return part.pipeline;
  }

  private @Nullable PushedFilter takeJoin(String variable, Predicate<String> stored) {
    for (Predicates.Test test : predicates.pushableOn(variable)) {
      if (test.comparison() == Comparison.EQUAL && stored.test(test.key())) {
        return predicates.take(test);
      }
    }
    return null;
  }

  /**
   * Higher for more tests, for equalities, and above all for tests that an index can answer. Only
   * here do indexes and constraints have a say in where a MATCH starts.
   */
  private int merit(String variable, boolean onEdges, int labelOrType, int ofName) {
    Stream<Predicates.Test> tests = predicates.testsOn(variable).stream();
    if (order.isPlain()) {
      // Whether a further label has become a test of a mark goes by the catalog's names.
      long further =
          context.labels.required(predicates.labelsWrittenOn(variable)).distinct().skip(1).count();
      return ofName
          + 16 * (int) further
          + meritOfTests(tests.filter(test -> !LabelMarks.isMark(test.key())), Set.of());
    }
    if (!onEdges && UniqueSeek.find(variable, context, predicates) != null) {
      return MERIT_OF_A_LOOKUP;
    }
    return ofName
        + meritOfTests(tests, context.indexes(onEdges, labelOrType, _ -> true).keySet())
        + (SearchPlanner.find(context, predicates, variable, onEdges, labelOrType) == null
            ? 0
            : 4 * 16)
        + (onEdges && constraintFinding(variable, labelOrType) != null ? 1 << 10 : 0);
  }

  private static int meritOfTests(Stream<Predicates.Test> tests, Set<String> indexed) {
    int sum = 0;
    for (Predicates.Test test : tests.toList()) {
      boolean served = indexed.contains(test.key()) && PushedFilter.suitsIndex(test.comparison());
      sum += (test.isExact() ? 16 : 4) * (served ? 16 : 1);
    }
    return sum;
  }

  private void bindVertex(String node, int slot) {
    builder.scope.bind(node, new Binding.Vertex(slot, ReadSpec.ANY_LABEL, false));
  }
}
