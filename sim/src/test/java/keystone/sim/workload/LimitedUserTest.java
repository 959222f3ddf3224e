package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A limited user's statement is refused, or else answers and writes as it does on a graph without
 * the forbidden parts. One that names only permitted labels and types is never refused.
 *
 * <p>Everyone may count a vertex's edges wherever they end. So the second graph keeps each edge of
 * a permitted type at a permitted vertex, but without its properties, and ending at a stand-in.
 */
final class LimitedUserTest {
  private static final List<String> LABELS = List.of("Account", "Device", "Person");
  private static final List<String> TYPES = List.of("PAID", "USED");
  private static final int VERTICES_PER_LABEL = 12;
  private static final int EDGES = 260;
  private static final int STATEMENTS = 700;
  private static final List<String> REFUSED = List.of("FORBIDDEN");

  private final CalmCluster whole = new CalmCluster(2);
  private final CalmCluster stripped = new CalmCluster(2);

  @ParameterizedTest
  @CsvSource({"1, Account, PAID", "2, Account Device, PAID USED", "3, Device Person, USED"})
  void isRefusedOrSeesNothingForbidden(int seed, String labelNames, String typeNames) {
    List<String> labels = List.of(labelNames.split(" "));
    List<String> types = List.of(typeNames.split(" "));
    load(whole, seed, labels, types, true);
    load(stripped, seed, labels, types, false);
    whole.run(0, "CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    whole.run(
        0,
        whole.identityOf("root"),
        "CALL keystone.setUser('ana', {password: 'ana-secret', role: 'write', labels: %s, types: %s})"
            .formatted(quoted(labels), quoted(types)));
    Identity ana = whole.identityOf("ana");
    Random random = new Random(seed);
    RandomStatements permitted = new RandomStatements(random, labels, types, true);
    RandomStatements any = new RandomStatements(random, LABELS, TYPES, false);
    String permittedPart =
        "MATCH (a:%1$s)-[e:%2$s]->(b:%1$s) RETURN labels(a), properties(a), type(e), e.w, labels(b), properties(b)"
            .formatted(String.join("|", labels), String.join("|", types));

    for (int i = 0; i < STATEMENTS; i++) {
      RandomStatements source = i % 3 == 0 ? permitted : any;
      String text = i % 5 == 0 ? source.write() : source.read();
      List<String> check = i % 5 == 0 ? List.of(text, permittedPart) : List.of(text);
      List<String> seen = rollingBack(whole, ana, check);
      if (source.equals(permitted) || !seen.equals(REFUSED)) {
        assertThat(seen).as(text).isEqualTo(rollingBack(stripped, Identity.ANONYMOUS, check));
      }
    }

    String degree = "MATCH (a:%s) RETURN a.id, ".formatted(labels.getFirst());
    for (String hop : List.of("(a)-[:%s]->()", "(a)<-[:%s]-()", "(a)-[:%s]-()")) {
      for (String form : List.of("COUNT { %s }", "EXISTS { %s }", "COUNT { %s } > 3")) {
        List<String> text = List.of(degree + form.formatted(hop.formatted(types.getFirst())));
        assertThat(rollingBack(whole, ana, text))
            .as(text.getFirst())
            .isEqualTo(rollingBack(stripped, Identity.ANONYMOUS, text));
      }
    }
  }

  /** A forbidden edge has the weight 99, on which one of the statements' tests fails. */
  private static void load(
      CalmCluster cluster, int seed, List<String> labels, List<String> types, boolean all) {
    Random random = new Random(seed);
    cluster.run(0, "CREATE CONSTRAINT FOR (n:Account) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE CONSTRAINT FOR (n:Person) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE INDEX FOR ()-[e:PAID]-() ON (e.w)");
    List<String> parts = new ArrayList<>();
    for (String label : LABELS) {
      for (int id = 0; id < VERTICES_PER_LABEL; id++) {
        String flag = random.nextInt(3) == 0 ? ":Flagged" : "";
        int value = random.nextInt(4);
        parts.add(
            all || labels.contains(label)
                ? "(%1$s%2$d:%1$s%3$s {id: %2$d, v: %4$d})".formatted(label, id, flag, value)
                : "(%s%d:StandIn)".formatted(label, id));
      }
    }
    for (int i = 0; i < EDGES; i++) {
      String from = LABELS.get(random.nextInt(LABELS.size()));
      String to = LABELS.get(random.nextInt(LABELS.size()));
      String type = TYPES.get(random.nextInt(TYPES.size()));
      int start = random.nextInt(1 + random.nextInt(VERTICES_PER_LABEL));
      int end = random.nextInt(VERTICES_PER_LABEL);
      int weight = random.nextInt(8);
      boolean permitted = labels.contains(from) && labels.contains(to) && types.contains(type);
      String properties = permitted ? " {w: " + weight + "}" : all ? " {w: 99}" : "";
      if (all || types.contains(type)) {
        parts.add("(%s%d)-[:%s%s]->(%s%d)".formatted(from, start, type, properties, to, end));
      }
    }
    cluster.run(0, "CREATE " + String.join(", ", parts));
  }

  /** The rows of statements in one transaction, sorted, or the code of its failure. */
  private static List<String> rollingBack(
      CalmCluster cluster, Identity identity, List<String> statements) {
    return cluster.await(
        cluster.start(0, identity, TransactionOptions.DEFAULT, open -> rowsOf(open, statements)));
  }

  private static List<String> rowsOf(Transaction transaction, List<String> statements) {
    List<String> rows = new ArrayList<>();
    try {
      for (String text : statements) {
        rows.add(
            transaction
                .run(transaction.prepare(text), Map.of(), row -> rows.add(Arrays.toString(row)))
                .counters()
                .toString());
      }
    } catch (KeystoneException e) {
      assertThat(e.code().name()).as("%s: %s", statements, e).isNotIn("SYNTAX", "UNSUPPORTED");
      return List.of(e.code().name());
    }
    Collections.sort(rows);
    return rows;
  }

  private static String quoted(List<String> names) {
    return names.stream().collect(Collectors.joining("', '", "['", "']"));
  }
}
