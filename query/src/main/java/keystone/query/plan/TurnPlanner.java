package keystone.query.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import keystone.cypher.ast.Clause;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Step;
import keystone.query.write.HoldStep;
import keystone.query.write.PostponedWrite;
import keystone.query.write.TurnStep;
import keystone.query.write.WritingApplyStep;
import org.jspecify.annotations.Nullable;

/**
 * Plans the {@link Turns} among some clauses.
 *
 * @param postponed the writes that wait for the end of the turns that these clauses are part of.
 *     Null if they are part of none
 * @param feedsCalls whether they end a subquery, each of whose rows must reach later calls before
 *     the next takes its turn
 */
record TurnPlanner(
    Builder builder, Turns turns, @Nullable List<PostponedWrite> postponed, boolean feedsCalls) {

  /** Whether the clauses are run for one row at a time. */
  boolean isInTurn() {
    return postponed != null;
  }

  /** Plans clauses that each row must have passed before the next row enters them. */
  void planTurn(Clause first, Deque<Clause> rest) {
    List<Clause> clauses = turns.take(first, rest);
    List<PostponedWrite> writes = postponed == null ? new ArrayList<>() : postponed;
    boolean passesOn = feedsCalls && rest.isEmpty();
    List<Evaluator> vertices = Turns.verticesOf(clauses, builder.scope);
    Pipeline inner = nested(clauses, writes, passesOn);
    if (passesOn) {
      addHeld(new TurnStep(inner, false, vertices));
    } else {
      builder.add(WritingApplyStep.inTurn(inner, vertices));
    }

    if (postponed == null && !writes.isEmpty()) {
      writes.forEach(write -> builder.add(write.atEnd()));
      if (!passesOn) {
        builder.add(new HoldStep());
      }
    }
  }

  /** Adds a subquery that feeds calls, and takes the rest of the turn that it is in. */
  void planFeeding(Pipeline subquery, boolean optional, Deque<Clause> rest) {
    addHeld(new TurnStep(subquery, optional, List.of()));
    List<Clause> clauses = List.copyOf(rest);
    List<Evaluator> vertices = Turns.verticesOf(clauses, builder.scope);
    builder.add(new TurnStep(nested(clauses, postponed, feedsCalls), false, vertices));
    rest.clear();
  }

  /** Outside any turn, a write waits for all its rows anyway. */
  boolean postpones(Clause clause) {
    return isInTurn() && turns.isPostponed(clause);
  }

  void postpone(Clause clause) {
    builder.markWritten();
    Builder write = builder.nested(builder.scope.copy());
    new QueryPlanner(write).plan(List.of(clause));
    PostponedWrite step = new PostponedWrite(write.pipeline, builder.context.newConstant());
    builder.add(step);
    requireNonNull(postponed).add(step);
  }

  /** Comes after the last clause. */
  void end() {
    if (feedsCalls && builder.pipeline.steps().stream().noneMatch(TurnStep.class::isInstance)) {
      builder.add(new HoldStep());
    }
  }

  private void addHeld(Step step) {
    builder.add(new HoldStep());
    builder.add(step);
  }

  /** Plans clauses for one row, and leaves their variables in scope. */
  private Pipeline nested(
      List<Clause> clauses, @Nullable List<PostponedWrite> writes, boolean passesOn) {
    builder.markWritten();
    Builder inner = builder.nested(builder.scope.copy());
    new QueryPlanner(inner).plan(clauses, new TurnPlanner(inner, turns, writes, passesOn));
    builder.adopt(inner, false);
    builder.scope = inner.scope;
    builder.markWritten();
    builder.markOrdered();
    return inner.pipeline;
  }
}
