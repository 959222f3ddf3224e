package keystone.query.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.ScalarFunction;
import keystone.model.read.Comparison;
import keystone.model.read.ReadSpec;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Constant;
import keystone.query.read.FetchStep;
import keystone.query.read.PushedFilter;
import keystone.query.read.VertexRead;
import keystone.query.relational.FilterStep;
import keystone.query.relational.Screen;
import keystone.query.relational.ScreenStep;
import keystone.query.result.UnknownName;
import org.jspecify.annotations.Nullable;

/** The predicates of a MATCH that no step has taken yet. Each is applied as early as it can be. */
final class Predicates {
  private static final Set<BinaryOperator> COMPARISONS =
      Set.of(
          BinaryOperator.EQUAL,
          BinaryOperator.LESS,
          BinaryOperator.LESS_OR_EQUAL,
          BinaryOperator.GREATER,
          BinaryOperator.GREATER_OR_EQUAL,
          BinaryOperator.IN,
          BinaryOperator.STARTS_WITH);

  /** One term of the WHERE, or one label or property of the pattern. */
  static final class Term {
    final Expression expression;
    final Mentions mentions;
    final boolean mayFail;
    boolean screened;

    Term(Expression expression, Scope scope) {
      this.expression = expression;
      this.mentions = Mentions.of(expression);
      this.mayFail = Failures.mayFail(expression, scope);
    }

    /** Whether it is cheap to work out again, and gives the same. */
    boolean isPlain() {
      return !mentions.subquery && !mentions.unrepeatable;
    }
  }

  /** A term of the form {@code variable.key comparison operand}, whose operand can be evaluated. */
  record Test(Term term, String key, Comparison comparison, Expression operand) {
    /** Whether it lists the values that pass. */
    boolean isExact() {
      return comparison == Comparison.EQUAL || comparison == Comparison.IN;
    }
  }

  private final Builder builder;
  private final MatchPattern pattern;
  private final Set<String> fresh;
  // Each node's tests of labels as they were written, before any became a test of marks.
  private final Map<String, List<LabelExpression>> labelTests = new HashMap<>();
  private final Set<Term> pending = new LinkedHashSet<>();
  private final Map<String, List<Term>> pendingByVariable = new HashMap<>();

  Predicates(Builder builder, MatchPattern pattern) {
    this.builder = builder;
    this.pattern = pattern;
    this.fresh = pattern.fresh;
    pattern.predicates.forEach(this::add);
    for (String node : pattern.nodes) {
      labelTests.put(node, labelTermsOf(node).stream().map(Predicates::labelsIn).toList());
      for (Term term : labelTermsOf(node)) {
        builder.context.noteRead(UnknownName.Kind.LABEL, labelsIn(term).names());
      }
      if (fresh.contains(node) && !labelTermsOf(node).isEmpty()) {
        builder.context.matchedLabels.or(possibleLabels(node));
      }
    }
    if (builder.context.uses(Optimisation.PUSHED_FILTERS)) {
      pattern.nodes.stream().filter(fresh::contains).forEach(this::testMarks);
    }
  }

  /** Where a node has one identifying label, its other labels become tests of properties. */
  private void testMarks(String node) {
    int label = labelOf(node);
    Expression vertex = new Expression.Variable(node);
    for (Term term : labelTermsOf(node)) {
      Expression onMarks = builder.context.labels.onMarks(vertex, label, labelsIn(term));
      if (onMarks != null) {
        remove(term);
        add(new Expression.HasLabel(vertex, new LabelExpression.IdentifiedBy(label)));
        // An index serves an equality best.
        add(
            onMarks instanceof Expression.Unary(var operator, var mark)
                    && operator == UnaryOperator.IS_NOT_NULL
                ? new Expression.Binary(BinaryOperator.EQUAL, mark, new Expression.Literal(true))
                : onMarks);
      }
    }
  }

  void add(Expression predicate) {
    Term term = new Term(predicate, builder.scope);
    pending.add(term);
    term.mentions.variables.forEach(
        name -> pendingByVariable.computeIfAbsent(name, _ -> new ArrayList<>()).add(term));
  }

  void remove(Term term) {
    pending.remove(term);
    term.mentions.variables.forEach(
        name -> Objects.requireNonNull(pendingByVariable.get(name)).remove(term));
  }

  List<Term> mentioning(String variable) {
    return pendingByVariable.getOrDefault(variable, List.of());
  }

  /** The names of the paths that a link is part of. */
  List<String> pathsOf(Link link) {
    return pattern.paths.stream()
        .filter(path -> path.links().contains(link.name()))
        .map(MatchPattern.NamedPath::name)
        .toList();
  }

  List<Term> pending() {
    return List.copyOf(pending);
  }

  /** Whether each of the pattern's variables among these is bound, except for those excused. */
  boolean areBound(Set<String> variables, Set<String> excused) {
    return variables.stream()
        .allMatch(
            name -> !fresh.contains(name) || builder.scope.has(name) || excused.contains(name));
  }

  /** The identifying label that a node must have, or {@link ReadSpec#ANY_LABEL}. */
  int labelOf(String node) {
    return builder.context.labels.soleLabel(
        labelTermsOf(node).stream().map(Predicates::labelsIn).toList());
  }

  /** As the statement has them, with none turned into a test of marks. */
  List<LabelExpression> labelsWrittenOn(String node) {
    return labelTests.getOrDefault(node, List.of());
  }

  /** The identifying labels that a node may have. */
  BitSet possibleLabels(String node) {
    return builder.context.labels.passing(new LabelExpression.AllOf(labelsWrittenOn(node))).may();
  }

  /** Whether only vertices that have the label can match a node. */
  boolean mustHave(String node, String label) {
    LabelExpression name = new LabelExpression.Name(label);
    int sole = labelOf(node);
    return labelsWrittenOn(node).contains(name)
        || (sole >= 0 && builder.context.labels.passing(name).must().get(sole));
  }

  /** The terms that only test a node's labels. */
  List<Term> labelTermsOf(String node) {
    return mentioning(node).stream()
        .filter(term -> term.expression instanceof Expression.HasLabel(Expression.Variable _, _))
        .toList();
  }

  static LabelExpression labelsIn(Term labelTerm) {
    return ((Expression.HasLabel) labelTerm.expression).labels();
  }

  /** What a node's or an edge's id or element id must equal or be in, if that is known by now. */
  @Nullable Expression idsOf(String node, ScalarFunction kind) {
    Expression id = new Expression.FunctionCall(kind, List.of(new Expression.Variable(node)));
    for (Term term : mentioning(node)) {
      if (term.expression instanceof Expression.Binary(var operator, var left, var right)
          && !term.mentions.unrepeatable) {
        boolean equal = operator == BinaryOperator.EQUAL;
        Expression other =
            left.equals(id) && (equal || operator == BinaryOperator.IN)
                ? right
                : equal && right.equals(id) ? left : null;
        if (other != null && areBound(Mentions.of(other).variables, Set.of())) {
          return other;
        }
      }
    }
    return null;
  }

  /** The terms that compare a property of a variable with something else that is known by now. */
  List<Test> testsOn(String variable) {
    List<Test> tests = new ArrayList<>();
    for (Term term : mentioning(variable)) {
      if (!term.isPlain()) {
        continue;
      }
      Test test = asTest(term, variable);
      if (test != null) {
        Set<String> needed = Mentions.of(test.operand).variables;
        if (!needed.contains(variable) && areBound(needed, Set.of())) {
          tests.add(test);
        }
      }
    }
    return tests;
  }

  /**
   * Whether the variable may stand for a deleted vertex: one that an earlier clause bound, or the
   * end of a link that may have no edge, which is then the vertex at its other end.
   */
  private boolean mayBeDeleted(String variable) {
    return builder.context.mayMeetDeleted
        && (!fresh.contains(variable)
            || pattern.links.stream().anyMatch(link -> link.mayEndWithoutEdge(variable)));
  }

  /** Has the properties of such a vertex taken from the statement, which knows of its deletes. */
  private void guardAgainstDeleted(String variable) {
    if (mayBeDeleted(variable) && builder.scope.find(variable) instanceof Binding.Vertex vertex) {
      builder.confirm(variable);
      builder.context.markMayBeDeleted(vertex.slot());
    }
  }

  /** The tests that storage nodes may be given. */
  List<Test> pushableOn(String variable) {
    return builder.context.uses(Optimisation.PUSHED_FILTERS) ? testsOn(variable) : List.of();
  }

  /** Whether storage nodes can test this property, which they cannot where it may be a key. */
  boolean isStored(int label, String key) {
    PlanContext context = builder.context;
    return label == ReadSpec.ANY_LABEL
        ? !VertexRead.isAnyKey(context.property(key).plannedToken(), context.catalog)
        : !context.isKey(label, key);
  }

  /** Takes the tests that have a constant operand and are allowed, as filters. */
  List<PushedFilter> takeConstant(String variable, Predicate<Test> allowed) {
    List<PushedFilter> filters = new ArrayList<>();
    for (Test test : pushableOn(variable)) {
      if (allowed.test(test) && isConstant(test.operand)) {
        filters.add(take(test));
      }
    }
    return filters;
  }

  /** The same for a scan of a label's vertices, but they stay pending. */
  List<PushedFilter> copyConstant(String node, int label) {
    return copy(node, label, test -> isConstant(test.operand));
  }

  /** Some tests as filters for a scan of a label's vertices. They stay pending. */
  List<PushedFilter> copy(String node, int label, Predicate<Test> allowed) {
    return pushableOn(node).stream()
        .filter(test ->
            (isStored(label, test.key) || builder.context.isKey(label, test.key))
                && allowed.test(test))
        .map(test ->
            new PushedFilter(
                isStored(label, test.key) ? builder.context.property(test.key) : null,
                test.comparison,
                builder.compile(test.operand)))
        .toList();
  }

  PushedFilter take(Test test) {
    remove(test.term);
    builder.context.noteRead(UnknownName.Kind.PROPERTY_KEY, List.of(test.key));
    return new PushedFilter(
        builder.context.property(test.key), test.comparison, builder.compile(test.operand));
  }

  /** Applies every term whose variables are bound, those that need no read first. */
  void applyReady() {
    List<Term> ready =
        pending.stream()
            .filter(
                term -> !term.mentions.unrepeatable && areBound(term.mentions.variables, Set.of()))
            .toList();
    ready.forEach(term -> term.mentions.variables.forEach(this::guardAgainstDeleted));
    ready.stream().filter(term -> !mayRead(term)).forEach(this::apply);
    ready.stream()
        .flatMap(term -> Stream.ofNullable(keepCarriers(term)))
        .toList()
        .forEach(this::fetchMarks);
    for (Term term : ready) {
      term.mentions.variables.forEach(this::pushIntoFetch);
    }
    List<Term> rest = ready.stream().filter(pending::contains).toList();
    builder.prefetch(rest.stream().map(term -> term.expression).toList(), builder.scope);
    rest.stream().filter(term -> !term.mentions.subquery).forEach(this::apply);
    rest.stream().filter(term -> term.mentions.subquery).forEach(this::apply);
  }

  /**
   * Applies the terms, such as {@code rand() < 0.1}, that must be worked out for each whole match.
   */
  void applyUnrepeatable() {
    pending().stream().filter(term -> term.mentions.unrepeatable).forEach(this::apply);
  }

  /**
   * For a test of labels that only marks can pass, drops the vertices that cannot have one. Returns
   * the variable if it does, since a fetch of all that are left then reads no more than the test.
   */
  private @Nullable String keepCarriers(Term term) {
    if (!(term.expression instanceof Expression.HasLabel(Expression.Variable subject, var test))
        || !pending.contains(term)
        || !(builder.scope.find(subject.name())
            instanceof Binding.Vertex(int slot, int label, boolean mayBeNull))
        || label != ReadSpec.ANY_LABEL
        || mayBeNull
        || builder.context.hasDynamicWrites
        || !builder.context.isFresh(slot)
        || builder.findRead(slot) != null) {
      return null;
    }
    LabelPlanner labels = builder.context.labels;
    List<LabelExpression> carriers =
        labels.onMarksOfEach(subject, test).keySet().stream()
            .<LabelExpression>map(LabelExpression.IdentifiedBy::new)
            .toList();
    if (carriers.isEmpty() || !labels.passing(test).must().isEmpty()) {
      return null;
    }
    builder.filter(new Expression.HasLabel(subject, new LabelExpression.AnyOf(carriers)));
    return subject.name();
  }

  /** The fetch brings whole rows if they turn out to be needed. */
  private void fetchMarks(String node) {
    int slot = builder.vertex(node).slot();
    builder.context.lookups.put(slot, builder.readOf(node, slot));
  }

  private void pushIntoFetch(String variable) {
    if (mayBeDeleted(variable)
        || !(builder.scope.find(variable)
            instanceof Binding.Vertex(int slot, int label, boolean mayBeNull))) {
      return;
    }
    VertexRead earlier = builder.findRead(slot);
    if (earlier == null
        || (builder.pipeline.lastStep() instanceof FetchStep last && last.has(earlier))) {
      // A fetch drops the rows whose vertex is null, and IS NULL is the one test that they pass.
      List<PushedFilter> filters =
          takeConstant(
              variable,
              test ->
                  isStored(label, test.key)
                      && !(mayBeNull && test.comparison == Comparison.IS_NULL));
      if (!filters.isEmpty()) {
        builder.fetch(variable, slot).mustPass(filters);
      }
    }
  }

  private void apply(Term term) {
    remove(term);
    if (term.expression instanceof Expression.HasLabel(Expression.Variable(var name), var test)
        && builder.scope.get(name)
            instanceof Binding.Vertex(int slot, int label, boolean mayBeNull)) {
      LabelPlanner labels = builder.context.labels;
      if (mayBeNull || mayBeDeleted(name) || label < 0 || !labels.passing(test).must().get(label)) {
        builder.filter(term.expression);
      }
      builder.scope.bind(
          name,
          new Binding.Vertex(
              slot, label == ReadSpec.ANY_LABEL ? labels.soleLabel(List.of(test)) : label, false));
    } else if (term.isPlain() && term.mayFail) {
      Evaluator predicate = builder.compile(term.expression);
      RestOfMatch rest = rest(List.of(term.expression));
      builder.add(
          new FilterStep(predicate, Text.of(term.expression), rest.isEmpty() ? null : rest));
    } else {
      builder.filter(term.expression);
    }
  }

  /** Screens the rows for operands that may fail, and that a read may take from now on. */
  void screenOperands() {
    List<Expression> terms = new ArrayList<>();
    List<Evaluator> operands = new ArrayList<>();
    for (Term term : pending) {
      Expression operand = term.screened ? null : fallibleOperand(term);
      if (operand != null) {
        term.screened = true;
        terms.add(term.expression);
        operands.add(builder.compile(operand));
      }
    }
    if (!terms.isEmpty()) {
      builder.add(new ScreenStep(new Screen(operands, rest(terms))));
    }
  }

  /** A constant, or a value that is known by now and that names an element or bounds an edge. */
  private @Nullable Expression fallibleOperand(Term term) {
    if (!term.mayFail
        || !term.isPlain()
        || !(term.expression instanceof Expression.Binary(var operator, var left, var right))
        || !COMPARISONS.contains(operator)) {
      return null;
    }
    boolean seeks =
        !areBound(term.mentions.variables, Set.of())
            && (operator == BinaryOperator.EQUAL
                || operator == BinaryOperator.IN
                || term.mentions.variables.stream()
                    .filter(name -> fresh.contains(name) && !pattern.nodes.contains(name))
                    .anyMatch(edge -> asTest(term, edge) != null));
    return Stream.of(right, left)
        .filter(side -> Failures.mayFail(side, builder.scope))
        .filter(side -> seeks ? areBound(Mentions.of(side).variables, Set.of()) : isConstant(side))
        .findFirst()
        .orElse(null);
  }

  private RestOfMatch rest(List<Expression> screened) {
    List<Term> unapplied = new ArrayList<>(pending);
    pattern.guarded.forEach(
        later -> later.terms().forEach(term -> unapplied.add(new Term(term, builder.scope))));
    return new RestOfMatch(builder, pattern, unapplied, screened);
  }

  private boolean mayRead(Term term) {
    return term.mentions.subquery
        || term.mentions.anyProperty
        || (term.expression instanceof Expression.HasLabel(_, var test)
            && !builder.context.labels.passing(test).unsure().isEmpty())
        || Expressions.contains(
            term.expression,
            part ->
                part instanceof Expression.Property(Expression.Variable(var name), var key)
                    && builder.scope.find(name) instanceof Binding.Vertex vertex
                    && !builder.context.isKey(vertex.label(), key));
  }

  /** Whether it compiles to a constant. Trying that has no effect, as nothing in it is read. */
  private boolean isConstant(Expression operand) {
    Mentions mentions = Mentions.of(operand);
    return mentions.variables.stream()
            .allMatch(name -> builder.scope.find(name) instanceof Binding.Value(Constant _))
        && builder.compile(operand) instanceof Constant;
  }

  private static @Nullable Test asTest(Term term, String variable) {
    if (term.expression instanceof Expression.Unary(var operator, var operand)) {
      String key = keyOf(operand, variable);
      return key == null
          ? null
          : switch (operator) {
            case IS_NULL -> new Test(term, key, Comparison.IS_NULL, new Expression.Literal(null));
            case IS_NOT_NULL ->
                new Test(term, key, Comparison.IS_NOT_NULL, new Expression.Literal(null));
            default -> null;
          };
    }
    if (!(term.expression instanceof Expression.Binary(var operator, var left, var right))) {
      return null;
    }
    boolean flipped = keyOf(left, variable) == null;
    String key = keyOf(flipped ? right : left, variable);
    Expression operand = flipped ? left : right;
    Comparison comparison =
        switch (operator) {
          case EQUAL -> Comparison.EQUAL;
          case NOT_EQUAL -> operand instanceof Expression.Literal ? Comparison.NOT_EQUAL : null;
          case LESS -> flipped ? Comparison.GREATER : Comparison.LESS;
          case LESS_OR_EQUAL -> flipped ? Comparison.GREATER_OR_EQUAL : Comparison.LESS_OR_EQUAL;
          case GREATER -> flipped ? Comparison.LESS : Comparison.GREATER;
          case GREATER_OR_EQUAL -> flipped ? Comparison.LESS_OR_EQUAL : Comparison.GREATER_OR_EQUAL;
          case IN -> flipped ? null : Comparison.IN;
          case STARTS_WITH -> flipped ? null : Comparison.STARTS_WITH;
          default -> null;
        };
    return key == null || comparison == null ? null : new Test(term, key, comparison, operand);
  }

  private static @Nullable String keyOf(Expression expression, String variable) {
    return expression instanceof Expression.Property(Expression.Variable(var name), var key)
            && name.equals(variable)
        ? key
        : null;
  }
}
