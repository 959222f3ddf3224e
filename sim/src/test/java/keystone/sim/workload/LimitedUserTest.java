package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A limited user's statement answers and writes as it does on a graph without the hidden parts.
 * Only writes are ever refused. {@code -Drights.seeds=N} runs more users and graphs.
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

  /** A user's limits. Null is none, which permits more than a list of all that there are. */
  private record Limits(@Nullable List<String> labels, @Nullable List<String> types) {
    static Limits draw(Random random) {
      List<String> labels = random.nextInt(6) == 0 ? null : someOf(LABELS, random);
      return new Limits(
          labels, labels != null && random.nextInt(4) == 0 ? null : someOf(TYPES, random));
    }

    private static List<String> someOf(List<String> names, Random random) {
      List<String> shuffled = new ArrayList<>(names);
      Collections.shuffle(shuffled, random);
      return shuffled.subList(0, 1 + random.nextInt(2));
    }
  }

  static LongStream seeds() {
    // A higher -Drights.seeds tries more users and graphs. It is low to keep the suite short; raise
    // it after a change to rights or plans. See journal/bugs/c2-rights-from-physical-reads.md.
    return LongStream.rangeClosed(4, 3 + Long.getLong("rights.seeds", 3));
  }

  @ParameterizedTest
  @CsvSource({"1, Account, PAID", "2, Account Device, PAID USED", "3, Device Person, USED"})
  void isRefusedOrSeesNothingForbidden(int seed, String labels, String types) {
    compare(seed, new Limits(List.of(labels.split(" ")), List.of(types.split(" "))), false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soIsAnyOtherUserWithMoreKindsOfStatement(long seed) {
    compare(seed, Limits.draw(new Random(new SplittableRandom(seed).nextLong())), true);
  }

  private void compare(long seed, Limits limits, boolean probing) {
    List<String> labels = Objects.requireNonNullElse(limits.labels(), LABELS);
    List<String> types = Objects.requireNonNullElse(limits.types(), TYPES);
    load(whole, seed, labels, types, true);
    load(stripped, seed, labels, types, false);
    Random random = new Random(seed);
    List<String> forbiddenIds = forbiddenIds();
    RandomProbes probes = new RandomProbes(random, LABELS, labels, TYPES, types, forbiddenIds);
    whole.run(0, "CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    whole.run(
        0,
        whole.identityOf("root"),
        "CALL keystone.setUser('ana', {password: 'ana-secret', role: 'write', labels: %s, types: %s})"
            .formatted(quoted(limits.labels()), quoted(limits.types())));
    Identity ana = whole.identityOf("ana");
    RandomStatements permitted = new RandomStatements(random, labels, types, true);
    RandomStatements any = new RandomStatements(random, LABELS, TYPES, false);
    List<String> permittedPart =
        List.of(
            "MATCH (a:%1$s)-[e:%2$s]->(b:%1$s) RETURN labels(a), properties(a), type(e), e.w, labels(b), properties(b)"
                .formatted(String.join("|", labels), String.join("|", types)),
            "MATCH (a:%s) RETURN labels(a), properties(a)".formatted(String.join("|", labels)));

    int answered = 0;
    for (int i = 0; i < STATEMENTS; i++) {
      RandomStatements source = i % 3 == 0 ? permitted : any;
      boolean writes = i % 5 == 0;
      boolean isProbe = probing && source.equals(any);
      String text =
          isProbe
              ? writes ? probes.write() : probes.read()
              : writes ? source.write() : source.read();
      List<String> check = new ArrayList<>(List.of(text));
      check.addAll(writes ? permittedPart : List.of());
      List<String> seen = rollingBack(whole, ana, check);
      if (!writes || source.equals(permitted) || !seen.equals(REFUSED)) {
        answered++;
        // In the second graph, such an id may belong to something else.
        forbiddenIds.forEach(
            id -> check.replaceAll(each -> each.replace("'" + id + "'", "'none'")));
        assertThat(seen)
            .as("%s: %s", limits, text)
            .isEqualTo(rollingBack(stripped, Identity.ANONYMOUS, check));
      }
    }
    assertThat(answered).as("beyond the permitted third").isGreaterThan(STATEMENTS / 3 + 10);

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

  /** The element ids of some forbidden vertices and edges, which a user may have come by. */
  private List<String> forbiddenIds() {
    String ids =
        whole.run(0, "MATCH (a)-[e {w: 99}]->() RETURN elementId(e) LIMIT 20")
            + whole.run(0, "MATCH (a {secret: true}) RETURN elementId(a)");
    return Pattern.compile("\\[(.*?)]").matcher(ids).results().map(id -> id.group(1)).toList();
  }

  /** A forbidden edge has the weight 99, on which one of the statements' tests fails. */
  private static void load(
      CalmCluster cluster, long seed, List<String> labels, List<String> types, boolean all) {
    Random random = new Random(seed);
    cluster.run(0, "CREATE CONSTRAINT FOR (n:Account) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE CONSTRAINT FOR (n:Person) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE CONSTRAINT FOR (n:Person) REQUIRE n.mail IS UNIQUE");
    cluster.run(0, "CREATE INDEX FOR ()-[e:PAID]-() ON (e.w)");
    cluster.run(0, "CREATE INDEX FOR (n:Device) ON (n.v)");
    List<String> parts = new ArrayList<>();
    for (String label : LABELS) {
      for (int id = 0; id < VERTICES_PER_LABEL; id++) {
        String flag = random.nextInt(3) == 0 ? ":Flagged" : "";
        int value = random.nextInt(4);
        if (all || labels.contains(label)) {
          parts.add(
              "(%1$s%2$d:%1$s%3$s {id: %2$d, v: %4$d, mail: %2$d, secret: %5$b})"
                  .formatted(label, id, flag, value, !labels.contains(label)));
        }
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
      if (all || permitted) {
        parts.add(
            "(%s%d)-[:%s {w: %d}]->(%s%d)"
                .formatted(from, start, type, permitted ? weight : 99, to, end));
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

  private static String quoted(@Nullable List<String> names) {
    return names == null ? "null" : names.stream().collect(Collectors.joining("', '", "['", "']"));
  }
}
