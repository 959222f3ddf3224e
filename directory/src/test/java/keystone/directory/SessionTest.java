package keystone.directory;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import keystone.directory.client.CommitOutcome;
import keystone.directory.client.NodeAgent;
import keystone.directory.client.ProxySession;
import keystone.directory.client.ReadVersion;
import keystone.model.ErrorCode;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Isolation;
import keystone.model.catalog.Team;
import keystone.model.catalog.User;
import keystone.wire.Address;
import keystone.wire.directory.AccountChange;
import keystone.wire.directory.Certificate;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.Verdict;
import org.junit.jupiter.api.Test;

/** Versions, commits, inquiries and catalog commands, one rule at a time. */
final class SessionTest {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final ProxySession writer = cluster.startProxy("writer", () -> Long.MAX_VALUE);
  private long oldestOfReader = Long.MAX_VALUE;
  private final ProxySession reader = cluster.startProxy("reader", () -> oldestOfReader);
  private final TransactionId first = new TransactionId(read(writer).session(), 1);

  @Test
  void aDecisionIsInEveryVersionFromItsCommitUntilItFinishes() {
    ReadVersion before = read(reader);
    long version = committed(first);
    ReadVersion after = read(reader);
    writer.finished(first);
    cluster.runMillis(32);

    assertThat(before.commitVersion(first)).isZero();
    assertThat(after.version()).isGreaterThanOrEqualTo(version);
    assertThat(after.commitVersion(first)).isEqualTo(version);
    assertThat(read(reader).decisions().batches()).isEmpty();
  }

  @Test
  void aCommitWhoseRepliesAreLostKeepsItsFirstVersion() {
    cluster.simulation.network().setTap((_, to, _) -> !to.equals("writer"));
    List<CommitOutcome> outcomes = new ArrayList<>();
    writer.commit(first, 0, List.of(), outcomes::add);
    cluster.runMillis(20);
    long version = read(reader).commitVersion(first);
    cluster.runMillis(300);
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.runMillis(300);

    assertThat(outcomes).containsExactly(new CommitOutcome.Committed(version));
  }

  @Test
  void aPrimaryCanHaveAnOpenTransactionAbortedButNotACommittedOne() {
    TransactionId second = new TransactionId(first.session(), 2);
    long version = committed(first);

    assertThat(inquire(second, 1, false)).isEmpty();
    assertThat(inquire(first, 1, true)).containsExactly(version);
    assertThat(inquire(second, 1, true)).containsExactly(0L);
    assertThat(commit(second, 0)).isEqualTo(CommitOutcome.Aborted.TOO_SLOW);
  }

  @Test
  void aCommitThatReadWhatALaterVersionWroteIsNotCertified() {
    TransactionId second = new TransactionId(first.session(), 2);
    long version = read(writer).version();
    long[] key = {7};
    Certificate writes = new Certificate(1, version, false, new long[0], key);
    Certificate reads = new Certificate(2, version, false, key, new long[0]);

    CommitOutcome ofWriter = cluster.ask(done -> writer.commit(first, 0, List.of(writes), done));
    CommitOutcome ofReader = cluster.ask(done -> writer.commit(second, 0, List.of(reads), done));

    assertThat(ofWriter).isInstanceOf(CommitOutcome.Committed.class);
    assertThat(ofReader).isEqualTo(CommitOutcome.Aborted.NOT_CERTIFIED);
  }

  @Test
  void onlyTheCurrentEpochHearsThatATransactionIsDead() {
    writer.finished(first);
    cluster.runMillis(32);

    assertThat(inquire(first, 0, false)).isEmpty();
    assertThat(inquire(first, 1, false)).containsExactly(0L);
  }

  @Test
  void aProxyIsKnownWhileItLeavesAndAfterItIsGone() {
    KnownProxy staying =
        new KnownProxy(new Address("reader", 7687), Standing.SERVING, read(reader).session());
    long session = read(writer).session();
    Address leaver = new Address("writer", 7687);
    writer.submit(new SessionCommand.Withdraw(), _ -> {});
    cluster.runMillis(50);
    assertThat(read(reader).image().knownProxies())
        .containsExactly(staying, new KnownProxy(leaver, Standing.LEAVING, session));

    cluster.process("writer").kill();
    cluster.runMillis(3_000);
    assertThat(read(reader).image().expiredSessions()).isEmpty();
    assertThat(read(reader).image().knownProxies())
        .containsExactly(staying, new KnownProxy(leaver, Standing.GONE, session));
  }

  @Test
  void aDeadProxysDecisionsStayUntilEveryPartitionConfirms() {
    long version = committed(first);
    cluster.node("n1").confirms = false;
    cluster.process("writer").kill();
    cluster.runMillis(1_000);

    ReadVersion meanwhile = read(reader);
    assertThat(meanwhile.image().proxies()).containsExactly(new Address("reader", 7687));
    assertThat(meanwhile.commitVersion(first)).isEqualTo(version);
    assertThat(inquire(new TransactionId(first.session(), 2), 1, false)).containsExactly(0L);

    cluster.node("n1").confirms = true;
    cluster.runMillis(500);
    assertThat(read(reader).image().expiredSessions()).isEmpty();
    assertThat(read(reader).decisions().batches()).isEmpty();
  }

  @Test
  void aProxyThatWasCutOffLearnsWhatBecameOfEachCommit() {
    List<CommitOutcome> outcomes = new ArrayList<>();
    cluster.simulation.network().setTap((_, to, _) -> !to.equals("writer"));
    writer.commit(first, 0, List.of(), outcomes::add);
    cluster.runMillis(20);
    long version = read(reader).commitVersion(first);
    cluster.simulation.network().setTap((from, _, _) -> !from.equals("writer"));
    writer.commit(new TransactionId(first.session(), 2), 0, List.of(), outcomes::add);
    cluster.runMillis(10_000);
    cluster.simulation.network().setTap((_, _, _) -> true);

    assertThat(read(writer).session()).isGreaterThan(first.session());
    assertThat(outcomes)
        .containsExactly(
            new CommitOutcome.Committed(version), CommitOutcome.Aborted.SESSION_EXPIRED);
  }

  @Test
  void aRunningSnapshotHoldsBackFlushesUntilTheAgeLimit() {
    oldestOfReader = read(reader).version();
    long version = committed(first);
    cluster.group.depose();
    cluster.runMillis(5_000);
    assertThat(cluster.node("n0").horizon).isEqualTo(oldestOfReader);

    cluster.runMillis(NANOSECONDS.toMillis(NodeAgent.SNAPSHOT_AGE_LIMIT_NANOS));
    assertThat(cluster.node("n0").horizon).isGreaterThanOrEqualTo(version);
  }

  @Test
  void aKeyIsDeclaredBehindAFenceThatAbortsEarlierPlans() {
    submit(reader, new SessionCommand.MakeTokens(List.of("Account"), List.of(), List.of("id")))
        .orThrow();
    SessionCommand close = new SessionCommand.CloseFence(new int[] {1}, new int[0]);
    Catalog.Key key = new Catalog.Key("account_id", 1, 0);
    long holder = submit(reader, close).orThrow().value();

    assertThat(commit(first, 0)).isEqualTo(CommitOutcome.Aborted.FENCE_CHANGED);
    assertThat(submit(writer, close).error()).isEqualTo(ErrorCode.CONFLICT);
    submit(reader, new SessionCommand.DeclareKey(holder, key)).orThrow();
    assertThat(reader.latest().image().catalog().keys()).containsExactly(key);

    cluster.process("reader").kill();
    cluster.runMillis(1_000);
    assertThat(read(writer).image().catalog().fences()).isEmpty();
    assertThat(submit(writer, new SessionCommand.DropKey(holder, 1)).error())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void anIndexIsReadyOnlyOnceEveryPartitionHasBuiltIt() {
    SessionCommand create = new IndexCommand.CreateIndex("by_risk", false, 0, List.of(0));
    int id = (int) submit(writer, create).orThrow().value();
    assertThat(submit(reader, create).error()).isEqualTo(ErrorCode.SCHEMA_RULE_EXISTS);

    for (int partition = 0; partition < 4; partition++) {
      cluster.node("n0").agent.send(new PartitionRequest.IndexBuilt(partition, 1, id, new long[0]));
      cluster.runMillis(1_000);
      assertThat(read(reader).image().catalog().indexes().getFirst().populationPercent())
          .isEqualTo(25 * (partition + 1));
    }
    assertThat(submit(writer, new IndexCommand.DropIndex("by_risk")).value()).isEqualTo(id);
    assertThat(submit(writer, create).value()).isGreaterThan(id);
  }

  @Test
  void namesAreSentOnlyToAProcessThatLacksSome() {
    submit(writer, new SessionCommand.MakeTokens(List.of("Account"), List.of(), List.of("risk")));
    submit(writer, new IndexCommand.CreateIndex("by_risk", false, 1, List.of(0))).orThrow();
    Catalog before = read(reader).image().catalog();
    submit(writer, new IndexCommand.DropIndex("by_risk")).orThrow();
    Catalog after = read(reader).image().catalog();

    assertThat(before.labels().name(1)).isEqualTo("Account");
    assertThat(before.indexes()).hasSize(1);
    assertThat(after.indexes()).isEmpty();
    assertThat(after.labels()).isSameAs(before.labels());
  }

  @Test
  void aRefusedCommandChangesNothing() {
    Catalog before = read(writer).image().catalog();
    SessionCommand tooLong =
        new SessionCommand.MakeTokens(List.of("Fine"), List.of("x".repeat(20_000)), List.of());

    assertThat(submit(writer, tooLong).error()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(submit(writer, new SessionCommand.LeaseIds(-1)).error())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(read(writer).image().catalog()).isEqualTo(before);
    assertThat(before.hasNames()).isFalse();
    assertThat(before.idSecret()).as("set by the first leader").isNotZero();
  }

  @Test
  void aTeamsNamesAreCountedAgainstItsOwnQuota() {
    for (String name : List.of("a", "b")) {
      User user = new User(name, name, "", List.of("admin"));
      submit(writer, new AccountChange.ReplaceUser(name, null, user)).orThrow();
    }
    Team seen = read(writer).image().catalog().teams().getFirst();
    List<String> names = IntStream.range(0, 2000).mapToObj(i -> "p" + i).toList();
    submit(writer, properties("a", names)).orThrow();
    assertThat(submit(writer, properties("a", List.of("more"))).message()).contains("The team a");
    submit(writer, properties("b", List.of("p0", "theirs"))).orThrow();

    Team raised = new Team(seen.id(), "a", seen.share(), 0, 0, 0, 2001, 0, Isolation.SNAPSHOT);
    submit(writer, new AccountChange.ReplaceTeam(seen, raised)).orThrow();
    submit(writer, properties("a", List.of("more"))).orThrow();
    assertThat(read(writer).image().catalog().teams())
        .extracting(Team::namesUsed)
        .containsExactly(2001L, 1L);
  }

  @Test
  void aLongNameInAnOldLogKeepsItsToken() {
    List<String> names = List.of("x".repeat(16_000), "after");
    submit(writer, new SessionCommand.MakeTokensInFormat1(List.of(), List.of(), names)).orThrow();
    submit(writer, properties("", names)).orThrow();
    assertThat(read(writer).image().catalog().properties().names()).isEqualTo(names);
  }

  private static SessionCommand properties(String team, List<String> names) {
    return new SessionCommand.MakeTokens(List.of(), List.of(), names, team, false);
  }

  private ReadVersion read(ProxySession session) {
    return cluster.ask(session::nextVersion);
  }

  private CommandResult submit(ProxySession session, SessionCommand command) {
    return cluster.ask(done -> session.submit(command, done));
  }

  private CommitOutcome commit(TransactionId id, long fenceVersion) {
    return cluster.ask(done -> writer.commit(id, fenceVersion, List.of(), done));
  }

  private long committed(TransactionId id) {
    return ((CommitOutcome.Committed) commit(id, 0)).version();
  }

  private List<Long> inquire(TransactionId id, long epoch, boolean abortIfOpen) {
    StandInNode node = cluster.node("n0");
    node.verdicts.clear();
    node.agent.send(new PartitionRequest.Inquire(0, epoch, id, abortIfOpen));
    cluster.runMillis(20);
    return node.verdicts.stream().map(Verdict::commitVersion).toList();
  }
}
