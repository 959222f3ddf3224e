package keystone.cypher.check;

import java.util.Map;
import java.util.Set;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Positions;
import keystone.cypher.ast.Query;
import keystone.cypher.type.StaticType;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/** Checks one statement, and holds what the checkers of its parts share. */
public final class Checker {
  /**
   * Expressions and variables that the checks may visit. The longest plain list needs a quarter.
   */
  private static final long MAX_STEPS = 2_000_000;

  final Positions positions;

  private final Set<Expression> barePatterns;
  private boolean writes;
  private int openExpressions;
  private int openCalls;
  private boolean writesOutsideBatches;
  private boolean inBatch;
  private @Nullable Clause firstBatched;
  private long steps;
  private int comprehensions;

  public Checker(Positions positions, Set<Expression> barePatterns) {
    this.positions = positions;
    this.barePatterns = barePatterns;
  }

  /** The query in its checked form. */
  public Query check(Query query) {
    Query checked =
        new QueryChecker(this, QueryChecker.Place.STATEMENT).check(query, new Scope()).query();
    if (firstBatched != null && query instanceof Query.Union) {
      throw positions.invalid(firstBatched, nameOf(firstBatched) + " cannot be in a UNION");
    }
    if (firstBatched != null && writesOutsideBatches) {
      throw positions.unsupported(
          firstBatched, "A write outside " + nameOf(firstBatched) + ", in the same statement,");
    }
    return checked;
  }

  /** Whether the query that was checked has a {@code CALL { } IN TRANSACTIONS}. */
  public boolean batches() {
    return firstBatched != null;
  }

  /** Whether the query that was checked can change anything. */
  public boolean writes() {
    return writes;
  }

  /** An expression is evaluated as often, or as seldom, as suits the plan. */
  void requireOutsideExpression(Clause update) {
    if (openExpressions > 0) {
      throw positions.invalid(update, "A subquery in an expression cannot contain any updates");
    }
  }

  void noteWrite(Clause clause) {
    requireOutsideExpression(clause);
    writes = true;
    writesOutsideBatches |= !inBatch;
  }

  /** Notes a call of a procedure that writes in transactions of its own. */
  void noteBatches(Clause.CallProcedure call) {
    noteBatched(call);
    writes = true;
  }

  private void noteBatched(Clause call) {
    if (openCalls + openExpressions > 0) {
      throw positions.invalid(call, nameOf(call) + " cannot be inside a subquery");
    }
    firstBatched = firstBatched == null ? call : firstBatched;
  }

  private static String nameOf(Clause batched) {
    return batched instanceof Clause.CallProcedure call
        ? call.procedure().name()
        : "CALL { } IN TRANSACTIONS";
  }

  /** Checks the query of a CALL. */
  QueryChecker.Result checkInCall(Clause.CallSubquery call, Query query, Scope imported) {
    if (call.batching() != null) {
      noteBatched(call);
      inBatch = true;
    }
    openCalls++;
    QueryChecker.Result result =
        new QueryChecker(this, QueryChecker.Place.CALL).check(query, imported);
    inBatch &= --openCalls > 0;
    return result;
  }

  /** Checks the query of an EXISTS, a COUNT or a COLLECT, which cannot write at any depth. */
  QueryChecker.Result checkInExpression(Query query, Scope around) {
    openExpressions++;
    QueryChecker.Result result =
        new QueryChecker(this, QueryChecker.Place.EXPRESSION).check(query, around.nested());
    openExpressions--;
    return result;
  }

  void notePatternComprehension() {
    comprehensions++;
  }

  /** Rises with each pattern comprehension that is checked. */
  int patternComprehensionCount() {
    return comprehensions;
  }

  /** How many expressions and variables the statement has, once its shorthand is expanded. */
  public int expandedSize() {
    return (int) steps;
  }

  /** Counts work that a short text can multiply, such as a star over thousands of variables. */
  void spend(long count) {
    steps += count;
    if (steps > MAX_STEPS) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "The statement is too complex: once its shorthand is expanded, it exceeds the limit of "
              + MAX_STEPS
              + " expressions and variables");
    }
  }

  boolean isBarePattern(Expression expression) {
    return barePatterns.contains(expression);
  }

  /** A checker for expressions in which aggregates are not allowed. */
  ExpressionChecker expressions(Scope scope) {
    return new ExpressionChecker(this, scope, null, Map.of());
  }

  /** Adds a variable that must be new. */
  void declare(Scope scope, Object where, String name, StaticType type) {
    if (scope.has(name)) {
      throw alreadyDeclared(where, name);
    }
    scope.put(name, type);
  }

  void requireNotBarred(Scope scope, Object where, String name) {
    String reason = scope.barOn(name);
    if (reason != null) {
      throw positions.invalid(where, reason.formatted(name));
    }
  }

  KeystoneException alreadyDeclared(Object where, String name) {
    return positions.invalid(where, "Variable `" + name + "` already declared");
  }

  KeystoneException undefined(Object where, String name) {
    return positions.invalid(where, "Variable `" + name + "` not defined");
  }
}
