package keystone.query;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.cypher.CheckedStatement;
import keystone.cypher.Mode;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Query;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Editions;
import keystone.query.PreparedStatement.Kind;
import keystone.query.batch.Batch;
import keystone.query.execution.CreationStamps;
import keystone.query.execution.Execution;
import keystone.query.execution.InnerStatement;
import keystone.query.execution.Profile;
import keystone.query.graph.Graph;
import keystone.query.plan.Explanation;
import keystone.query.plan.Plan;
import keystone.query.plan.Plans;
import keystone.query.plan.Purpose;
import keystone.query.plan.ResolvedQuery;
import keystone.query.relational.FloatsMerged;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** A query, and its plans. */
final class QueryStatement implements PreparedStatement {
  private static final int MOST_NAMED = 20;

  private final String redactedText;
  private final CheckedStatement statement;
  private final List<String> columns;
  private final Purpose purpose;
  private final int sizeBytes;
  private final InnerStatement.Compiler inner;
  private final Plans plans;
  private final Plans unmerged;
  private volatile boolean sumsFloats;

  QueryStatement(
      String redactedText,
      CheckedStatement statement,
      Query query,
      Catalog catalog,
      Editions editions,
      InnerStatement.Compiler inner,
      int sizeBytes) {
    this.redactedText = redactedText;
    this.sizeBytes = sizeBytes;
    this.inner = inner;
    this.statement = statement;
    this.columns = query.columns();
    this.purpose = Purpose.of(statement, query);
    ResolvedQuery resolved = new ResolvedQuery(query);
    this.plans = Plans.of(statement, resolved, editions);
    this.unmerged = Plans.of(statement.without(Optimisation.MERGED_ROWS), resolved, editions);
    try {
      plans.under(catalog);
    } catch (KeystoneException e) {
      // This catalog may be out of date, so only that of a run can refuse the statement.
      if (e.code() != ErrorCode.CONSTRAINT_VIOLATED) {
        throw e;
      }
    }
  }

  @Override
  public Kind kind() {
    return statement.mode() == Mode.EXPLAIN ? Kind.READ : purpose.kind();
  }

  @Override
  public String redactedText() {
    return redactedText;
  }

  @Override
  public Set<String> parameters() {
    return statement.parameters();
  }

  @Override
  public Kind reportedKind() {
    return purpose.reportedKind();
  }

  @Override
  public boolean isCommand() {
    return statement.mode() != Mode.EXPLAIN && purpose.isCommand();
  }

  @Override
  public Set<String> onlySystemChanges() {
    return kind() == Kind.ADMINISTRATIVE ? purpose.onlySystemChanges() : Set.of();
  }

  @Override
  public boolean runsInBatches() {
    return statement.batches() && statement.mode() != Mode.EXPLAIN;
  }

  @Override
  public boolean isProfiled() {
    return statement.mode() == Mode.PROFILE;
  }

  @Override
  public int sizeBytes() {
    return sizeBytes;
  }

  @Override
  public List<String> columns() {
    return columns;
  }

  @Override
  public Summary run(
      Graph graph, Map<String, ? extends @Nullable Object> parameters, RowSink sink) {
    try {
      try {
        return run(sumsFloats ? unmerged : plans, graph, parameters, sink);
      } catch (FloatsMerged floats) {
        sumsFloats = floats.recurs();
        return run(unmerged, graph, parameters, sink);
      }
    } catch (ArithmeticException e) {
      throw Execution.overflow(e);
    } catch (StackOverflowError tooDeep) {
      throw tooComplex();
    }
  }

  private Summary run(
      Plans chosen, Graph graph, Map<String, ? extends @Nullable Object> parameters, RowSink sink) {
    Plan plan = chosen.under(graph.catalog());
    if (statement.mode() == Mode.EXPLAIN) {
      return new Summary(
          Map.of(), Explanation.of(plan, columns, null), null, plan.warnings(graph.catalog()));
    }
    checkGiven(plan.parameters(), parameters);
    Catalog before = graph.catalog();
    if (plan.newNames().hasStamp()) {
      graph.createStampToken();
    }
    plan = chosen.readyFor(graph);
    if (statement.batches()
        && CreationStamps.token(graph.catalog()) != CreationStamps.token(before)) {
      // Whatever is created after the statement's version must get a stamp.
      graph.batches().startAgain();
    }

    graph.noteNamed(plan.matchedLabels(), plan.unknownNames());
    Profile profile = isProfiled() ? new Profile(graph) : null;
    boolean writes = kind() == Kind.WRITE || kind() == Kind.READ_WRITE;
    try (Execution execution =
        new Execution(graph, inner, plan.constantCount(), profile, writes, statement.batches())) {
      setParameters(execution, plan, parameters);
      Batch start = new Batch(1, plan.pipeline().slotCount());
      plan.pipeline().run(execution, start, new ResultWriter(execution, plan, sink));
      return new Summary(
          execution.complete(),
          null,
          profile == null ? null : Explanation.of(plan, columns, profile),
          plan.warnings(execution.newestCatalog()));
    }
  }

  static void setParameters(Execution execution, Plan plan, Map<String, ?> parameters) {
    for (int i = 0; i < plan.parameters().size(); i++) {
      execution.setConstant(i, parameters.get(plan.parameters().get(i)));
    }
  }

  static KeystoneException tooComplex() {
    return new KeystoneException(
        ErrorCode.LIMIT_EXCEEDED, "The statement, or a value that it builds, is nested too deeply");
  }

  static void checkGiven(List<String> needed, Map<String, ?> given) {
    for (String name : needed) {
      if (!given.containsKey(name)) {
        String missing =
            needed.stream()
                .filter(each -> !given.containsKey(each))
                .limit(MOST_NAMED)
                .collect(Collectors.joining(", "));
        throw new KeystoneException(
            ErrorCode.PARAMETER_MISSING, "Expected parameter(s): " + missing);
      }
    }
  }
}
