package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.exceptions.ClientException;

/** Unique constraints beside a label's key. */
class UniqueTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(8);

  @Test
  void noStatementMakesADuplicate(@TempDir Path files) throws IOException {
    CLUSTER.query("CREATE CONSTRAINT FOR (p:Person) REQUIRE p.id IS UNIQUE");
    CLUSTER.query("CREATE CONSTRAINT mail FOR (p:Person) REQUIRE p.mail IS UNIQUE");
    CLUSTER.query("CREATE CONSTRAINT FOR (p:Person) REQUIRE (p.bank, p.number) IS UNIQUE");
    CLUSTER.query(
        "CREATE (:Person {id: 1, mail: 'a', bank: 1, number: 1}), (:Person {id: 2, mail: 'b', bank: 1, number: 2}), (:Person {id: 3, bank: 1}), (:Person {id: 4, bank: 1}), (:Other {mail: 'a'})");

    for (String duplicate :
        List.of(
            "CREATE (:Person {id: 5, mail: 'a'})",
            "CREATE (p:Person {mail: 'a'}) SET p.id = 5",
            "UNWIND [5, 6] AS i CREATE (:Person {id: i, mail: 'c'})",
            "MERGE (p:Person {id: 5}) ON CREATE SET p += {mail: 'b'}",
            "MATCH (p:Person {id: 3}) SET p.number = 2.0",
            "MATCH (p:Person {id: 3}) CALL (p) { SET p.mail = 'a' } IN TRANSACTIONS",
            "MATCH (o:Other) SET o:Person")) {
      assertThatThrownBy(() -> CLUSTER.query(duplicate), "%s", duplicate)
          .hasMessageContaining("constraint");
    }
    Path more = Files.writeString(files.resolve("more.csv"), "id,mail\n9,a\n");
    assertThat(CLUSTER.run("import", "--nodes", "Person=" + more).err()).contains("constraint");
    assertThatThrownBy(() -> CLUSTER.query("DROP INDEX mail"))
        .hasMessageContaining("DROP CONSTRAINT");

    CLUSTER.query("MATCH (a:Person {id: 1}), (b:Person {id: 2}) SET a.mail = 'b', b.mail = 'a'");
    CLUSTER.query("MATCH (p:Person {id: 2}) DELETE p CREATE (:Person {id: 5, mail: 'a'})");
    CLUSTER.query("DROP CONSTRAINT mail");
    CLUSTER.query("CREATE (:Person {id: 6, mail: 'a'})");
    assertThatThrownBy(
            () -> CLUSTER.query("CREATE CONSTRAINT FOR (p:Person) REQUIRE p.mail IS UNIQUE"))
        .hasMessageContaining("already has vertices");
  }

  @Test
  void ofWritersThatRaceForAValueOneWins() throws InterruptedException {
    CLUSTER.query("CREATE CONSTRAINT FOR (s:Seat) REQUIRE (s.row, s.place) IS UNIQUE");
    int seats = 100;
    AtomicInteger taken = new AtomicInteger();
    List<Thread> writers = new ArrayList<>();
    for (int writer = 0; writer < 6; writer++) {
      writers.add(
          Thread.ofVirtual()
              .start(() ->
                  IntStream.range(0, seats)
                      .filter(UniqueTest::take)
                      .forEach(_ -> taken.incrementAndGet())));
    }
    for (Thread writer : writers) {
      writer.join();
    }

    assertThat(taken).hasValue(seats);
    assertThat(CLUSTER.query("MATCH (s:Seat) RETURN s")).hasSize(seats);
  }

  private static boolean take(int seat) {
    try {
      CLUSTER.query("CREATE (:Seat {row: $seat / 10, place: $seat % 10})", Map.of("seat", seat));
      return true;
    } catch (ClientException _) {
      return false;
    }
  }
}
