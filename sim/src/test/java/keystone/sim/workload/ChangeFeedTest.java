package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import keystone.blob.BlobException;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Checked;
import keystone.runtime.Fiber;
import keystone.sim.cluster.Machine;
import keystone.wire.history.FeedKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The change feed as users turn it on and read it. */
final class ChangeFeedTest {
  private static final String ALTER = "ALTER DATABASE neo4j SET OPTION txLogEnrichment ";
  private static final String KINDS = "collect(event.eventType + event.operation)";
  private static final NodeSettings SETTINGS =
      NodeSettings.tiny().with(HistorySettings.within(Duration.ofDays(7), Duration.ofMinutes(2)));

  private final CalmCluster cluster = new CalmCluster(4, SETTINGS);
  private Identity user = Identity.ANONYMOUS;
  private String from = "";

  @BeforeEach
  void turnOn() {
    run("CREATE CONSTRAINT a FOR (a:A) REQUIRE a.id IS KEY");
    run("CREATE (:A {id: 1, x: 1, y: [1, 2]})-[:E {at: 1}]->(:A:Flagged {id: 2})");
    run(ALTER + "'FULL'");
    from = one("CALL db.cdc.current()");
  }

  @Test
  void aBlindWriteShowsWholeRowsAndItsTransaction() {
    with(Map.of("app", Map.of("name", "loader")), "MATCH (a:A {id: 1}) SET a.x = 2");

    assertThat(
            events(
                "[]",
                """
                event = {eventType: 'n', operation: 'u', elementId: 'v:1:1', labels: ['A'], keys: {A: [{id: 1}]},
                  state: {before: {labels: ['A'], properties: {id: 1, x: 1, y: [1, 2]}},
                          after: {labels: ['A'], properties: {id: 1, x: 2, y: [1, 2]}}}},
                seq, metadata.txMetadata.app.name, metadata.captureMode, metadata.txStartTime <= metadata.txCommitTime\
                """))
        .isEqualTo("[true, 0, loader, FULL, true]");
  }

  @Test
  void earlierRowsIncludeCommitsThatTheirNodeHasNotHeardOf() {
    cluster.losesOutcomes = true;
    for (int x = 2; x <= 21; x++) {
      run("MATCH (a:A {id: 1}) SET a.x = " + x);
      cluster.simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(
            events(
                "[]", "event.state.after.properties.x - event.state.before.properties.x, count(*)"))
        .isEqualTo("[1, 20]");
  }

  @Test
  void aWriteThatBeganBeforeTheFeedWasTurnedOnHasItsEvent() {
    run(ALTER + "'OFF'");
    var write =
        cluster.start(
            1,
            transaction -> {
              CalmCluster.step(transaction, "MATCH (a:A) SET a.x = 9", Map.of());
              Fiber.sleep(Duration.ofSeconds(3).toNanos());
              transaction.commit();
              return true;
            });
    cluster.simulation.runFor(Duration.ofSeconds(1));
    run(ALTER + "'FULL'");
    from = one("CALL db.cdc.current()");
    cluster.await(write);

    assertThat(events("[]", KINDS)).isEqualTo("[[nu, nu]]");
  }

  @Test
  void aTransactionsEventsAndCurrentCursorEndAtItsVersion() {
    String values = "CALL db.cdc.query($from) YIELD event RETURN event.state.after.properties.x";
    run("MATCH (a:A {id: 1}) SET a.x = 2");
    var consumer =
        cluster.start(
            1,
            transaction -> {
              CalmCluster.step(transaction, "MATCH (a:A {id: 1}) RETURN a.x", Map.of());
              Fiber.sleep(Duration.ofSeconds(5).toNanos());
              return List.of(
                  CalmCluster.step(transaction, values, Map.of("from", from)),
                  CalmCluster.step(transaction, "CALL db.cdc.current()", Map.of()));
            });
    cluster.simulation.runFor(Duration.ofSeconds(1));
    run("MATCH (a:A {id: 1}) SET a.x = 3");
    List<String> seen = cluster.await(consumer);
    from = seen.getLast().substring(1, seen.getLast().length() - 1);

    assertThat(seen.getFirst()).isEqualTo("[2]");
    assertThat(events("[]", "event.state.after.properties.x")).isEqualTo("[3]");
  }

  @Test
  void aDeletedEdgeShowsItsPropertiesAndBothEnds() {
    run("MATCH (a:A {id: 2}) DETACH DELETE a");

    assertThat(events("[]", KINDS)).isEqualTo("[[rd, nd]]");
    assertThat(
            events(
                "[{select: 'r'}]",
                "event.type, event.state.before.properties, event.start.keys, event.end.labels"))
        .isEqualTo("[E, {at=1}, {A=[{id=1}]}, [A, Flagged]]");
  }

  @Test
  void onlyNetChangesGiveEvents() {
    run("CREATE CONSTRAINT FOR (a:A) REQUIRE a.x IS UNIQUE");
    run("MATCH (a:A {id: 1})-[e]->() SET a.x = 1, e.at = 1");
    with(Map.of("idempotencyKey", "k"), "CREATE (a:A {id: 3})-[:E]->(a) WITH a DETACH DELETE a");
    assertThat(events("[]", "event")).isEmpty();

    run("MATCH (a:A {id: 1}) DETACH DELETE a CREATE (:A {id: 1, z: 1})");
    assertThat(events("[]", KINDS)).isEqualTo("[[nu, rd]]");
  }

  @Test
  void diffShowsOnlyWhatAnUpdateChangedAndKeepsCursors() {
    run(ALTER + "'diff'");
    run("MATCH (a:A {id: 1}) SET a.x = 2, a.z = 3, a:Flagged");

    assertThat(events("[]", "metadata.captureMode, event.state.before, event.state.after"))
        .isEqualTo(
            "[DIFF, {labels=[], properties={x=1}}, {labels=[Flagged], properties={x=2, z=3}}]");
    assertThat(run("SHOW DATABASES YIELD options")).isEqualTo("[{txLogEnrichment=DIFF}]");
  }

  @Test
  void selectorsPassWhatMatchesAllOfAnyOne() {
    run("MATCH (a:A {id: 1}) SET a.x = 2, a:Flagged");
    with(Map.of("job", 7L), "MATCH (a:A {id: 2}) CREATE (:B {x: 1, z: 1})-[:F]->(a)");
    run("MATCH ()-[e:E]->() DELETE e");

    Map.ofEntries(
            Map.entry("{select: 'e'}", "nu, nc, rc, rd"),
            Map.entry("{select: 'e', operation: 'c'}", "nc, rc"),
            Map.entry("{select: 'e', changesTo: ['x']}", "nu, nc"),
            Map.entry("{select: 'n', changesTo: ['x', 'z']}", "nc"),
            Map.entry("{select: 'n', changesTo: ['y']}", ""),
            Map.entry("{select: 'n', labels: ['Flagged', 'A']}", "nu"),
            Map.entry("{select: 'n', key: {id: 1.0}}, {select: 'r', type: 'E'}", "nu, rd"),
            Map.entry("{select: 'n', elementId: 'v:1:1'}", "nu"),
            Map.entry(
                "{select: 'r', start: {labels: ['B']}, end: {select: 'n', key: {id: 2}}}", "rc"),
            Map.entry("{select: 'r', start: {labels: ['Flagged']}}", "rd"),
            Map.entry("{select: 'r', key: {id: 1}}", ""),
            Map.entry("{select: 'e', txMetadata: {job: 7}}", "nc, rc"),
            Map.entry("{select: 'e', executingUser: 'ann'}", ""))
        .forEach((selectors, kinds) ->
            assertThat(events("[" + selectors + "]", KINDS))
                .as(selectors)
                .isEqualTo("[[" + kinds + "]]"));
  }

  @Test
  void badInputIsRefusedByName() {
    for (String selectors :
        List.of(
            "{}",
            "1",
            "{select: 'x'}",
            "{select: 'n', type: 'E'}",
            "{select: 'n', labels: 'A'}",
            "{select: 'e', operation: 'x'}",
            "{select: 'r', end: {operation: 'c'}}")) {
      assertRefused(
          "CALL db.cdc.query('', [" + selectors + "])", ErrorCode.ARGUMENT, ErrorCode.TYPE);
    }
    for (String cursor : List.of("nonsense", "?", from.substring(0, from.length() - 2))) {
      assertRefused("CALL db.cdc.query('" + cursor + "')", ErrorCode.INVALID_CURSOR);
    }
    assertRefused("CALL keystone.changes('', [], 2, 2)", ErrorCode.ARGUMENT);
    assertRefused("CALL keystone.changes('', [], 0, 5)", ErrorCode.ARGUMENT);
    assertRefused(ALTER + "'ALL'", ErrorCode.ARGUMENT);
    assertRefused("ALTER DATABASE neo4j SET OPTION other 'OFF'", ErrorCode.ARGUMENT);
    assertRefused(
        "ALTER DATABASE other REMOVE OPTION txLogEnrichment", ErrorCode.DATABASE_NOT_FOUND);
    assertRefused("ALTER DATABASE neo4j SET ACCESS READ ONLY", ErrorCode.UNSUPPORTED);
    assertThatThrownBy(() -> with(Map.of("note", "x".repeat(20_000)), "CREATE (:B)"))
        .hasMessageContaining("16 KiB");
    assertThat(events("[]", "event")).isEmpty();
  }

  @Test
  void aCursorIsRefusedAcrossAGapOrPastTheHistory() {
    run("ALTER DATABASE neo4j REMOVE OPTION txLogEnrichment");
    assertRefused("CALL db.cdc.current()", ErrorCode.FEED_OFF);
    run(ALTER + "'FULL'");
    assertThatThrownBy(() -> events("[]", "id")).hasMessageContaining("last turned on");

    from = one("CALL db.cdc.earliest()");
    run("CREATE (:B)");
    cluster.simulation.runFor(Duration.ofSeconds(195));
    assertThatThrownBy(() -> events("[]", "id")).hasMessageContaining("older than the history");

    run("CREATE (:C)");
    from = one("CALL db.cdc.earliest()");
    assertThat(events("[]", "event.labels")).isEqualTo("[[C]]");
  }

  @Test
  void aClusterWithoutHistoryRefusesToTurnItOn() {
    CalmCluster bare =
        new CalmCluster(
            1, NodeSettings.tiny().with(HistorySettings.within(Duration.ofDays(7), Duration.ZERO)));

    assertThatThrownBy(() -> bare.run(0, ALTER + "'FULL'")).hasMessageContaining("--history");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCursorFromBeforeAnUpgradeGivesTheSameEventsAfterIt(boolean isOfLastRelease) {
    CalmCluster old =
        isOfLastRelease
            ? CalmCluster.beforeUpgrade(2, SETTINGS)
            : CalmCluster.ofSecondLevel(2, SETTINGS);
    old.run(0, ALTER + "'FULL'");
    String query =
        "CALL db.cdc.query('%s', [{select: 'e'}, {select: 'expiry'}]) YIELD id RETURN id";
    String start = old.run(0, "CALL db.cdc.current()").replaceAll("[\\[\\]]", "");
    OpenTransaction.after(old, "CREATE (:B), (:B)", "CALL keystone.expireBefore('E', 'at', 1)")
        .commit();
    String all = old.run(0, query.formatted(start));
    String first = all.substring(1, all.indexOf(']'));
    old.finalizeUpgrade();

    assertThat("[" + first + "]" + old.run(0, query.formatted(first)))
        .isEqualTo(all)
        .matches("(\\[[^]]+]){3}");
  }

  @Test
  void eventsFromBeforeAnUpgradeKeepThePlacesThatTheLastReleaseGivesThem() {
    CalmCluster old = CalmCluster.ofFirstLevel(2, SETTINGS);
    old.run(0, "CREATE (b:B)-[:E {at: 1}]->(b)");
    old.run(0, "CALL keystone.expireBefore('E', 'at', 1)");
    old.run(0, ALTER + "'FULL'");
    String query =
        "CALL db.cdc.query('%s') YIELD seq, event RETURN seq, event.eventType"
            .formatted(old.run(0, "CALL db.cdc.current()").replaceAll("[\\[\\]]", ""));
    OpenTransaction delete = OpenTransaction.after(old, "MATCH (b:B) DETACH DELETE b");
    old.run(0, "CALL keystone.expireBefore('E', 'at', 2)");
    assertThat(delete.commit()).isEqualTo("ok");

    assertThat(old.run(0, query)).isEqualTo("[0, r][1, n]");
    old.finalizeUpgrade();
    assertThat(old.run(0, query)).isEqualTo("[0, r][1, n]");
  }

  @Test
  void aSmallQuotaGetsPastAnothersLargeWriteAndLargeRow() {
    CalmCluster roomy =
        new CalmCluster(1, NodeSettings.withMemory(64 << 20).with(SETTINGS.history()));
    roomy.run(0, ALTER + "'FULL'");
    String start = roomy.run(0, "CALL db.cdc.current()").replaceAll("[\\[\\]]", "");
    for (int rows : List.of(3_000, 1)) {
      Map<String, ?> write = Map.of("rows", (long) rows, "memo", "m".repeat(3_000_000 / rows));
      roomy.await(
          roomy.start(
              0,
              transaction ->
                  CalmCluster.autoCommit(
                      transaction,
                      "CREATE (:Alert) FOREACH (i IN range(1, $rows) | CREATE (:B {memo: $memo}))",
                      write)));
    }
    roomy.run(
        0,
        "CALL keystone.setUser('root', {password: 'a long password', role: 'admin', team: 'small'})");
    roomy.run(
        0, roomy.identityOf("root"), "CALL keystone.setTeam('small', {memoryBytes: 1048576})");

    assertThat(
            roomy.run(
                0,
                roomy.identityOf("root"),
                "CALL db.cdc.query('%s', [{select: 'n', labels: ['Alert']}]) YIELD id RETURN count(*)"
                    .formatted(start)))
        .isEqualTo("[2]");
  }

  @Test
  void aConsumerStartsFromACheckpoint() {
    run("CREATE (:B)");
    run("CALL keystone.checkpoint('start')");
    run("CREATE (:C)");
    from = with(Map.of("asOf", "start"), "CALL db.cdc.current()").replaceAll("[\\[\\]]", "");

    assertThat(events("[]", "event.labels")).isEqualTo("[[C]]");
  }

  @Test
  void aQueryAtACheckpointEndsThereAndTakesNoLaterCursor() {
    Map<String, Object> asOf = Map.of("asOf", "start");
    String query = "CALL db.cdc.query('%s') YIELD event RETURN event.labels";
    run("CREATE (:B)");
    run("CALL keystone.checkpoint('start')");
    run("CREATE (:C)");
    assertThat(events("[]", "event.labels")).isEqualTo("[[B]][[C]]");
    String then = with(asOf, "CALL db.cdc.current()").replaceAll("[\\[\\]]", "");
    String now = run("CALL db.cdc.current()").replaceAll("[\\[\\]]", "");

    assertThat(with(asOf, query.formatted(from))).isEqualTo("[[B]]");
    assertThat(with(asOf, query.formatted(then))).isEmpty();
    assertThatThrownBy(() -> with(asOf, query.formatted(now)))
        .hasMessageContaining("later than the checkpoint");
  }

  @Test
  void shardsShareOutTheEventsOfALargeDeleteAndOutliveARestart() {
    run("MATCH (a:A {id: 2}) UNWIND range(1, 60) AS i CREATE (a)-[:F {i: i}]->(:B {i: i})");
    run("MATCH (b:B) DETACH DELETE b");
    cluster.cluster.storage().forEach(Machine::losePower);
    cluster.cluster.storage().forEach(Machine::start);

    String sums = "count(*), sum(event.state.before.properties.i)";
    assertThat(events("[{select: 'e', operation: 'd'}]", sums + ", max(seq)"))
        .isEqualTo("[120, 3660, 119]");
    assertThat(
            run(
                "UNWIND range(0, 2) AS shard CALL keystone.changes('%s', [{select: 'e', operation: 'd'}], shard, 3) YIELD event, transaction, last RETURN %s, count(DISTINCT transaction), sum(toInteger(last))"
                    .formatted(from, sums)))
        .isEqualTo("[120, 3660, 1, 3]");
  }

  @Test
  void anEventKeepsTheKeyThatItsLabelHadThen() {
    run("MATCH (a:A) DETACH DELETE a");
    run("DROP CONSTRAINT a");
    run("CREATE CONSTRAINT FOR (a:A) REQUIRE a.number IS KEY");
    run("CREATE (:A {number: 1})");

    assertThat(events("[{select: 'n', elementId: 'v:1:1'}]", "event.keys.A"))
        .isEqualTo("[[{id=1}]][[{number=1}]]");
  }

  @Test
  void keysIncludeThoseOfSeveralPropertiesAndThoseOfEdges() {
    run("CREATE CONSTRAINT FOR (c:Card) REQUIRE (c.bank, c.number) IS KEY");
    run("CREATE CONSTRAINT FOR ()-[h:HOLDS]-() REQUIRE h.ref IS KEY");
    run("CREATE (:Card {bank: 1, number: 2, other: 3})");
    run("MATCH (a:A {id: 1}), (c:Card) CREATE (a)-[:HOLDS {ref: 7, other: 3}]->(c)");

    assertThat(events("[{select: 'n', key: {bank: 1, number: 2}}]", "event.keys"))
        .isEqualTo("[{Card=[{bank=1, number=2}]}]");
    assertThat(events("[{select: 'r', key: {ref: 7}}]", "event.keys, event.end.keys"))
        .isEqualTo("[[{ref=7}], {Card=[{bank=1, number=2}]}]");
  }

  @Test
  void anExpiryIsOneEventForThoseWhoAsk() {
    run("CREATE (:B)");
    run("CALL keystone.expireBefore('E', 'at', 5)");
    run("CREATE (:B)");

    assertThat(events("[]", KINDS)).isEqualTo("[[nc, nc]]");
    assertThat(
            events(
                "[{select: 'e'}, {select: 'expiry', type: 'E'}]",
                "event.eventType, event.integersBefore"))
        .isEqualTo("[n, null][expiry, 5][n, null]");
  }

  @Test
  void anExpiryTellsTheExactCutoffOfEachKindOfTime() {
    run("CALL keystone.expireBefore('E', 'at', 5.25)");
    run("CALL keystone.expireBefore('F', 'at', datetime('1969-12-30T10:00:00.5Z'))");

    assertThat(
            events(
                "[{select: 'expiry', type: 'E'}]",
                "event.integersBefore, event.wholeFloatsBefore, event.floatsBefore, event.datesBefore"))
        .isEqualTo("[6, 5.25, 5.25, null]");
    assertThat(
            events(
                "[{select: 'expiry', type: 'F'}]",
                "event.localDatetimesBefore, event.datesBefore, event.floatsBefore"))
        .isEqualTo("[1969-12-30T10:00:00.500, 1969-12-30, null]");
  }

  @Test
  void everyExpiryDuringAnOutageHasItsEventBeforeTheDeletesThatItAllows() {
    run("MATCH (a:A {id: 1}) UNWIND range(10, 29) AS at CREATE (:B)-[:E {at: at}]->(a)");
    from = one("CALL db.cdc.current()");
    cluster.cluster.setBlobErrorRate(1);
    for (int cutoff = 11; cutoff < 30; cutoff++) {
      run("CALL keystone.expireBefore('E', 'at', %d)".formatted(cutoff));
    }
    cluster.cluster.setBlobErrorRate(0);
    OpenTransaction.after(
            cluster, "CALL keystone.expireBefore('E', 'at', 30)", "MATCH (b:B) DELETE b")
        .commit();

    assertThat(events("[{select: 'e'}, {select: 'expiry'}]", "event.eventType"))
        .isEqualTo("[expiry]".repeat(20) + "[n]".repeat(20));
  }

  @Test
  void anEdgeThatIsRenewedAfterItsExpiryIsCreatedAgainAndALateOneHasNoEvent() {
    run(ALTER + "'DIFF'");
    run("MATCH ()-[e:E]->() SET e.trust = 'high'");
    run("CALL keystone.expireBefore('E', 'at', 1)");
    from = one("CALL db.cdc.current()");
    OpenTransaction renewal = OpenTransaction.after(cluster, "MATCH ()-[e:E]->() SET e.at = 9");
    run("CALL keystone.expireBefore('E', 'at', 5, {dropLateEdges: true})");
    cluster.simulation.runFor(Duration.ofSeconds(3));
    assertThat(renewal.commit()).isEqualTo("ok");
    OpenTransaction.after(
            cluster, "MATCH (a:A {id: 1}) CREATE (:B)-[:E {at: 2}]->(a)", "MATCH (b:B) DELETE b")
        .commit();
    run("MATCH ()-[e:E]->() SET e.at = 3");

    assertThat(events("[]", "event.operation, event.state.after.properties"))
        .isEqualTo("[c, {at=9, trust=high}][d, null]");
  }

  @Test
  void aSelectorFindsAKeyOnEitherSideOfAChange() {
    run("CREATE CONSTRAINT FOR (c:Card) REQUIRE (c.bank, c.number) IS KEY");
    run("CREATE CONSTRAINT FOR ()-[h:HOLDS]-() REQUIRE h.ref IS KEY");
    run("CREATE (:Lead {bank: 1, number: 1})-[:HOLDS {ref: 1}]->(:Card {bank: 1, number: 20})");
    from = one("CALL db.cdc.current()");
    run("MATCH (l:Lead)-[h]->(c) SET l:Card, c.number = 2, h.ref = 2 CREATE (c)-[:F]->(l)");

    for (int number : List.of(1, 2, 20)) {
      String card = "labels: ['Card'], key: {bank: 1, number: %d}".formatted(number);
      assertThat(
              events(
                  "[{select: 'n', %s}, {select: 'r', start: {%<s}}, {select: 'r', end: {%<s}}]"
                      .formatted(card),
                  KINDS))
          .isEqualTo("[[rc, nu, ru]]");
    }
    assertThat(events("[{select: 'r', key: {ref: 2}}]", KINDS)).isEqualTo("[[ru]]");
  }

  @Test
  void keysGoByTheConstraintsAtTheCommitThoughItIsArchivedLater() {
    run("CREATE (p:Person {email: 'a'})-[:F]->(p)");
    events("[]", "id");
    run("CREATE CONSTRAINT email FOR (p:Person) REQUIRE p.email IS KEY");
    events("[]", "id");
    run("CREATE (p:Person {email: 'b'})-[:F]->(p)");
    run("DROP CONSTRAINT email");

    assertThat(events("[]", "coalesce(event.start, event).keys"))
        .isEqualTo("[{}][{}]" + "[{Person=[{email=b}]}]".repeat(2));
  }

  @Test
  void aCursorNeitherTellsNorTakesAPlaceAmongHiddenChanges() {
    run("CREATE (:B)");
    String[] event = events("[]", "id, txId / 1000000").replaceAll("[\\[\\]]", "").split(", ", 2);
    ByteReader known = payloadOf(from);
    ByteWriter forged = new ByteWriter();
    forged.writeByte(known.readByte());
    forged.writeLong(known.readLong());
    forged.writeVarInt(known.readVarInt());
    new FeedKey(Long.parseLong(event[1]), new TransactionId(1, 1), FeedKey.Kind.VERTEX_CREATED, 7)
        .write(forged);
    forged.writeVarInt(0);
    forged.writeVarLong(0);
    ByteWriter frame = new ByteWriter();
    Checked.write(forged.toArray(), frame);

    assertThat(payloadOf(event[0]).readByte()).as("the sealed format").isEqualTo(2);
    assertRefused(
        "CALL db.cdc.query('%s')".formatted(Base64.getUrlEncoder().encodeToString(frame.toArray())),
        ErrorCode.INVALID_CURSOR);
  }

  @Test
  void aUserSeesOnlyWhatItsRightsAllowToday() {
    run("CALL keystone.setUser('root', {password: 'a long password', role: 'admin'})");
    user = cluster.identityOf("root");
    List.of(
            "CREATE USER ann SET PASSWORD 'a long password' CHANGE NOT REQUIRED",
            "CREATE ROLE some",
            "GRANT ROLE some TO ann",
            "GRANT ACCESS ON DATABASE neo4j TO some",
            "GRANT MATCH {*} ON GRAPH neo4j ELEMENTS A, E TO some",
            "DENY TRAVERSE ON GRAPH neo4j NODES Flagged TO some",
            "DENY READ {secret, id} ON GRAPH neo4j TO some",
            "MATCH (a:A {id: 1}) SET a.secret = 1",
            "MATCH (a:A {id: 1}), (hidden:A {id: 2}) CREATE (a)-[:E {at: 2, secret: 1}]->(a), (a)-[:E]->(hidden), (a)-[:F]->(a), (a)-[:E]->(:B)",
            "MATCH (a:A {id: 1}) SET a:Flagged, a.x = 5")
        .forEach(this::run);
    user = cluster.identityOf("ann");

    assertThat(
            events(
                "[]",
                "event.operation, coalesce(event.state.after, event.state.before).properties, metadata.executingUser"))
        .isEqualTo("[c, {at=2}, root][d, {at=2}, root][d, {x=1, y=[1, 2]}, root]");
    assertThat(events("[]", "event")).doesNotContain("v:1:1", "id=1");
    assertThat(
            events("[{select: 'e', changesTo: ['secret']}, {select: 'n', key: {id: 1}}]", "event"))
        .isEmpty();
    assertRefused(ALTER + "'OFF'", ErrorCode.FORBIDDEN);

    OpenTransaction open = new OpenTransaction(cluster, 0, user);
    open.run("CALL db.cdc.query('" + from + "')");
    cluster.run(0, cluster.identityOf("root"), "DENY READ {x} ON GRAPH * TO some");
    assertThat(open.run("RETURN 1"))
        .as("a transaction that holds such rows")
        .startsWith("FORBIDDEN");
  }

  @Test
  void metadataShowsOnlyToThoseWhoMaySeeItsTransaction() {
    run("CALL keystone.setUser('root', {password: 'a long password', role: 'admin'})");
    Identity root = cluster.identityOf("root");
    for (String name : List.of("ann", "bo", "cy")) {
      cluster.run(
          0,
          root,
          "CALL keystone.setUser('%s', {password: 'a long password', role: 'write'})"
              .formatted(name));
      user = cluster.identityOf(name);
      with(Map.of("by", name), "CREATE (:B)");
    }

    assertThat(events("[]", "metadata.txMetadata")).isEqualTo("[{}][{}][{by=cy}]");
    assertThat(events("[{select: 'e', txMetadata: {by: 'ann'}}]", "seq")).isEmpty();
    cluster.run(0, root, "GRANT SHOW TRANSACTION (ann) ON DATABASE * TO PUBLIC");
    assertThat(events("[]", "metadata.txMetadata")).isEqualTo("[{by=ann}][{}][{by=cy}]");
    user = root;
    assertThat(events("[]", "metadata.txMetadata")).isEqualTo("[{by=ann}][{by=bo}][{by=cy}]");
  }

  private String events(String selectors, String result) {
    return run(
        "CALL db.cdc.query('%s', %s) YIELD id, txId, seq, metadata, event RETURN %s"
            .formatted(from, selectors, result));
  }

  private static ByteReader payloadOf(String cursor) {
    return new ByteReader(
        requireNonNull(Checked.read(new ByteReader(Base64.getUrlDecoder().decode(cursor)))));
  }

  private void assertRefused(String statement, ErrorCode... codes) {
    assertThatThrownBy(() -> run(statement), "%s", statement)
        .extracting(failure -> ((KeystoneException) BlobException.unwrap(failure)).code())
        .isIn(List.of(codes));
  }

  private String one(String statement) {
    String row = run(statement);
    return row.substring(1, row.length() - 1);
  }

  private String run(String statement) {
    return with(Map.of(), statement);
  }

  private String with(Map<String, Object> metadata, String statement) {
    return cluster.await(
        cluster.start(
            0,
            user,
            new TransactionOptions(false, TransactionOptions.DEFAULT_TIMEOUT, metadata),
            transaction -> CalmCluster.autoCommit(transaction, statement, Map.of())));
  }
}
