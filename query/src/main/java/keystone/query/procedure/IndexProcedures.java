package keystone.query.procedure;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.access.Action;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexKind;
import keystone.model.catalog.Unique;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/** SHOW INDEXES, and the procedures that wait for indexes. */
final class IndexProcedures {
  private static final long DEFAULT_TIMEOUT_SECONDS = 300;

  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.READ,
              "keystone.indexes(kind?: STRING) (id: INTEGER, name: STRING, state: STRING,"
                  + " populationPercent: FLOAT, type: STRING, entityType: STRING,"
                  + " labelsOrTypes: LIST<STRING>, properties: LIST<STRING>,"
                  + " owningConstraint: STRING OR NULL, options: MAP, createStatement: STRING)",
              "What SHOW INDEXES calls.",
              call -> list(call.catalog(Action.SHOW_INDEX), (String) call.argument(0))),
          Definition.action(
              Access.READ,
              "db.awaitIndexes(timeOutSeconds?: INTEGER)",
              "Waits until every index is built, for 300 s by default.",
              call -> await(call.execution(), null, call.integer(0, DEFAULT_TIMEOUT_SECONDS))),
          Definition.action(
              Access.READ,
              "db.awaitIndex(indexName: STRING, timeOutSeconds?: INTEGER)",
              "Waits until an index is built, for 300 s by default.",
              call ->
                  await(call.execution(), call.name(0), call.integer(1, DEFAULT_TIMEOUT_SECONDS))));

  private IndexProcedures() {}

  /** As in Neo4j, each constraint owns an index of its own name. */
  private static Stream<List<?>> list(Catalog catalog, @Nullable String kind) {
    Predicate<Index> wanted = index -> kind == null || index.type().kind() == IndexKind.named(kind);
    return Stream.<List<?>>concat(
        catalog.declaredIndexes().stream()
            .filter(wanted)
            .map(index -> describe(index, null, catalog)),
        ofConstraints(catalog).filter(wanted).map(index -> describe(index, index.name(), catalog)));
  }

  static Stream<Index> ofConstraints(Catalog catalog) {
    return Stream.concat(
        catalog.declaredUniques().stream()
            .filter(unique -> unique.type().hasEntries())
            .map(IndexProcedures::asIndex),
        catalog.keys().stream().map(IndexProcedures::asIndex));
  }

  /** A key has no id, so it takes one from the end that the others never reach. */
  private static Index asIndex(Catalog.Key key) {
    return new Index(
        Integer.MAX_VALUE - key.label(),
        key.name(),
        false,
        key.label(),
        List.of(key.property()),
        100);
  }

  private static Index asIndex(Unique unique) {
    return new Index(
        unique.id(),
        unique.name(),
        unique.type().onEdges(),
        unique.label(),
        unique.properties(),
        unique.isReady() ? 100 : unique.percent());
  }

  private static List<Index> parts(Catalog catalog) {
    return Stream.concat(catalog.indexes().stream(), ofConstraints(catalog)).toList();
  }

  private static List<?> describe(Index index, @Nullable String constraint, Catalog catalog) {
    return Arrays.<@Nullable Object>asList(
        (long) index.id(),
        index.name(),
        index.ready() ? "ONLINE" : "POPULATING",
        (double) index.populationPercent(),
        index.type().kind().name(),
        index.onEdges() ? "RELATIONSHIP" : "NODE",
        catalog.subjectsOf(index),
        index.properties().stream().map(catalog.properties()::name).toList(),
        constraint,
        Map.of("indexConfig", index.type().settings()),
        constraint == null
            ? CreateStatements.of(index, catalog)
            : CreateStatements.of(constraintNamed(constraint, catalog), catalog));
  }

  private static Unique constraintNamed(String name, Catalog catalog) {
    return SchemaProcedures.declaredConstraints(catalog)
        .filter(each -> each.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Waits until the index of a name is ready, or all that there are now if the name is null. One
   * that the transaction has itself created is built only after its commit, and is not waited for.
   */
  private static void await(Execution execution, @Nullable String name, long seconds) {
    Catalog draft = execution.graph().draftCatalog();
    Set<Integer> awaited = new HashSet<>();
    for (Index index : parts(draft)) {
      if (name == null || index.name().equals(name)) {
        awaited.add(index.id());
      }
    }
    if (name != null && awaited.isEmpty()) {
      throw new KeystoneException(ErrorCode.INDEX_NOT_FOUND, "There is no index named " + name);
    }
    awaited.retainAll(parts(execution.catalog()).stream().map(Index::id).collect(toSet()));
    Unique named = name == null ? null : execution.catalog().unique(name);
    Predicate<Catalog> ready =
        catalog -> {
          if (named != null
              && awaited.contains(named.id())
              && catalog.declaredUniques().stream()
                  .noneMatch(unique -> unique.id() == named.id())) {
            throw new KeystoneException(
                ErrorCode.INDEX_NOT_FOUND,
                "The constraint " + name + " has been dropped, or its build has found duplicates");
          }
          return parts(catalog).stream()
              .allMatch(index -> index.ready() || !awaited.contains(index.id()));
        };
    if (!execution
        .graph()
        .management()
        .awaitCatalog(ready, Duration.ofSeconds(Math.clamp(seconds, 0, Integer.MAX_VALUE)))) {
      throw new KeystoneException(
          ErrorCode.PROCEDURE_TIMED_OUT, "An index was still being built after " + seconds + " s");
    }
  }
}
