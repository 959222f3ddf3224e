package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import keystone.directory.client.AdminClient;
import keystone.simkit.SimProcess;
import keystone.wire.directory.AdminCommand;
import keystone.wire.settings.SettingsChoice;
import org.junit.jupiter.api.Test;

/** Whatever an audit rule covers, and whatever an operator changes, leaves a line. */
final class UnauditedAccessTest {
  private final SecuredCluster db = new SecuredCluster();

  @Test
  void aReadAtACheckpointOfAKeyThatHasSinceBeenDropped() {
    db.root(
        "CREATE CONSTRAINT patients FOR (p:Patient) REQUIRE p.ssn IS UNIQUE",
        "CREATE (:Patient {ssn: 'a'})",
        "CALL keystone.setAudit({label: 'Patient', property: 'ssn'})",
        "CALL keystone.checkpoint('before')",
        "MATCH (p:Patient) DELETE p");
    db.user("ana", "GRANT MATCH {*} ON GRAPH *");
    Runnable read =
        () ->
            assertThat(db.with(Map.of("asOf", "before"), "ana", "MATCH (p:Patient) RETURN p.ssn"))
                .isEqualTo("[a]");
    assertThat(AuditLog.during(read)).contains("event=read");

    db.root("DROP CONSTRAINT patients");

    assertThat(AuditLog.during(read)).contains("event=read");
  }

  @Test
  void aWalkThatFindsNothingOfALabel() {
    db.root(
        "CREATE CONSTRAINT FOR (c:Client) REQUIRE c.id IS KEY",
        "CREATE (:Client {id: 1})-[:IN]->(:Inquiry), (:Client {id: 2})",
        "CALL keystone.setAudit({label: 'Inquiry'})");
    db.user("ana", "GRANT MATCH {*} ON GRAPH *");

    assertThat(linesOfAMiss("MATCH path = (c)-[:IN]->(:Inquiry)")).contains("event=read");
    assertThat(linesOfAMiss("CALL apoc.path.expand(c, 'IN>', '>Inquiry', 1, 1) YIELD path"))
        .contains("event=read");
  }

  @Test
  void aWalkAlongATypeThatNoEdgeHasHad() {
    db.root(
        "CREATE CONSTRAINT FOR (c:Client) REQUIRE c.id IS KEY",
        "CREATE (:Client {id: 2})",
        "CALL keystone.setAudit({type: 'SUSPECTS'})");
    db.user("ana", "GRANT MATCH {*} ON GRAPH *");

    assertThat(linesOfAMiss("CALL apoc.path.expand(c, 'SUSPECTS>', '', 1, 1) YIELD path"))
        .contains("event=read");
  }

  @Test
  void anErasure() {
    CalmCluster cluster = db.cluster;
    cluster.simulation.runFor(Duration.ofSeconds(10));
    SimProcess outside = cluster.simulation.newProcess("admin");
    AdminClient operator = new AdminClient(outside, outside, cluster.cluster.directoryAddresses());
    AdminCommand longer = new AdminCommand.Configure(new SettingsChoice(Duration.ofDays(30), null));
    Runnable configure = () -> cluster.await(operator.call(longer, Duration.ofSeconds(10)));

    assertThat(AuditLog.during(configure)).contains("An operator");
    assertThat(AuditLog.during(cluster::beginErasure)).contains("An operator");
  }

  private String linesOfAMiss(String search) {
    String statement = "MATCH (c:Client {id: 2}) " + search + " RETURN path";
    return AuditLog.during(() -> assertThat(db.as("ana", statement)).isEmpty());
  }
}
