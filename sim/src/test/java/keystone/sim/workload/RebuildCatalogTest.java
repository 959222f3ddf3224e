package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.node.history.Rebuild;
import keystone.wire.history.ShardOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rebuild takes rows back in time, under a catalog that may have changed since. */
final class RebuildCatalogTest extends RebuildFixture {
  /** These say nothing of the rows, so today's stay. */
  private static final Map<String, Function<Catalog, Object>> UNRELATED =
      Map.of(
          "labels", catalog -> catalog.labels().names(),
          "types", catalog -> catalog.types().names(),
          "properties", catalog -> catalog.properties().names(),
          "fences", Catalog::fences,
          "users", Catalog::users,
          "teams", Catalog::teams,
          "idSecret", Catalog::idSecret,
          "firstLocatedEdge", Catalog::firstLocatedEdge,
          "locks", Catalog::locks,
          "access", Catalog::access);

  /**
   * These were judged by the rows that are lost. Today's stay, and what comes back is made to fit:
   * by {@code RekeyedLabels}, by {@code RescaledTimes}, and by dropping indexes' filters.
   */
  private static final Map<String, Function<Catalog, Object>> FITTED =
      Map.of(
          "keys",
          Catalog::keys,
          "formerKeys",
          Catalog::formerKeys,
          "timeProperties",
          Catalog::timeProperties,
          "indexes",
          Catalog::indexes);

  /** These start again (Q5). */
  private static final Map<String, Function<Catalog, Object>> RESTARTED =
      Map.of(
          "version", Catalog::version,
          "fenceVersion", Catalog::fenceVersion,
          "fenceHistory", Catalog::fenceHistory,
          "uniques", catalog -> catalog.uniques().stream().map(Unique::id).toList(),
          "feed", Catalog::feed);

  @Test
  void eachFieldOfTheCatalogHasItsFate() {
    assertThat(Stream.of(UNRELATED, FITTED, RESTARTED).flatMap(fate -> fate.keySet().stream()))
        .as(
            "Decide what a rebuild does with a new field, if it has changed since the archive's end")
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(Catalog.class.getRecordComponents())
                .map(RecordComponent::getName)
                .toList());
    loseTail(
        "CREATE (:Late {id: 1, fresh: 1})-[:LATE]->(:A {id: 99})",
        "CREATE CONSTRAINT FOR (k:Keyed) REQUIRE k.id IS KEY",
        "CREATE INDEX FOR (a:A) ON (a.fresh)",
        "CALL db.awaitIndexes()",
        "CALL keystone.expireBefore('E', 'n', 2)",
        "CREATE ROLE late");
    Catalog before = observer.image().catalog();

    rebuild();

    Catalog after = observer.image().catalog();
    for (var kept : List.of(UNRELATED, FITTED)) {
      kept.forEach(
          (name, field) -> assertThat(field.apply(after)).as(name).isEqualTo(field.apply(before)));
    }
    RESTARTED.forEach(
        (name, field) -> assertThat(field.apply(after)).as(name).isNotEqualTo(field.apply(before)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          timestamp() / 1000       | 1000    | setRetention('E', 'ts', duration('PT1H'), 'milliseconds')
          timestamp() / 1000 + 0.5 | 1000    | expireBefore('E', 'ts', timestamp() - 3600000)
          timestamp() / 1000       | 1000000 | setRetention('E', 'ts', duration('PT1H'), 'microseconds')
          """)
  void edgesComeBackInTheUnitOfACutoffThatWasSetSince(String time, long factor, String call) {
    run("MATCH (a:A), (b:A) WHERE (a.id + b.id) % 4 = 0 CREATE (a)-[:E {n: a.id % 3}]->(b)");
    run("MATCH ()-[e:E]->() SET e.ts = %s - CASE e.n WHEN 2 THEN 7200 ELSE 0 END".formatted(time));
    simulation.runFor(Duration.ofSeconds(5));
    Set<Object> times =
        rows("MATCH ()-[e:E WHERE e.n < 2]->() RETURN [id(e), e.ts * %d]".formatted(factor));
    Set<Object> live =
        Set.copyOf(
            edges().stream().filter(edge -> !((List<?>) edge).getLast().equals(2L)).toList());
    loseTail("MATCH ()-[e:E]->() SET e.ts = e.ts * " + factor, "CALL keystone." + call);

    Rebuild rebuild = newRebuild();
    Rebuild.Plan plan = await(() -> rebuild.planWith(Rebuild.DoubtfulEdges.DROP)).orElseThrow();
    apply(rebuild, plan);

    assertThat(edges()).isEqualTo(live);
    assertThat(rows("MATCH ()-[e:E]->() RETURN [id(e), e.ts]")).isEqualTo(times);
    assertThat(plan.rescaledEdges()).isPositive();
    assertThat(plan.expiredEdges()).isPositive();
  }

  /** Runs statements that the archive never gets, and then loses the disks. */
  private void loseTail(String... statements) {
    isLost = (_, message) -> message instanceof ShardOrder;
    Arrays.stream(statements).forEach(this::run);
    loseDisks(victims);
    isLost = (_, _) -> false;
  }
}
