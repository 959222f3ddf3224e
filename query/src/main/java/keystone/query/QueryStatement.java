package keystone.query;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import keystone.cypher.CheckedStatement;
import keystone.cypher.Mode;
import keystone.cypher.ast.Query;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Editions;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Profile;
import keystone.query.graph.Graph;
import keystone.query.plan.Explanation;
import keystone.query.plan.NewNames;
import keystone.query.plan.Plan;
import keystone.query.plan.Purpose;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** A query, and its plan for the latest edition of the catalog that it has met. */
final class QueryStatement implements PreparedStatement {
  private static final int MOST_NAMED = 20;

  private final CheckedStatement statement;
  private final Query query;
  private final List<String> columns;
  private final Purpose purpose;
  private final int sizeBytes;
  private final Editions editions;
  private volatile Planned latest;

  private record Planned(long edition, Plan plan) {}

  QueryStatement(
      CheckedStatement statement, Query query, Catalog catalog, Editions editions, int sizeBytes) {
    this.editions = editions;
    this.sizeBytes = sizeBytes;
    this.statement = statement;
    this.query = query;
    this.columns = query.columns();
    this.purpose = Purpose.of(statement, query);
    this.latest = new Planned(editions.of(catalog), Plan.of(statement, query, catalog));
  }

  @Override
  public Kind kind() {
    return purpose.kind();
  }

  @Override
  public boolean readsGraph() {
    return purpose.readsGraph();
  }

  @Override
  public boolean writesInBatches() {
    return statement.batches() && kind() != Kind.READ;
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
    Plan plan = planFor(graph.catalog());
    if (statement.mode() == Mode.EXPLAIN) {
      return new Summary(
          Map.of(), Explanation.of(plan, columns, null), null, plan.warnings(graph.catalog()));
    }
    checkGiven(plan.parameters(), parameters);
    NewNames names = plan.newNames();
    if (!names.isEmpty()) {
      graph.createTokens(names.labels(), names.types(), names.properties());
      plan = planFor(graph.catalog());
    }
    Profile profile = statement.mode() == Mode.PROFILE ? new Profile() : null;
    try (Execution execution = new Execution(graph, plan.constantCount(), profile)) {
      for (int i = 0; i < plan.parameters().size(); i++) {
        execution.setConstant(i, parameters.get(plan.parameters().get(i)));
      }
      Batch start = new Batch(1, plan.pipeline().slotCount());
      plan.pipeline().run(execution, start, new ResultWriter(execution, plan.columns(), sink));
      return new Summary(
          execution.complete(),
          null,
          profile == null ? null : Explanation.of(plan, columns, profile),
          plan.warnings(execution.newestCatalog()));
    } catch (ArithmeticException overflow) {
      throw new KeystoneException(
          ErrorCode.ARITHMETIC, "The result does not fit in an integer", overflow);
    } catch (StackOverflowError tooDeep) {
      throw tooComplex();
    }
  }

  static KeystoneException tooComplex() {
    return new KeystoneException(
        ErrorCode.LIMIT_EXCEEDED, "The statement, or a value that it builds, is nested too deeply");
  }

  private Plan planFor(Catalog catalog) {
    long edition = editions.of(catalog);
    Planned planned = latest;
    if (planned.edition != edition) {
      planned = new Planned(edition, Plan.of(statement, query, catalog));
      latest = planned;
    }
    return planned.plan;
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
