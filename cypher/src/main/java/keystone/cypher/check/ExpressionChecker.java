package keystone.cypher.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.cypher.TokenNames;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Aggregate;
import keystone.cypher.ast.Expression.Binary;
import keystone.cypher.ast.Expression.Case;
import keystone.cypher.ast.Expression.FunctionCall;
import keystone.cypher.ast.Expression.HasLabel;
import keystone.cypher.ast.Expression.ListComprehension;
import keystone.cypher.ast.Expression.ListLiteral;
import keystone.cypher.ast.Expression.Literal;
import keystone.cypher.ast.Expression.MapLiteral;
import keystone.cypher.ast.Expression.MapProjection;
import keystone.cypher.ast.Expression.Parameter;
import keystone.cypher.ast.Expression.Property;
import keystone.cypher.ast.Expression.Quantified;
import keystone.cypher.ast.Expression.Reduce;
import keystone.cypher.ast.Expression.Slice;
import keystone.cypher.ast.Expression.Subquery;
import keystone.cypher.ast.Expression.SubqueryKind;
import keystone.cypher.ast.Expression.Unary;
import keystone.cypher.ast.Expression.Variable;
import keystone.cypher.ast.Expression.When;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Positions;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.ScalarFunction;
import keystone.cypher.function.Signature;
import keystone.cypher.type.StaticType;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** Checks expressions in one scope, and works out their types. */
final class ExpressionChecker {
  private static final StaticType HAS_PROPERTIES =
      StaticType.parse("MAP|NODE|RELATIONSHIP|INSTANT|DURATION|POINT");

  private final Checker checker;
  private final Positions positions;
  private final Scope scope;
  private final @Nullable Scope rows;
  private final Map<Expression, Typed> projected;

  /**
   * Makes a checker for one place in a query.
   *
   * @param rows the scope of the rows that an aggregate would read; null where none is allowed
   * @param projected expressions that a projection has computed, and what stands for each here
   */
  ExpressionChecker(
      Checker checker, Scope scope, @Nullable Scope rows, Map<Expression, Typed> projected) {
    this.checker = checker;
    this.positions = checker.positions;
    this.scope = scope;
    this.rows = rows;
    this.projected = projected;
  }

  Typed check(Expression e) {
    checker.spend(1);
    Typed known = lookUp(e);
    if (known != null) {
      return known;
    }
    if (checker.isBarePattern(e)) {
      throw positions.invalid(
          e, "A pattern can only be used as a predicate. Use COUNT { } or a pattern comprehension");
    }
    Typed checked = checkForm(e);
    return new Typed(positions.like(e, checked.expression()), checked.type());
  }

  /** Checks an expression that must be able to have the wanted type. */
  Typed expect(Expression e, StaticType wanted) {
    Typed checked = check(e);
    if (!checked.type().overlaps(wanted)) {
      throw positions.error(
          ErrorCode.SYNTAX, GqlStatus.INVALID_TYPE, e, TypeRules.mismatch(wanted, checked.type()));
    }
    return checked;
  }

  Expression predicate(Expression e) {
    if (!checker.isBarePattern(e) || lookUp(e) != null) {
      return expect(e, StaticType.BOOLEAN).expression();
    }
    Query.Single query = (Query.Single) ((Subquery) e).query();
    PathPattern pattern = ((Clause.Match) query.clauses().getFirst()).patterns().getFirst();
    for (String name : PatternChecker.variables(pattern)) {
      if (!scope.has(name)) {
        throw positions.invalid(
            e, "A pattern used as a predicate cannot introduce the new variable `" + name + "`");
      }
    }
    return positions.like(e, checkForm(e).expression());
  }

  /** Checks an expression that gives labels or types. */
  Expression names(Expression e) {
    Expression checked = expect(e, StaticType.STRING.or(StaticType.LIST)).expression();
    for (Expression name : e instanceof ListLiteral(var elements) ? elements : List.of(e)) {
      if (name instanceof Literal(var value)
          && !(value instanceof String text && TokenNames.isValid(text))) {
        throw positions.invalid(
            e, value instanceof String ? TokenNames.RULE : "A label or a type must be a string");
      }
    }
    return checked;
  }

  @Nullable LabelExpression labels(@Nullable LabelExpression test) {
    return test == null
        ? null
        : test.mapDynamic(part -> new LabelExpression.Dynamic(names(part.source()), part.any()));
  }

  @Nullable Expression where(@Nullable Expression e) {
    return e == null ? null : predicate(e);
  }

  private @Nullable Typed lookUp(Expression e) {
    if (projected.isEmpty()) {
      return null;
    }
    checker.spend(Expressions.size(e));
    return projected.get(e);
  }

  private Typed checkForm(Expression e) {
    return switch (e) {
      case Literal(var value) ->
          new Typed(e, value == null ? StaticType.ANY : StaticType.of(ValueType.of(value)));
      case Parameter _ -> new Typed(e, StaticType.ANY);
      case Variable variable -> new Typed(e, typeOf(variable));
      case Property(var subject, var key) ->
          new Typed(
              new Property(expect(subject, HAS_PROPERTIES).expression(), key), StaticType.ANY);
      case ListLiteral(var elements) -> {
        List<Typed> checked = elements.stream().map(this::check).toList();
        yield new Typed(new ListLiteral(expressions(checked)), TypeRules.anyOf(checked).list());
      }
      case MapLiteral _ -> new Typed(checkChildren(e), StaticType.MAP);
      case MapProjection projection -> {
        expect(projection.subject(), StaticType.ENTITY.or(StaticType.MAP));
        yield new Typed(checkChildren(e), StaticType.MAP);
      }
      case Unary unary -> unary(unary);
      case Binary binary -> binary(binary);
      case Slice(var list, var from, var to) -> {
        Typed whole = expect(list, StaticType.LIST);
        yield new Typed(
            new Slice(
                whole.expression(),
                expect(from, StaticType.INTEGER).expression(),
                expect(to, StaticType.INTEGER).expression()),
            whole.type().element().list());
      }
      case HasLabel(var subject, var labels) ->
          new Typed(
              new HasLabel(expect(subject, StaticType.ENTITY).expression(), labels),
              StaticType.BOOLEAN);
      case Expression.HasDynamicLabels(var subject, var names, boolean any) ->
          new Typed(
              new Expression.HasDynamicLabels(
                  expect(subject, StaticType.ENTITY).expression(), names(names), any),
              StaticType.BOOLEAN);
      case Expression.HasType _ -> new Typed(checkChildren(e), StaticType.BOOLEAN);
      case Case choice -> choice(choice);
      case FunctionCall(var function, var arguments) -> {
        List<Typed> checked = arguments(function.signature(), arguments);
        LiteralArguments.check(function, arguments, positions);
        if (function == ScalarFunction.RANGE
            && checked.stream().anyMatch(argument -> argument.type().within(StaticType.FLOAT))) {
          throw positions.error(
              ErrorCode.ARGUMENT, GqlStatus.INVALID_TYPE, e, "range() takes only integers");
        }
        yield new Typed(
            new FunctionCall(function, expressions(checked)), TypeRules.result(function, checked));
      }
      case Aggregate aggregate -> aggregate(aggregate);
      case ListComprehension comprehension -> comprehension(comprehension);
      case Quantified(var quantifier, var variable, var list, var predicate) -> {
        Typed source = expect(list, StaticType.LIST);
        Expression test = with(variable, source.type().element()).predicate(predicate);
        yield new Typed(
            new Quantified(quantifier, variable, source.expression(), test), StaticType.BOOLEAN);
      }
      case Reduce reduce -> reduce(reduce);
      case Expression.AllReduce all -> allReduce(all);
      case Subquery subquery -> subquery(subquery);
    };
  }

  private StaticType typeOf(Variable variable) {
    StaticType type = scope.find(variable.name());
    if (type != null) {
      return type;
    }
    checker.requireNotBarred(scope, variable, variable.name());

    throw checker.undefined(variable, variable.name());
  }

  private Typed unary(Unary unary) {
    UnaryOperator operator = unary.operator();
    if (operator == UnaryOperator.NOT) {
      return new Typed(new Unary(operator, predicate(unary.operand())), StaticType.BOOLEAN);
    }
    boolean sign = operator == UnaryOperator.NEGATE || operator == UnaryOperator.PLUS;
    Typed operand = expect(unary.operand(), sign ? TypeRules.SCALABLE : StaticType.ANY);
    return new Typed(
        new Unary(operator, operand.expression()), sign ? operand.type() : StaticType.BOOLEAN);
  }

  private Typed binary(Binary binary) {
    BinaryOperator operator = binary.operator();
    if (TypeRules.isLogical(operator)) {
      return new Typed(
          new Binary(operator, predicate(binary.left()), predicate(binary.right())),
          StaticType.BOOLEAN);
    }
    Typed left = expect(binary.left(), TypeRules.leftOperand(operator));
    Typed right = expect(binary.right(), TypeRules.rightOperand(operator, left.type()));
    return new Typed(
        new Binary(operator, left.expression(), right.expression()),
        TypeRules.result(operator, left.type(), right.type()));
  }

  private Typed choice(Case choice) {
    List<When> branches = new ArrayList<>();
    List<Typed> results = new ArrayList<>();
    for (When branch : choice.branches()) {
      Expression condition = predicate(branch.condition());
      results.add(check(branch.result()));
      branches.add(new When(condition, results.getLast().expression()));
    }
    results.add(check(choice.otherwise()));
    return new Typed(
        new Case(List.copyOf(branches), results.getLast().expression()), TypeRules.anyOf(results));
  }

  private Typed aggregate(Aggregate aggregate) {
    Signature signature = aggregate.function().signature();
    if (rows == null) {
      throw positions.invalid(
          aggregate,
          "Invalid use of aggregating function " + signature.name() + "(...) in this context");
    }
    if (Expressions.contains(
        aggregate, e -> e instanceof FunctionCall call && call.function() == ScalarFunction.RAND)) {
      throw positions.invalid(aggregate, "Can't use random numbers inside an aggregating function");
    }
    List<Typed> checked = checker.expressions(rows).arguments(signature, aggregate.arguments());
    LiteralArguments.check(aggregate, positions);
    return new Typed(
        new Aggregate(aggregate.function(), aggregate.distinct(), expressions(checked)),
        switch (aggregate.function()) {
          case COLLECT -> checked.getFirst().type().list();
          case MIN, MAX -> checked.getFirst().type();
          default -> signature.result();
        });
  }

  private Typed comprehension(ListComprehension e) {
    Typed source = expect(e.list(), StaticType.LIST);
    ExpressionChecker body = with(e.variable(), source.type().element());
    Expression filter = body.where(e.filter());
    Typed result = body.check(e.result());
    return new Typed(
        new ListComprehension(e.variable(), source.expression(), filter, result.expression()),
        result.type().list());
  }

  private Typed reduce(Reduce e) {
    Expression initial = check(e.initial()).expression();
    Typed source = expect(e.list(), StaticType.LIST);
    Typed step =
        with(e.accumulator(), StaticType.ANY)
            .with(e.variable(), source.type().element())
            .check(e.step());
    return new Typed(
        new Reduce(e.accumulator(), initial, e.variable(), source.expression(), step.expression()),
        StaticType.ANY);
  }

  private Typed allReduce(Expression.AllReduce e) {
    Expression initial = check(e.initial()).expression();
    Typed source = expect(e.list(), StaticType.LIST);
    ExpressionChecker body =
        with(e.accumulator(), StaticType.ANY).with(e.variable(), source.type().element());
    return new Typed(
        new Expression.AllReduce(
            e.accumulator(),
            initial,
            e.variable(),
            source.expression(),
            body.check(e.step()).expression(),
            body.predicate(e.test())),
        StaticType.BOOLEAN);
  }

  private Typed subquery(Subquery subquery) {
    QueryChecker.Result inner = checker.checkInExpression(subquery.query(), scope);
    List<String> columns = inner.query().columns();
    if (columns.equals(List.of(Subquery.COMPREHENSION_COLUMN))) {
      checker.notePatternComprehension();
    }
    if (subquery.kind() == SubqueryKind.COLLECT && columns.size() != 1) {
      throw positions.invalid(subquery, "COLLECT { } must end in a RETURN of one column");
    }
    return new Typed(
        new Subquery(subquery.kind(), inner.query()),
        switch (subquery.kind()) {
          case EXISTS -> StaticType.BOOLEAN;
          case COUNT -> StaticType.INTEGER;
          case COLLECT -> inner.typeOf(columns.getFirst()).list();
        });
  }

  /** The checker for a body in which this variable hides any other of its name. */
  private ExpressionChecker with(String name, StaticType type) {
    Scope inner = scope.nested();
    inner.put(name, type);
    projected.keySet().forEach(key -> checker.spend(Expressions.size(key)));
    Variable hidden = new Variable(name);
    Map<Expression, Typed> visible = new HashMap<>(projected);
    visible
        .entrySet()
        .removeIf(entry ->
            Expressions.contains(
                    entry.getKey(),
                    part -> part instanceof Subquery ? !hidden.isHidden() : part.equals(hidden))
                || entry.getValue().expression().equals(hidden));
    // Shorthand names a value by a comprehension over it, whose body is still evaluated once.
    return new ExpressionChecker(checker, inner, hidden.isHidden() ? rows : null, visible);
  }

  private List<Typed> arguments(Signature signature, List<Expression> arguments) {
    List<Typed> checked = new ArrayList<>();
    for (Expression argument : arguments) {
      checked.add(expect(argument, signature.parameter(checked.size())));
    }
    return checked;
  }

  private Expression checkChildren(Expression e) {
    return Expressions.mapChildren(e, child -> check(child).expression());
  }

  private static List<Expression> expressions(List<Typed> checked) {
    return checked.stream().map(Typed::expression).toList();
  }
}
