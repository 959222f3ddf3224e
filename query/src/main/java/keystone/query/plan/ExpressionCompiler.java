package keystone.query.plan;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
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
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.Functions;
import keystone.cypher.function.Operators;
import keystone.cypher.function.ScalarFunction;
import keystone.cypher.function.Traits;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.LabelMarks;
import keystone.model.read.ReadSpec;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Columns;
import keystone.query.execution.Entities;
import keystone.query.execution.Evaluator;
import keystone.query.execution.PropertyName;
import keystone.query.expression.Call;
import keystone.query.expression.Choice;
import keystone.query.expression.Comprehension;
import keystone.query.expression.Constant;
import keystone.query.expression.DynamicNames;
import keystone.query.expression.Infix;
import keystone.query.expression.KeyOf;
import keystone.query.expression.LabelTest;
import keystone.query.expression.Logic;
import keystone.query.expression.MarkedLabels;
import keystone.query.expression.Membership;
import keystone.query.expression.PropertyOf;
import keystone.query.expression.Quantification;
import keystone.query.expression.Reduction;
import keystone.query.expression.Slot;
import keystone.query.expression.SubqueryValue;
import keystone.query.read.VertexRead;
import keystone.query.result.UnknownName;
import org.jspecify.annotations.Nullable;

/** Turns expressions into evaluators, tracing each property to a read wherever it can. */
final class ExpressionCompiler {
  private final Builder builder;
  private final PlanContext context;
  private final Scope scope;

  ExpressionCompiler(Builder builder, Scope scope) {
    this.builder = builder;
    this.context = builder.context;
    this.scope = scope;
  }

  Evaluator compile(Expression expression) {
    return switch (expression) {
      case Literal(Object value) -> new Constant.Fixed(value);
      case Parameter(String name) ->
          new Constant.Given(Collections.binarySearch(context.parameters, name));
      case Variable(String name) -> scope.get(name).value();
      case Property(var subject, String key) -> property(subject, key, false);
      case ListLiteral(var elements) ->
          pure(elements, (values, _) -> Arrays.asList(values.clone()));
      case MapLiteral(var entries) ->
          pure(
              List.copyOf(entries.values()),
              (values, _) -> putAll(new LinkedHashMap<>(), entries.keySet(), values, 0));
      case Unary(var operator, Property(var subject, String key))
          when operator == UnaryOperator.IS_NULL || operator == UnaryOperator.IS_NOT_NULL -> {
        List<Evaluator> value = List.of(property(subject, key, true));
        yield folded(Call.pure(value, (values, _) -> Operators.apply(operator, values[0])), value);
      }
      case Unary(var operator, var operand) ->
          pure(List.of(operand), (values, _) -> Operators.apply(operator, values[0]));
      case Binary binary -> binary(binary);
      case Slice(var list, var from, var to) ->
          pure(
              List.of(list, from, to),
              (v, execution) -> Operators.slice(v[0], v[1], v[2], execution));
      case HasLabel(var subject, var labels) -> labelTest(subject, labels);
      case Expression.HasDynamicLabels(var subject, var names, boolean any) -> {
        LabelExpression.Dynamic test = new LabelExpression.Dynamic(names, any);
        yield testByNames(subject, compile(names), value -> test.with(DynamicNames.in(value)));
      }
      case Expression.HasType(var subject, var type) ->
          pure(List.of(subject), (values, _) -> type.includes(values[0]));
      case Case(var branches, var otherwise) ->
          new Choice(
              branches.stream().map(branch -> compile(branch.condition())).toList(),
              branches.stream().map(branch -> compile(branch.result())).toList(),
              compile(otherwise));
      case FunctionCall call -> function(call);
      case ListComprehension comprehension -> comprehension(comprehension);
      case Quantified(var quantifier, String variable, var list, var predicate) -> {
        int slot = builder.newSlot();
        yield new Quantification(
            quantifier, compile(list), slot, with(variable, slot).compile(predicate));
      }
      case Reduce reduce -> reduction(reduce, null);
      case Expression.AllReduce(var total, var initial, var name, var list, var step, var test) ->
          reduction(new Reduce(total, initial, name, list, step), test);
      case MapProjection projection -> mapProjection(projection);
      case Subquery subquery -> subquery(subquery);
      case Aggregate aggregate ->
          throw context.positions.unsupported(aggregate, "An aggregate here");
    };
  }

  private List<Evaluator> compileAll(List<Expression> expressions) {
    return expressions.stream().map(this::compile).toList();
  }

  private Evaluator pure(List<Expression> arguments, Call.RowFunction function) {
    int subqueriesBefore = builder.subqueryCount();
    List<Evaluator> compiled = compileAll(arguments);
    boolean sideBySide =
        builder.subqueryCount() - subqueriesBefore > 1 && !builder.traits().has(Traits.ACTS);
    return folded(new Call(compiled, function, true, false, sideBySide), compiled);
  }

  /** Makes a deterministic evaluator a constant if all its operands are. */
  private Evaluator folded(Evaluator evaluator, List<Evaluator> operands) {
    return context.uses(Optimisation.CONSTANTS)
            && operands.stream().allMatch(Constant.class::isInstance)
        ? new Constant.Computed(context.newConstant(), evaluator, 0)
        : evaluator;
  }

  private @Nullable Binding bindingOf(Expression expression) {
    return expression instanceof Variable(String name) ? scope.get(name) : null;
  }

  private Evaluator property(Expression subject, String key, boolean nullIfDeleted) {
    PropertyName property = context.property(key);
    Binding binding = bindingOf(subject);
    if (binding instanceof Binding.Vertex || binding instanceof Binding.Edge) {
      context.noteRead(UnknownName.Kind.PROPERTY_KEY, List.of(key));
    }
    if (binding instanceof Binding.Vertex(int slot, int label, _)) {
      if (context.isKey(label, key) && (context.isFresh(slot) || !nullIfDeleted)) {
        return new KeyOf(slot);
      }
      if (context.isFresh(slot)) {
        return new Slot(builder.readOf(Text.of(subject), slot).slotOf(property));
      }
    }
    if (binding instanceof Binding.Edge(var edge, _) && context.isFresh(edge.id())) {
      return new Slot(edge.properties().slotOf(property));
    }
    Evaluator whole = wholeSubject(subject);
    return folded(new PropertyOf(whole, property, nullIfDeleted), List.of(whole));
  }

  /** Reads rows only if the vertices may have marks. */
  private Evaluator labels(Expression subject, Call.RowFunction fromRow) {
    int label =
        bindingOf(subject) instanceof Binding.Vertex vertex ? vertex.label() : ReadSpec.ANY_LABEL;
    if (context.hasDynamicWrites || context.labels.mayHaveMarks(label)) {
      return new Call(List.of(wholeSubject(subject)), fromRow, true, true, false);
    }
    return pure(
        List.of(subject),
        (values, execution) ->
            values[0] instanceof VertexId vertex && !execution.entities().isDeleted(vertex)
                ? LabelMarks.labelsOf(vertex.label(), PropertyMap.EMPTY, execution.catalog())
                : fromRow.apply(values, execution));
  }

  private Evaluator labelTest(Expression subject, LabelExpression test) {
    switch (bindingOf(subject)) {
      case Binding.Vertex _ -> context.noteRead(UnknownName.Kind.LABEL, test.names());
      case Binding.Edge _ -> context.noteRead(UnknownName.Kind.RELATIONSHIP_TYPE, test.names());
      case null, default -> {}
    }
    if (context.hasDynamicWrites
        && !(test instanceof LabelExpression.IdentifiedBy)
        && !(bindingOf(subject) instanceof Binding.Vertex && context.isKeyedLabel(test))) {
      return testByNames(subject, new Constant.Fixed(null), _ -> test);
    }
    if (bindingOf(subject) instanceof Binding.Vertex(int slot, int label, boolean mayBeNull)
        && !mayBeNull
        && context.isFresh(slot)) {
      Expression onMarks = context.labels.onMarks(subject, label, test);
      if (onMarks != null) {
        return compile(onMarks);
      }
      Map<Integer, Expression> ofEach =
          label == ReadSpec.ANY_LABEL && builder.findRead(slot) != null
              ? context.labels.onMarksOfEach(subject, test)
              : Map.of();
      if (!ofEach.isEmpty()) {
        return new MarkedLabels(
            slot,
            context.labels.passing(test).must(),
            IntList.of(ofEach.keySet().stream().mapToInt(carrier -> carrier).toArray()),
            compileAll(List.copyOf(ofEach.values())));
      }
    }
    LabelPlanner.Passing passing = context.labels.passing(test);
    return new LabelTest(
        compile(subject), test, passing.must(), passing.unsure(), context.matchingTypes(test));
  }

  /** A test of labels that counts on nothing in the catalog. */
  private Evaluator testByNames(
      Expression subject, Evaluator names, Function<@Nullable Object, LabelExpression> test) {
    return new Call(
        List.of(wholeSubject(subject), names),
        (v, execution) ->
            v[0] == null ? null : DynamicNames.test(v[0], test.apply(v[1]), execution),
        true,
        true,
        false);
  }

  /** Compiles something whose whole row will be read, and has its lookup bring that along. */
  private Evaluator wholeSubject(Expression subject) {
    if (bindingOf(subject) instanceof Binding.Vertex vertex) {
      VertexRead lookup = context.lookups.get(vertex.slot());
      if (lookup != null) {
        lookup.rememberWholeRows();
      }
    }
    return compile(subject);
  }

  private Evaluator binary(Binary binary) {
    BinaryOperator operator = binary.operator();
    if (operator == BinaryOperator.SUBSCRIPT) {
      return onProperties(
          List.of(binary.left(), binary.right()),
          _ -> false,
          (v, execution) -> Operators.apply(operator, v[0], v[1], execution));
    }
    if ((operator == BinaryOperator.EQUAL || operator == BinaryOperator.NOT_EQUAL)
        && bindingOf(binary.left()) instanceof Binding.Edge one
        && bindingOf(binary.right()) instanceof Binding.Edge other) {
      return new Infix(operator, one.identity(), other.identity());
    }
    Evaluator left = compile(binary.left());
    Evaluator right = compile(binary.right());
    Evaluator evaluator;
    if (operator == BinaryOperator.AND || operator == BinaryOperator.OR) {
      evaluator = new Logic(operator == BinaryOperator.OR, left, right);
    } else if (operator == BinaryOperator.IN && context.uses(Optimisation.CONSTANTS)) {
      evaluator = new Membership(left, right, context.newConstant());
    } else {
      evaluator = new Infix(operator, left, right);
    }
    return folded(evaluator, List.of(left, right));
  }

  private Evaluator function(FunctionCall call) {
    ScalarFunction function = call.function();
    List<Expression> arguments = call.arguments();
    Binding first = arguments.isEmpty() ? null : bindingOf(arguments.getFirst());
    if ((function == ScalarFunction.LENGTH || function == ScalarFunction.SIZE)
        && first instanceof Binding.Path path) {
      return path.length();
    }
    if (function == ScalarFunction.TYPE && first instanceof Binding.Edge(var edge, _)) {
      return Call.pure(
          List.of(new Slot(edge.type())),
          (v, execution) -> v[0] instanceof Long type ? execution.typeName(type.intValue()) : null);
    }
    if (function == ScalarFunction.ID && first instanceof Binding.Edge edge) {
      return edge.identity();
    }
    if (function == ScalarFunction.ID || function == ScalarFunction.ELEMENT_ID) {
      return pure(
          arguments,
          (values, execution) -> {
            values[0] =
                values[0] instanceof VertexId vertex
                    ? execution.entities().identified(vertex)
                    : values[0];
            return Functions.apply(function, values, execution);
          });
    }
    Call.RowFunction apply = (values, execution) -> Functions.apply(function, values, execution);
    if (function == ScalarFunction.LABELS) {
      return labels(arguments.getFirst(), apply);
    }
    if (function == ScalarFunction.POINT && arguments.getFirst() instanceof Expression.MapLiteral) {
      return pure(arguments, apply);
    }
    if (function == ScalarFunction.KEYS
        || function == ScalarFunction.PROPERTIES
        || function == ScalarFunction.POINT) {
      return onProperties(
          arguments,
          subject -> function == ScalarFunction.KEYS && subject instanceof VertexId,
          apply);
    }
    if (function.traits().has(Traits.READS_PROPERTIES)) {
      List<Evaluator> compiled = compileAll(arguments);
      return folded(new Call(compiled, apply, true, true, false), compiled);
    }
    Traits traits = function.traits();
    return traits.isUnrepeatable()
        ? new Call(compileAll(arguments), apply, !traits.has(Traits.VARIES), false, false)
        : pure(arguments, apply);
  }

  /**
   * A call that takes a vertex or an edge, as its first argument, as the map of its properties.
   *
   * @param emptyIfDeleted the elements that have none once they are deleted. Others then fail
   */
  private Evaluator onProperties(
      List<Expression> arguments,
      Predicate<@Nullable Object> emptyIfDeleted,
      Call.RowFunction function) {
    List<Evaluator> compiled = new ArrayList<>(List.of(wholeSubject(arguments.getFirst())));
    compiled.addAll(compileAll(arguments.subList(1, arguments.size())));
    Call.RowFunction onMap =
        (values, execution) -> {
          Object subject = values[0];
          Entities entities = execution.entities();
          boolean deleted =
              subject instanceof VertexId vertex
                  ? entities.isDeleted(vertex)
                  : subject instanceof EdgeValue edge && entities.isDeleted(edge);
          boolean isEmpty =
              deleted && emptyIfDeleted.test(subject) && entities.inDiagram(subject) == null;
          values[0] = isEmpty ? Map.of() : entities.asMap(subject);
          return function.apply(values, execution);
        };
    return folded(new Call(compiled, onMap, true, true, false), compiled);
  }

  private Evaluator mapProjection(MapProjection projection) {
    List<Expression> arguments = new ArrayList<>(List.of(projection.subject()));
    arguments.addAll(projection.entries().values());
    Call.RowFunction build =
        (values, _) -> {
          if (values[0] == null) {
            return null;
          }
          Map<Object, @Nullable Object> map = new LinkedHashMap<>();
          if (projection.allProperties()) {
            if (!(values[0] instanceof Map<?, ?> properties)) {
              throw Columns.mismatch("a map, a node or a relationship", values[0]);
            }
            map.putAll(properties);
          }
          return putAll(map, projection.entries().keySet(), values, 1);
        };
    return projection.allProperties()
        ? onProperties(arguments, _ -> true, build)
        : pure(arguments, build);
  }

  private static Object putAll(
      Map<Object, @Nullable Object> map, Set<String> keys, @Nullable Object[] values, int first) {
    int next = first;
    for (String key : keys) {
      map.put(key, values[next++]);
    }
    return map;
  }

  private Evaluator comprehension(ListComprehension comprehension) {
    int slot = builder.newSlot();
    ExpressionCompiler inner = with(comprehension.variable(), slot);
    Expression filter = comprehension.filter();
    return new Comprehension(
        compile(comprehension.list()),
        slot,
        filter == null ? null : inner.compile(filter),
        inner.compile(comprehension.result()));
  }

  private Evaluator reduction(Reduce reduce, @Nullable Expression test) {
    int accumulator = builder.newSlot();
    int element = builder.newSlot();
    ExpressionCompiler inner =
        with(reduce.accumulator(), accumulator).with(reduce.variable(), element);
    return new Reduction(
        compile(reduce.initial()),
        accumulator,
        compile(reduce.list()),
        element,
        inner.compile(reduce.step()),
        test == null ? null : inner.compile(test));
  }

  private Evaluator subquery(Subquery subquery) {
    Builder inner = builder.subquery(scope.forSubquery());
    List<Binding> columns = new QueryPlanner(inner).plan(subquery.query());
    Evaluator collected =
        subquery.kind() == SubqueryKind.COLLECT
            ? columns.getFirst().value()
            : new Constant.Fixed(null);
    return new SubqueryValue(subquery.kind(), inner.pipeline, collected);
  }

  private ExpressionCompiler with(String variable, int slot) {
    Scope inner = scope.copy();
    inner.bind(variable, new Binding.Value(new Slot(slot)));
    return new ExpressionCompiler(builder, inner);
  }
}
