package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.directory.client.AdminClient;
import keystone.node.replica.NodeSettings;
import keystone.sim.cluster.Machine;
import keystone.simkit.SimProcess;
import org.junit.jupiter.api.Test;

/** Background work that fails, or stands still, shows in the cluster's status until it is done. */
final class StalledJobsTest {
  private static final String CONSTRAIN =
      "CREATE CONSTRAINT mails FOR (p:Person) REQUIRE p.mail IS UNIQUE";
  private static final String BUILD = "The build of the constraint mails";
  private static final String DEGREE = "MATCH (s:Shop) RETURN COUNT { (s)--() }";

  private final CalmCluster cluster = new CalmCluster(16, NodeSettings.withMemory(1 << 20));
  private final SimProcess outside = cluster.simulation.newProcess("status");
  private final AdminClient operator =
      new AdminClient(outside, outside, cluster.cluster.directoryAddresses());

  @Test
  void aBuildThatItsStatementKeepsTrying() {
    cluster.run(0, "CREATE (:Person {mail: 'a'})");
    cluster.losesPrepares = _ -> true;
    CompletableFuture<String> create = start(CONSTRAIN);
    assertReportedUntilWritesWork(BUILD + " has failed: A partition did not take the write");
    assertThat(create).isCompleted();
  }

  @Test
  void aBuildWhoseProxyHasDied() {
    abandonBuild("CREATE (:Person {mail: 'a'})");
    assertReportedUntilWritesWork(BUILD + " has failed: A partition did not take the write");
  }

  @Test
  void aBuildThatFindsDuplicatesWithNobodyWaiting() {
    abandonBuild("CREATE (:Person {mail: 'secret'}), (:Person {mail: 'secret'})");
    cluster.losesPrepares = _ -> false;
    assertThat(jobsAfter(60))
        .containsExactly(BUILD + " has failed: it found duplicates, so the constraint is dropped");

    cluster.run(1, "MATCH (p:Person) WITH p LIMIT 1 DELETE p");
    cluster.run(1, CONSTRAIN);
    assertThat(jobsAfter(10)).isEmpty();
  }

  @Test
  void aStagedDelete() {
    cluster.run(0, "CREATE CONSTRAINT FOR (c:Client) REQUIRE c.id IS UNIQUE");
    cluster.run(0, "UNWIND range(1, 20) AS i CREATE (:Client {id: '" + "x".repeat(900) + "' + i})");
    cluster.run(0, "CREATE (:Shop)");
    for (int i = 0; i < 30; i++) {
      cluster.run(0, "MATCH (s:Shop), (c:Client) CREATE (c)-[:PAID]->(s)");
    }
    cluster.delayMessages(Duration.ofMillis(2));
    CompletableFuture<String> delete = start("MATCH (s:Shop) DETACH DELETE s");
    while (cluster.run(1, DEGREE).equals("[600]")) {
      assertThat(delete).isNotDone();
    }
    cluster.losesPrepares = _ -> true;
    assertReportedUntilWritesWork("The delete of a vertex has failed: ");
    assertThat(cluster.run(1, DEGREE)).isEmpty();
  }

  @Test
  void workThatWaitsForEverWithoutFailing() {
    abandonBuild("CREATE (:Person {mail: 'a'})");
    cluster.cluster.storage().forEach(Machine::kill);
    var _ =
        cluster.start(
            1,
            transaction ->
                CalmCluster.autoCommit(
                    transaction, "CREATE INDEX ages FOR (p:Person) ON (p.age)", Map.of()));
    assertThat(jobsAfter(620))
        .anyMatch(job -> job.matches(BUILD + " has stood at \\d+% for over 10 minutes"))
        .contains(
            "The build of the index ages has stood at 0% for over 10 minutes",
            "The clean-up after a proxy or an import has waited for over 10 minutes")
        .anyMatch(job -> job.startsWith("The search for unfinished deletes has failed: "));

    cluster.losesPrepares = _ -> false;
    cluster.cluster.storage().forEach(Machine::start);
    assertThat(jobsAfter(60)).isEmpty();
  }

  private void abandonBuild(String load) {
    cluster.run(0, load);
    cluster.losesPrepares = _ -> true;
    var _ = start(CONSTRAIN);
    cluster.runUntil(() -> !cluster.catalog().uniques().isEmpty());
    cluster.killProxy(0);
  }

  private void assertReportedUntilWritesWork(String report) {
    jobsAfter(50);
    for (int i = 0; i < 20; i++) {
      assertThat(jobsAfter(3)).anyMatch(job -> job.startsWith(report));
    }
    cluster.cluster.consensus().depose();
    assertThat(jobsAfter(5)).anyMatch(job -> job.startsWith(report));

    cluster.losesPrepares = _ -> false;
    assertThat(jobsAfter(60)).isEmpty();
  }

  private List<String> jobsAfter(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
    return cluster.await(operator.status(Duration.ofSeconds(10))).stalledJobs();
  }

  private CompletableFuture<String> start(String statement) {
    return cluster.start(
        0, transaction -> CalmCluster.autoCommit(transaction, statement, Map.of()));
  }
}
