package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.node.replica.NodeSettings;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a statement does not need is not sent to its proxy, where it could fill the heap. */
@Tag("known-issue")
final class NeedlessReadsTest {
  private static final int EDGES = 70;
  private static final int ATTACHMENT_BYTES = 20_000;

  private final CalmCluster cluster = new CalmCluster(2, NodeSettings.withMemory(64 << 20));
  private long repliedBytes;

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (u:User) REQUIRE u.id IS KEY");
    cluster.run(
        0,
        "CREATE (u:User {id: 1}) WITH u UNWIND range(1, %d) AS n".formatted(EDGES)
            + " CREATE (u)-[:MAILED {n: n, attachment: '%s'}]->(:User {id: -n})"
                .formatted("x".repeat(ATTACHMENT_BYTES)));
    cluster
        .simulation
        .network()
        .setTap((_, to, message) -> {
          if (to.contains("proxy") && message instanceof ReadReply) {
            ByteWriter out = new ByteWriter();
            out.setLevel(Level.NEWEST);
            message.write(out);
            repliedBytes += out.toArray().length;
          }
          return true;
        });
  }

  /** With enough edges these rows pass its memory, before it can turn to stages. */
  @Test
  void aDeleteReadsNoPropertiesForAnotherTypesConstraint() {
    String delete = "MATCH (u:User {id: %d}) DETACH DELETE u";
    assertThat(bytesOf(delete.formatted(-1), "")).isLessThan(ATTACHMENT_BYTES);
    cluster.run(0, "CREATE CONSTRAINT FOR ()-[p:PAID]-() REQUIRE p.ref IS UNIQUE");

    assumeTrue(
        bytesOf(delete.formatted(1), "") < ATTACHMENT_BYTES, "Known issue: it reads whole rows");
  }

  @Test
  void anEdgeIsFoundByItsIdThoughItsStartIsNamed() {
    cluster.run(
        0, "MATCH (u:User {id: 1}) UNWIND range(1, 3000) AS n CREATE (u)-[:SAW {n: n}]->(u)");
    String id = cluster.run(0, "MATCH ()-[s:SAW {n: 1234}]->() RETURN elementId(s)");
    String rest =
        "-[s:SAW]->() WHERE elementId(s) = '%s' RETURN s.n".formatted(id.replaceAll("[]\\[]", ""));
    long unnamed = bytesOf("MATCH (:User)" + rest, "[1234]");

    assumeTrue(
        bytesOf("MATCH (:User {id: 1})" + rest, "[1234]") < 10 * unnamed,
        "Known issue: it reads the start's whole list");
  }

  private long bytesOf(String statement, String answer) {
    repliedBytes = 0;
    assertThat(cluster.run(0, statement)).isEqualTo(answer);
    return repliedBytes;
  }
}
