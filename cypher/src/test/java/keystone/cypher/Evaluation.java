package keystone.cypher;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Binary;
import keystone.cypher.ast.Expression.FunctionCall;
import keystone.cypher.ast.Expression.ListLiteral;
import keystone.cypher.ast.Expression.Literal;
import keystone.cypher.ast.Expression.MapLiteral;
import keystone.cypher.ast.Expression.Property;
import keystone.cypher.ast.Expression.Slice;
import keystone.cypher.ast.Expression.Unary;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.function.Environment;
import keystone.cypher.function.Functions;
import keystone.cypher.function.Operators;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.value.ElementIds;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression of literals, operators and functions, without an executor. */
public final class Evaluation implements Environment {
  private static final Instant NOW = Instant.parse("2024-07-01T12:00:00Z");

  private final RandomGenerator random = new SplittableRandom(1);

  public static @Nullable Object of(String expression) {
    Query.Single query = (Query.Single) Cypher.compile("RETURN " + expression).statement();
    Projection returned = ((Clause.Return) query.clauses().getFirst()).projection();
    return new Evaluation().value(returned.items().getFirst().expression());
  }

  private @Nullable Object value(Expression e) {
    return switch (e) {
      case Literal(var value) -> value;
      case ListLiteral(var elements) -> values(elements);
      case MapLiteral(var entries) -> {
        Map<String, @Nullable Object> map = new LinkedHashMap<>();
        entries.forEach((key, entry) -> map.put(key, value(entry)));
        yield map;
      }
      case Property(var subject, var key) -> Operators.property(value(subject), key);
      case Unary(var operator, var operand) -> Operators.apply(operator, value(operand));
      case Binary(var operator, var left, var right) ->
          Operators.apply(operator, value(left), value(right), this);
      case Slice(var list, var from, var to) ->
          Operators.slice(value(list), value(from), value(to), this);
      case FunctionCall(var function, var arguments) ->
          Functions.apply(function, values(arguments).toArray(), this);
      default -> throw KeystoneException.unsupported("Evaluating this without an executor");
    };
  }

  private List<@Nullable Object> values(List<Expression> expressions) {
    List<@Nullable Object> values = new ArrayList<>();
    expressions.forEach(e -> values.add(value(e)));
    return values;
  }

  @Override
  public Instant transactionTime() {
    return NOW;
  }

  @Override
  public Instant statementTime() {
    return NOW;
  }

  @Override
  public Instant realTime() {
    return NOW;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public long idOf(VertexId vertex) {
    return ElementIds.id(vertex, 0);
  }

  @Override
  public List<String> labels(VertexId vertex) {
    return List.of("L" + vertex.label());
  }

  @Override
  public @Nullable Object asMap(@Nullable Object value) {
    return value;
  }

  @Override
  public String typeName(int token) {
    return "TYPE" + token;
  }

  @Override
  public void checkpoint() {}

  @Override
  public void charge(long bytes) {}
}
