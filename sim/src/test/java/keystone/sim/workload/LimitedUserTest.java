package keystone.sim.workload;

import static keystone.sim.workload.RandomRights.LABELS;
import static keystone.sim.workload.RandomRights.TYPES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A limited user's statement answers and writes as it does on a graph without the hidden parts.
 * Only writes are ever refused. {@code -Drights.seeds=N} runs more users and graphs.
 */
final class LimitedUserTest {

  private static final int VERTICES_PER_LABEL = 12;
  private static final int EDGES = 260;
  private static final int STATEMENTS = 700;
  private static final List<String> REFUSED = List.of("FORBIDDEN");

  private final CalmCluster whole = new CalmCluster(2);
  private final CalmCluster stripped = new CalmCluster(2);

  static LongStream twiceTheSeeds() {
    return seeds().flatMap(seed -> LongStream.of(2 * seed, 2 * seed + 1));
  }

  static LongStream seeds() {
    // A higher -Drights.seeds tries more users and graphs. It is low to keep the suite short; raise
    // it after a change to rights or plans. See journal/bugs/c2-rights-from-physical-reads.md.
    return LongStream.rangeClosed(4, 3 + Long.getLong("rights.seeds", 3));
  }

  @ParameterizedTest
  @CsvSource({"1, Account, PAID", "2, Account Device, PAID USED", "3, Device Person, USED"})
  void seesNothingForbidden(int seed, String labels, String types) {
    compare(seed, new RandomRights(List.of(labels.split(" ")), List.of(types.split(" "))), false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norDoesAnyOtherUserWithMoreKindsOfStatement(long seed) {
    compare(seed, RandomRights.limits(new Random(new SplittableRandom(seed).nextLong())), true);
  }

  @ParameterizedTest
  @MethodSource("twiceTheSeeds")
  void norDoesAUserWithPrivilegesOfEveryKind(long seed) {
    compare(seed, RandomRights.privileges(new Random(new SplittableRandom(seed).nextLong())), true);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCommandIsRefusedJustIfItsPrivilegeIsLacking(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Identity ana = userAfter(whole, RandomAdministration.SET_UP);
    Identity root = whole.identityOf("root");
    for (int round = 0; round < 20; round++) {
      RandomAdministration rights = new RandomAdministration(random);
      rights.commands.forEach(command -> whole.run(1, root, command));
      rights
          .allowed(round)
          .forEach((text, expected) ->
              assertThat(rollingBack(whole, ana, List.of(text)).getLast())
                  .as("%s: %s", rights.commands, text)
                  .startsWith(expected ? "{" : "FORBIDDEN"));
      assertThat(rollingBack(whole, ana, List.of("SHOW USERS YIELD user")).contains("[bo]"))
          .as("%s", rights.commands)
          .isEqualTo(rights.showsOtherUsers());
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatDecidesAnAnswerIsAuditedAndItsDenialEndsTheWork(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    RandomRights rights =
        seed % 2 == 0 ? new RandomRights(null, null) : RandomRights.limits(random);
    load(whole, seed, rights, true);
    RandomProbes probes = new RandomProbes(random, LABELS, LABELS, TYPES, TYPES, forbiddenIds());
    RandomStatements plain = new RandomStatements(random, LABELS, TYPES, false);
    Identity ana = userAfter(whole, rights.commands);
    int decided = 0;
    for (int i = 0; i < STATEMENTS / 4; i++) {
      String text = i % 2 == 0 ? probes.read() : plain.read();
      decided +=
          new RandomDenial(random, whole, ana)
                  .check(text, () -> rollingBack(whole, ana, List.of(text)))
              ? 1
              : 0;
    }
    assertThat(decided).isGreaterThan(5);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCheckpointFromBeforeAnyLabelsShowsNoMoreThanToday(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    RandomRights rights = RandomRights.privileges(random);
    rights.commands.add(
        "DENY %s ON GRAPH * NODES Flagged TO one"
            .formatted(seed % 2 == 0 ? "TRAVERSE" : "READ {v, id}"));
    CalmCluster cluster = SecuredCluster.withHistory();
    load(cluster, seed, rights, true);
    cluster.run(0, "MATCH (n:Flagged) REMOVE n:Flagged SET n.hit = 1");
    cluster.run(0, "CALL keystone.checkpoint('plain')");
    cluster.run(0, "MATCH (n {hit: 1}) SET n:Flagged");
    Identity ana = userAfter(cluster, rights.commands);
    TransactionOptions past =
        new TransactionOptions(true, TransactionOptions.DEFAULT_TIMEOUT, Map.of("asOf", "plain"));
    List<String> reads =
        List.of(
            "MATCH (n) UNWIND keys(n) + [''] AS key RETURN id(n), key",
            "MATCH (a)-[e]->(b) RETURN id(a), id(e), id(b)",
            "MATCH (n) WHERE n.v >= 0 RETURN id(n)",
            "MATCH (n:Person) WHERE n.mail IN range(0, 11) RETURN id(n)",
            "MATCH (n:Account) WHERE n.id IN range(0, 11) RETURN id(n)");
    Function<String, List<String>> then =
        text -> cluster.await(cluster.start(0, ana, past, open -> rowsOf(open, List.of(text))));
    for (String text : reads) {
      assertThat(then.apply(text))
          .as("%s: %s", rights, text)
          .contains("{}")
          .isSubsetOf(rollingBack(cluster, ana, List.of(text)));
    }
    List<List<String>> beforeDeletes = reads.stream().map(then).toList();
    cluster.run(0, cluster.identityOf("root"), "MATCH (n) DETACH DELETE n");
    assertThat(reads.stream().map(then).toList()).as("%s", rights).isEqualTo(beforeDeletes);
  }

  @ParameterizedTest
  @MethodSource("twiceTheSeeds")
  void aCopyFromTheFeedIsWhatItsUserReads(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    RandomRights rights = RandomRights.privileges(random);
    rights.commands.add(
        "%s TRAVERSE ON GRAPH * NODES Flagged TO one".formatted(seed % 2 == 0 ? "DENY" : "GRANT"));
    if (seed % 3 == 0) {
      rights.commands.add("DENY READ {id} ON GRAPH * NODES Account, Person TO one");
    }
    CalmCluster cluster = SecuredCluster.withHistory();
    cluster.run(0, "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
    load(cluster, seed, rights, true);
    FollowedCopy copy = new FollowedCopy(cluster, userAfter(cluster, rights.commands), false);
    RandomStatements any = new RandomStatements(random, LABELS, TYPES, false);
    for (int round = 0; round < 4; round++) {
      for (int i = 0; i < 5; i++) {
        String relabel =
            "MATCH (n) WHERE n.id = %d %s n:Flagged"
                .formatted(
                    random.nextInt(VERTICES_PER_LABEL), random.nextBoolean() ? "SET" : "REMOVE");
        commitUnlessRefused(cluster, cluster.identityOf("root"), List.of(any.write(), relabel));
      }
      copy.follow();
    }
    String events =
        "CALL db.cdc.earliest() YIELD id AS since CALL keystone.changes(since, [], %d, %d) YIELD transaction, event RETURN transaction, event.elementId, event.operation";
    Identity ana = cluster.identityOf("ana");
    assertThat(
            Stream.of(0, 1)
                .flatMap(
                    shard -> FollowedCopy.rows(cluster, ana, events.formatted(shard, 2)).stream()))
        .as("%s", rights)
        .containsExactlyInAnyOrderElementsOf(
            FollowedCopy.rows(cluster, ana, events.formatted(0, 1)));
  }

  @ParameterizedTest
  @MethodSource("twiceTheSeeds")
  void aStatementSeesWhatItFoundAndWhatItWrote(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    RandomRights rights = RandomRights.privileges(random);
    rights.commands.add("GRANT WRITE ON GRAPH * TO one");
    load(whole, seed, rights, true);
    Identity ana = userAfter(whole, rights.commands);
    RandomOwnWrites writes = new RandomOwnWrites(random);
    int compared = 0;
    for (int i = 0; i < STATEMENTS / 7; i++) {
      RandomOwnWrites.Probe probe = writes.next();
      probe.commands().forEach(command -> whole.run(1, whole.identityOf("root"), command));
      List<String> expected = rowsAlone(rollingBack(whole, ana, List.of(probe.expected())));
      List<String> seen = rowsAlone(rollingBack(whole, ana, List.of(probe.statement())));
      if (!seen.equals(REFUSED)) {
        compared += seen.isEmpty() ? 0 : 1;
        assertThat(seen).as("%s: %s", rights, probe).isEqualTo(expected);
      }
    }
    assertThat(compared).as("%s", rights).isPositive();
  }

  private static List<String> rowsAlone(List<String> outcome) {
    return outcome.stream().filter(row -> !row.startsWith("{")).toList();
  }

  private static void commitUnlessRefused(
      CalmCluster cluster, Identity user, List<String> statements) {
    cluster.await(
        cluster.start(
            0,
            user,
            TransactionOptions.DEFAULT,
            open -> {
              if (rowsOf(open, statements).getLast().startsWith("{")) {
                open.commit();
              }
              return true;
            }));
  }

  private static Identity userAfter(CalmCluster cluster, List<String> commands) {
    cluster.run(0, "CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    commands.forEach(command -> cluster.run(1, cluster.identityOf("root"), command));
    return cluster.identityOf("ana");
  }

  private void compare(long seed, RandomRights rights, boolean probing) {
    List<String> labels =
        LABELS.stream()
            .filter(label -> rights.hasPrivileges() || rights.sees(List.of(label)))
            .toList();
    List<String> types =
        TYPES.stream()
            .filter(type -> rights.hasPrivileges() || rights.sees(List.of(type)))
            .toList();
    load(whole, seed, rights, true);
    load(stripped, seed, rights, false);
    Random random = new Random(seed);
    List<String> forbiddenIds = forbiddenIds();
    RandomProbes probes = new RandomProbes(random, LABELS, labels, TYPES, types, forbiddenIds);
    Identity ana = userAfter(whole, rights.commands);
    Identity twin = userAfter(stripped, rights.commands);
    Identity unlimited = stripped.identityOf("root");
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
      // A user with privileges may write what it cannot read, which an unlimited one would see.
      boolean byTwin = writes && rights.hasPrivileges();
      if (byTwin
          ? !mayHaveMetHidden(text, seen)
          : !writes || source.equals(permitted) || !seen.equals(REFUSED)) {
        answered++;
        // In the second graph, such an id may belong to something else.
        forbiddenIds.forEach(
            id -> check.replaceAll(each -> each.replace("'" + id + "'", "'none'")));
        assertThat(seen)
            .as("%s: %s", rights, text)
            .isEqualTo(rollingBack(stripped, byTwin ? twin : unlimited, check));
      }
    }
    assertThat(answered).as("beyond the permitted third").isGreaterThan(STATEMENTS / 3 + 10);

    String degree = "MATCH (a:%s) RETURN a.id, ".formatted(labels.getFirst());
    for (String hop : List.of("(a)-[:%s]->()", "(a)<-[:%s]-()", "(a)-[:%s]-()")) {
      for (String form : List.of("COUNT { %s }", "EXISTS { %s }", "COUNT { %s } > 3")) {
        List<String> text = List.of(degree + form.formatted(hop.formatted(types.getFirst())));
        assertThat(rollingBack(whole, ana, text))
            .as(text.getFirst())
            .isEqualTo(rollingBack(stripped, unlimited, text));
      }
    }
    checkSingleWrites(rights, ana);
    checkCommits(rights, ana, () -> random.nextBoolean() ? probes.write() : any.write());
  }

  /** A hidden vertex keeps its key and unique values, and a hidden edge keeps its ends. */
  private static boolean mayHaveMetHidden(String write, List<String> outcome) {
    return outcome.equals(write.endsWith("DELETE n") ? REFUSED : List.of("CONSTRAINT_VIOLATED"));
  }

  /** A write of one kind is refused just if the user lacks that privilege. */
  private void checkSingleWrites(RandomRights rights, Identity ana) {
    Map<String, Boolean> allowed = new LinkedHashMap<>();
    for (String label : LABELS) {
      for (List<String> names : List.of(List.of(label), List.of(label, "Flagged"))) {
        String match =
            "MATCH (n:%s&%sFlagged) WITH n LIMIT 1 ".formatted(label, names.size() == 1 ? "!" : "");
        boolean unseen = !rights.sees(names);
        allowed.put(match + "SET n.v = 7", unseen || rights.allows("SET PROPERTY", names, "v"));
        allowed.put(
            match + "SET n:Flagged", unseen || rights.allowsLabel("SET LABEL", label, "Flagged"));
        allowed.put(
            match + "REMOVE n:Flagged",
            unseen || rights.allowsLabel("REMOVE LABEL", label, "Flagged"));
        String create = "CREATE (n:%s {id: 70})".formatted(String.join(":", names));
        boolean creates =
            names.stream().allMatch(each -> rights.allowsLabel("CREATE", label, each))
                && rights.allows("SET PROPERTY", names, "id");
        allowed.put(create, creates);
        allowed.put(create + " DELETE n", creates && rights.allows("DELETE", names, null));
      }
    }
    for (String type : TYPES) {
      String match = "MATCH ()-[e:%s]->() WITH e LIMIT 1 ".formatted(type);
      boolean unseen = stripped.run(0, stripped.identityOf("root"), match + "RETURN 1").isEmpty();
      allowed.put(
          match + "SET e.w = 7", unseen || rights.allows("SET PROPERTY", List.of(type), "w"));
      allowed.put(match + "DELETE e", unseen || rights.allows("DELETE", List.of(type), null));
    }
    allowed.forEach((text, expected) ->
        assertThat(rollingBack(whole, ana, List.of(text)).getFirst())
            .as("%s: %s", rights, text)
            .startsWith(expected ? "{" : "FORBIDDEN"));
  }

  /** Whatever a committed statement has changed was visible, and within the user's privileges. */
  private void checkCommits(RandomRights rights, Identity ana, Supplier<String> writes) {
    Identity root = whole.identityOf("root");
    var before =
        whole.await(whole.start(0, root, TransactionOptions.DEFAULT, WrittenChanges::stateOf));
    for (int i = 0; i < STATEMENTS / 10; i++) {
      String text = writes.get();
      commitUnlessRefused(whole, ana, List.of(text));
      var after =
          whole.await(whole.start(0, root, TransactionOptions.DEFAULT, WrittenChanges::stateOf));
      assertThat(WrittenChanges.forbidden(before, after, rights))
          .as("%s: %s", rights, text)
          .isEmpty();
      assertThat(after.keySet())
          .as("%s: %s", rights, text)
          .containsAll(after.values().stream().flatMap(each -> each.ends().stream()).toList());
      before = after;
    }
    assertThat(
            whole.run(
                0,
                root,
                "CALL keystone.checkConstraint('Person_mail') YIELD missing, stray RETURN missing + stray"))
        .isEqualTo("[0]");
  }

  /** The element ids of some forbidden vertices and edges, which a user may have come by. */
  private List<String> forbiddenIds() {
    String ids =
        whole.run(0, "MATCH (a)-[e {secret: true}]->() RETURN elementId(e) LIMIT 20")
            + whole.run(0, "MATCH (a {secret: true}) RETURN elementId(a)");
    return Pattern.compile("\\[(.*?)]").matcher(ids).results().map(id -> id.group(1)).toList();
  }

  /** A hidden weight is 99, on which one of the statements' tests fails. */
  private static void load(CalmCluster cluster, long seed, RandomRights rights, boolean all) {
    Random random = new Random(seed);
    List<String> keyed = List.of("Account", "Person");
    // A label that is in use gets no key.
    cluster.run(
        0, "CREATE (:Device {id: 0, v: 0, mail: 0, w: 0, secret: true, hit: 0, seen: 0, n: 0})");
    for (String label : keyed) {
      cluster.run(
          0,
          (all || rights.readsKey(label)
                  ? "CREATE CONSTRAINT FOR (n:%s) REQUIRE n.id IS UNIQUE"
                  : "CREATE (:%s)")
              .formatted(label));
    }
    cluster.run(0, "CREATE CONSTRAINT Person_mail FOR (n:Person) REQUIRE n.mail IS UNIQUE");
    cluster.run(0, "MATCH (n) DELETE n");
    cluster.run(0, "CREATE INDEX FOR ()-[e:PAID]-() ON (e.w)");
    cluster.run(0, "CREATE INDEX FOR (n:Device) ON (n.v)");
    cluster.run(0, "CREATE TEXT INDEX FOR (n:Account) ON (n.note)");
    cluster.run(0, "CREATE FULLTEXT INDEX notes FOR (n:Account|Person|Flagged) ON EACH [n.note]");
    cluster.run(0, "CREATE POINT INDEX FOR (n:Device) ON (n.place)");
    List<String> parts = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    for (String label : LABELS) {
      for (int id = 0; id < VERTICES_PER_LABEL; id++) {
        List<String> names =
            id == 10 || (id != 11 && random.nextInt(3) == 0)
                ? List.of(label, "Flagged")
                : List.of(label);
        Map<String, Object> row =
            new TreeMap<>(
                Map.of(
                    "id", id, "v", random.nextInt(4), "mail", id, "secret", !rights.sees(names)));
        row.put("note", "'word%d and word%d'".formatted(id % 3, id % 5));
        row.put("place", "point({x: %d, y: 0})".formatted(id));
        row.keySet()
            .removeIf(key ->
                !all
                    && !(key.equals("id") && keyed.contains(label)
                        ? rights.readsKey(label)
                        : rights.allows("READ", names, key)));
        if ((rights.sees(names) && seen.add(label + id)) || all) {
          parts.add(
              "(%s%d:%s %s)"
                  .formatted(label, id, String.join(":", names), row.toString().replace('=', ':')));
        }
      }
    }
    for (int i = 0; i < EDGES; i++) {
      String from =
          LABELS.get(random.nextInt(LABELS.size()))
              + random.nextInt(1 + random.nextInt(VERTICES_PER_LABEL));
      String to = LABELS.get(random.nextInt(LABELS.size())) + random.nextInt(VERTICES_PER_LABEL);
      List<String> type = List.of(TYPES.get(random.nextInt(TYPES.size())));
      String weight = "w: " + random.nextInt(8);
      boolean shows = seen.containsAll(List.of(from, to)) && rights.sees(type);
      String row =
          !shows
              ? "w: 99, secret: true"
              : rights.allows("READ", type, "w") ? weight : all ? "w: 99" : "";
      if (all || shows) {
        parts.add("(%s)-[:%s {%s}]->(%s)".formatted(from, type.getFirst(), row, to));
      }
    }
    if (!parts.isEmpty()) {
      cluster.run(0, "CREATE " + String.join(", ", parts));
    }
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
}
