package keystone.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import keystone.cypher.CheckedStatement;
import keystone.cypher.Cypher;
import keystone.cypher.Mode;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Query;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Editions;
import keystone.query.batch.Batch;
import keystone.query.execution.Constants;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.InnerStatement;
import keystone.query.execution.Profile;
import keystone.query.execution.Sink;
import keystone.query.plan.Plan;
import keystone.query.plan.Plans;
import keystone.query.plan.Purpose;
import keystone.query.plan.ResolvedQuery;
import keystone.query.procedure.Procedures;

/** Compiles the texts that procedures are given, and remembers their plans. Thread-safe. */
final class InnerStatements implements InnerStatement.Compiler {
  private static final long CACHE_BYTES = 8L << 20;

  private record Key(String text, Set<String> withElements) {}

  private final Editions editions;
  private final Cache<Key, Compiled> cache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_BYTES)
          .<Key, Compiled>weigher(
              (key, compiled) -> QueryEngine.sizeBytes(key.text, compiled.statement.expandedSize()))
          .build();

  InnerStatements(Editions editions) {
    this.editions = editions;
  }

  @Override
  public InnerStatement compile(String text, Set<String> withElements) {
    Key key = new Key(text, withElements);
    Compiled compiled = cache.getIfPresent(key);
    if (compiled == null) {
      compiled = compile(key);
      cache.put(key, compiled);
    }
    return compiled;
  }

  private Compiled compile(Key key) {
    if (key.text.length() > DynamicNamesStatement.MAX_TEXT_CHARS) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "A statement that a procedure runs may have at most "
              + DynamicNamesStatement.MAX_TEXT_CHARS
              + " characters");
    }
    CheckedStatement checked =
        Cypher.compile(key.text, Map.of(), Procedures::named, key.withElements);
    if (!checked.nameParameters().isEmpty()) {
      Map<String, Optional<List<String>>> byRow = new HashMap<>();
      checked.nameParameters().forEach(name -> byRow.put(name, Optional.empty()));
      checked = Cypher.compile(key.text, byRow, Procedures::named, key.withElements);
    }
    if (!(checked.statement() instanceof Query query)
        || checked.mode() != Mode.RUN
        || checked.batches()
        || Purpose.of(checked, query).isCommand()) {
      throw KeystoneException.unsupported(
          "A command, EXPLAIN, PROFILE or batches in a statement that a procedure runs");
    }
    // A plan with merged rows may ask to be run again, which only a whole statement can be.
    CheckedStatement planned = checked.without(Optimisation.MERGED_ROWS);
    if (checked.writes() || !key.withElements.isEmpty()) {
      planned = planned.asPartOfBatch();
    }
    return new Compiled(
        checked, query.columns(), Plans.of(planned, new ResolvedQuery(query), editions));
  }

  private record Compiled(CheckedStatement statement, List<String> columns, Plans plans)
      implements InnerStatement {
    @Override
    public Set<String> parameters() {
      return statement.parameters();
    }

    @Override
    public boolean writes() {
      return statement.writes();
    }

    @Override
    public void run(Execution execution, Map<String, ?> parameters, Sink output) {
      QueryStatement.checkGiven(List.copyOf(parameters()), parameters);
      Plan plan = plans.readyFor(execution.graph());
      execution.graph().noteNamed(plan.matchedLabels(), plan.unknownNames());
      Sink results =
          rows ->
              output.accept(
                  Batch.of(rows.size(), Evaluator.evaluateAll(plan.columns(), rows, execution)));
      execution.withConstants(
          new Constants(plan.constantCount()),
          () -> {
            QueryStatement.setParameters(execution, plan, parameters);
            Profile.asOneStep(
                execution,
                () ->
                    plan.pipeline()
                        .run(execution, new Batch(1, plan.pipeline().slotCount()), results));
          });
    }
  }
}
