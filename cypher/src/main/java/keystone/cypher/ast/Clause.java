package keystone.cypher.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a query: it turns rows into rows. */
public sealed interface Clause {

  /** {@code [OPTIONAL] MATCH}. No edge is bound twice across its patterns. */
  record Match(boolean optional, List<PathPattern> patterns, @Nullable Expression where)
      implements Clause {}

  /** {@code UNWIND list AS variable}. */
  record Unwind(Expression list, String variable) implements Clause {}

  /**
   * {@code WITH}. Its WHERE applies after SKIP and LIMIT, and sees what ORDER BY sees. Also stands
   * for {@code FILTER}, {@code LET} and a free-standing ORDER BY, SKIP or LIMIT.
   */
  record With(Projection projection, @Nullable Expression where) implements Clause {}

  /** {@code RETURN}. A query that ends without one, or in {@code FINISH}, returns nothing. */
  record Return(Projection projection) implements Clause {}

  /**
   * {@code CREATE}. Labels are a plain list, and each relationship has one type and a direction.
   */
  record Create(List<PathPattern> patterns) implements Clause {}

  /**
   * {@code MERGE}. Labels are a plain list, and each type is one name. EITHER is created as RIGHT.
   */
  record Merge(PathPattern pattern, List<Assignment> onCreate, List<Assignment> onMatch)
      implements Clause {}

  /** {@code SET}, or {@code REMOVE}, which assigns null. */
  record Update(List<Assignment> assignments) implements Clause {}

  /** {@code [DETACH] DELETE} of vertices, edges or paths. */
  record Delete(boolean detach, List<Expression> targets) implements Clause {}

  /** {@code FOREACH (variable IN list | body)}. The body only writes. */
  record Foreach(String variable, Expression list, List<Clause> body) implements Clause {}

  /**
   * {@code [OPTIONAL] CALL (imports) { query }}, run for each row. A query that returns nothing
   * leaves the rows as they are.
   *
   * @param imports the outer variables that the query sees
   * @param importing how they were named
   * @param batching null unless it runs {@code IN TRANSACTIONS}
   */
  record CallSubquery(
      boolean optional,
      Importing importing,
      List<String> imports,
      Query query,
      @Nullable Batching batching)
      implements Clause {}

  /**
   * {@code IN TRANSACTIONS OF rows ROWS ON ERROR ... REPORT STATUS AS status}.
   *
   * @param rows has no variables
   * @param retrySeconds for how long a batch runs again after transient failures. Has no variables
   */
  record Batching(
      Expression rows, Expression retrySeconds, OnError onError, @Nullable String status) {}

  /** What follows a batch that fails. */
  enum OnError {
    /** The statement fails. */
    FAIL,
    /** The later batches run. */
    CONTINUE,
    /** The later batches are left out, and the statement goes on. */
    BREAK
  }

  /** How a {@link CallSubquery} names the outer variables that it sees. */
  enum Importing {
    /** {@code CALL (a, b) { }}: they stay in scope throughout, even past a WITH. */
    LISTED,
    /** {@code CALL (*) { }}. The checker turns this into LISTED. */
    EVERYTHING,
    /** {@code CALL { WITH a, b }}: ordinary variables. The checker fills in the imports. */
    LEADING_WITH
  }

  /**
   * {@code CALL procedure(arguments) YIELD ... WHERE}. {@code SHOW} becomes a call too. After
   * checking, a call that was the whole statement is followed by a RETURN of what it yields.
   */
  record CallProcedure(
      Procedure procedure,
      List<Expression> arguments,
      List<Yield> yields,
      @Nullable Expression where)
      implements Clause {}

  /** Binds a procedure's column to a variable. */
  record Yield(String column, String variable) {
    /** Every column, under its own name. */
    public static List<Yield> all(Procedure procedure) {
      return procedure.columns().stream().map(column -> new Yield(column, column)).toList();
    }
  }
}
