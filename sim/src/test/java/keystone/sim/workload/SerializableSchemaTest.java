package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.node.replica.NodeSettings;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No state of a change of the schema lets two serializable transactions skew (W52). */
final class SerializableSchemaTest {
  private static final TransactionOptions SERIALIZABLE =
      new TransactionOptions(
          false, TransactionOptions.DEFAULT_TIMEOUT, Map.of("isolation", "serializable"));

  private static final String NONE = "RETURN 1";
  private static final String KEY = "CREATE CONSTRAINT c FOR (p:Person) REQUIRE p.mail IS UNIQUE";
  private static final String UNIQUE = KEY + " OPTIONS {key: false}";
  private static final String INDEX = "CREATE INDEX i FOR (p:Person) ON (p.mail)";

  /** From before the change is logged until after its build or its clean-up has ended. */
  private static final List<Integer> DELAYS_MILLIS = List.of(0, 2, 5, 20, 100, 500, 3_000);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        UNIQUE + " | DROP CONSTRAINT c",
        KEY + " | DROP CONSTRAINT c",
        KEY + " | CALL keystone.releaseKey('c')",
        NONE + " | " + UNIQUE,
        NONE + " | " + INDEX,
        INDEX + " | DROP INDEX i"
      })
  void aChangedAnswerNeverCommits(String before, String change) {
    for (int delay : DELAYS_MILLIS) {
      CalmCluster cluster = new CalmCluster(2, NodeSettings.withMemory(64 << 20));
      cluster.run(0, before);
      cluster.run(
          0, "UNWIND range(1, 50) AS n CREATE (:Person {mail: 'p' + n}), (:Invite {mail: n})");
      OpenTransaction inviter = new OpenTransaction(cluster, 1, Identity.ANONYMOUS, SERIALIZABLE);
      inviter.run("RETURN 1");
      assertThat(inviter.run("MATCH (p:Person {mail: 'new'}) RETURN count(p)")).contains("0");

      var changed = cluster.start(0, one -> CalmCluster.autoCommit(one, change, Map.of()));
      cluster.simulation.runFor(Duration.ofMillis(delay));
      cluster.await(
          cluster.start(
              0,
              SERIALIZABLE,
              one ->
                  CalmCluster.autoCommit(
                      one,
                      "OPTIONAL MATCH (i:Invite {mail: 'new'}) WITH i WHERE i IS NULL CREATE (:Person {mail: 'new'})",
                      Map.of())));
      String outcome = inviter.run("CREATE (:Invite {mail: 'new'})");

      assertThat(outcome.isEmpty() ? inviter.commit() : outcome)
          .as("after %d ms", delay)
          .startsWith("CONFLICT");
      cluster.await(changed);
    }
  }

  @Test
  void someoneHasDecidedForEachFieldOfTheCatalogWhetherItDecidesARead() {
    List<String> inReadSchema =
        List.of("labels", "types", "properties", "keys", "formerKeys", "uniques", "idSecret");
    // An index or a layout changes no answer. Expiry is a writer that is not serializable.
    List<String> sameAnswers = List.of("indexes", "timeProperties", "firstLocatedEdge", "feed");
    List<String> checkedByTheCommit =
        List.of("fenceVersion", "fences", "fenceHistory", "locks", "users", "teams", "access");

    assertThat(Arrays.stream(Catalog.class.getRecordComponents()).map(RecordComponent::getName))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(List.of("version"), inReadSchema, sameAnswers, checkedByTheCommit)
                .flatMap(List::stream)
                .toList());
  }
}
