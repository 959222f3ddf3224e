package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import keystone.proxy.transaction.TransactionOptions;
import keystone.sim.cluster.Machine;
import keystone.wire.directory.ProxyMail;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Proxy 0 is asked about what runs on proxy 1. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class ActivityTest {
  private static final String COUNT_ANAS =
      "SHOW TRANSACTIONS YIELD username WHERE username = 'ana' RETURN count(*)";

  private final CalmCluster cluster;

  /** The process of proxy 0, in the order in which they started. */
  private int asker;

  ActivityTest(boolean isFinalized) {
    cluster = isFinalized ? new CalmCluster(2) : CalmCluster.ofSecondLevel(2);
  }

  @BeforeEach
  void createUsers() {
    cluster.run(0, "CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    as(
        "root",
        "UNWIND ['ana', 'bo'] AS name CALL keystone.setUser(name, {password: 'a secret', role: 'write'})");
  }

  @Test
  void seeingAndEndingAnothersTransactionEachTakeAPrivilege() {
    OpenTransaction open = new OpenTransaction(cluster, 1, cluster.identityOf("ana"));
    open.run("CREATE (:Note {password: 'hunter22'})");
    String show = "SHOW TRANSACTIONS YIELD * WHERE currentQuery STARTS WITH 'CREATE' RETURN ";
    assertThat(
            as(
                "root",
                show
                    + "currentQuery, team, proxy STARTS WITH 'proxy-1', estimatedUsedHeapMemory > 0"))
        .isEqualTo("[CREATE (:Note {password: ?}), ana, true, true]");
    String terminate =
        "TERMINATE TRANSACTION " + as("ana", show + "transactionId").replaceAll("[\\[\\]]", "'");
    assertThat(as("bo", show + "1")).isEmpty();
    as("root", "GRANT SHOW TRANSACTION (ana) ON DATABASE * TO PUBLIC");
    assertThat(as("bo", show + "1")).isEqualTo("[1]");
    assertThat(as("bo", terminate)).contains("not found");
    as("root", "GRANT TERMINATE TRANSACTION ON DATABASE * TO PUBLIC");
    assertThat(as("bo", terminate)).contains("terminated");
    assertThat(open.commit()).startsWith("TERMINATED");
  }

  @Test
  void aSilentProxyIsNotSaidToLackTransactions() {
    cluster.simulation.network().setTap((_, _, message) -> !(message instanceof ProxyMail));
    assertThat(as("root", "SHOW TRANSACTIONS YIELD username"))
        .startsWith("UNAVAILABLE")
        .contains("proxy-1");
    assertThat(as("root", "TERMINATE TRANSACTION 'any'"))
        .startsWith("UNAVAILABLE")
        .contains("proxy-1");
  }

  @Test
  void norIsOneThatTheDirectoryHasGivenUpWhileTheyCanStillCommit() {
    OpenTransaction open = pauseProxyOfOpenTransaction(Duration.ofSeconds(15));

    assertThat(as("root", COUNT_ANAS)).startsWith("UNAVAILABLE").contains("proxy-1");
    assertThat(as("root", "TERMINATE TRANSACTION 'any'")).startsWith("UNAVAILABLE");
    cluster.cluster.proxies().getLast().resume();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(as("root", COUNT_ANAS)).isEqualTo("[1]");
    assertThat(open.commit()).isEqualTo("ok");
  }

  @Test
  void aTransactionThatWasLeftOutCannotCommit() {
    OpenTransaction open = pauseProxyOfOpenTransaction(Duration.ofSeconds(24));

    assertThat(as("root", COUNT_ANAS)).isEqualTo("[0]");
    cluster.cluster.proxies().getLast().resume();
    assertThat(open.commit()).startsWith("UNAVAILABLE").contains("out of touch");
    assertThat(cluster.run(1, cluster.identityOf("ana"), "MATCH (n:Note) RETURN count(n)"))
        .isEqualTo("[0]");
  }

  @Test
  void norCanOneThatBeganWhileItsProxyWasCutOff() {
    cluster.losesTicks = true;
    cluster.simulation.runFor(Duration.ofSeconds(12));
    var write =
        cluster.start(
            1,
            cluster.identityOf("ana"),
            TransactionOptions.DEFAULT,
            one -> CalmCluster.autoCommit(one, "CREATE (:Note)", Map.of()));
    cluster.simulation.runFor(Duration.ofSeconds(13));

    assertThat(as("root", COUNT_ANAS)).isEqualTo("[0]");
    cluster.losesTicks = false;
    assertThatThrownBy(() -> cluster.await(write)).hasMessageContaining("out of touch");
  }

  @Test
  void aProxyThatHasShutDownIsNotMissed() {
    Machine proxy = cluster.cluster.proxies().getLast();
    proxy.stop();
    cluster.runUntil(() -> !proxy.isRunning());
    cluster.simulation.runFor(Duration.ofSeconds(3));

    assertThat(as("root", COUNT_ANAS)).isEqualTo("[0]");
  }

  @Test
  void soOneThatIsGivenUpOnItsWayOutEndsItsTransactions() {
    OpenTransaction open = new OpenTransaction(cluster, 1, cluster.identityOf("ana"));
    open.run("CREATE (:Note)");
    Machine proxy = cluster.cluster.proxies().getLast();
    proxy.stop();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(as("root", COUNT_ANAS)).isEqualTo("[1]");
    proxy.pause();
    cluster.simulation.runFor(Duration.ofSeconds(4));

    assertThat(as("root", COUNT_ANAS)).isEqualTo("[0]");
    proxy.resume();
    assertThat(open.commit()).startsWith("UNAVAILABLE").contains("out of touch");
    assertThat(as("root", "MATCH (n:Note) RETURN count(n)")).isEqualTo("[0]");
  }

  @Test
  void andIsNotMissedOnceItHasGone() {
    Machine proxy = cluster.cluster.proxies().getLast();
    proxy.stop();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    proxy.pause();
    cluster.simulation.runFor(Duration.ofSeconds(3));
    proxy.resume();
    cluster.runUntil(() -> !proxy.isRunning());
    cluster.simulation.runFor(Duration.ofSeconds(3));

    assertThat(as("root", COUNT_ANAS)).isEqualTo("[0]");
  }

  @Test
  void norIfThePauseOutlastsItsWaitForDrivers() {
    Machine proxy = cluster.cluster.proxies().getLast();
    proxy.stop();
    cluster.simulation.runFor(Duration.ofSeconds(6));
    assertThat(proxy.isRunning()).isTrue();
    proxy.pause();
    cluster.simulation.runFor(Duration.ofSeconds(3));
    proxy.resume();
    cluster.runUntil(() -> !proxy.isRunning());
    cluster.simulation.runFor(Duration.ofSeconds(3));

    assertThat(as("root", COUNT_ANAS)).isEqualTo("[0]");
  }

  @Test
  void aProxyThatStartsDuringAPauseCountsFromItsStart() {
    OpenTransaction open = pauseProxyOfOpenTransaction(Duration.ofSeconds(4));
    restartAsker();

    assertThat(as("root", COUNT_ANAS)).startsWith("UNAVAILABLE").contains("proxy-1");
    assertThat(as("root", "TERMINATE TRANSACTION 'any'")).startsWith("UNAVAILABLE");
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(as("root", COUNT_ANAS)).isEqualTo("[0]");
    cluster.cluster.proxies().getLast().resume();
    assertThat(open.commit()).contains("out of touch");
  }

  @Test
  void orUntilThePausedOneIsBack() {
    OpenTransaction open = pauseProxyOfOpenTransaction(Duration.ofSeconds(4));
    restartAsker();
    cluster.cluster.proxies().getLast().resume();
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(as("root", COUNT_ANAS)).isEqualTo("[1]");
    assertThat(open.commit()).isEqualTo("ok");
  }

  @Test
  void soDoesOneThatWasAwayWhileTheOtherCameAndWent() {
    Machine other = cluster.cluster.proxies().getLast();
    other.kill();
    cluster.simulation.runFor(Duration.ofSeconds(25));
    stallAsker(() -> {});
    assertThat(as("root", COUNT_ANAS)).isEqualTo("[0]");

    stallAsker(() -> {
      other.start();
      cluster.simulation.runFor(Duration.ofSeconds(2));
      other.pause();
    });

    assertThat(as("root", COUNT_ANAS)).startsWith("UNAVAILABLE").contains("proxy-1");
  }

  @Test
  void allOfAProxysTransactionsShowThoughTheyTakeSeveralAnswers() {
    for (int i = 0; i < 300; i++) {
      new OpenTransaction(cluster, 1, cluster.identityOf("ana"))
          .run("RETURN 1 AS " + "n".repeat(1_900));
    }
    assertThat(as("root", COUNT_ANAS)).isEqualTo("[300]");
  }

  @Test
  void costsAreSummedOverProxiesAndLiteralsForEachTeam() {
    for (int i = 0; i < 5; i++) {
      cluster.run(i % 2, cluster.identityOf(i < 3 ? "ana" : "bo"), "RETURN " + i);
    }
    String costs =
        "CALL keystone.costliestStatements() YIELD team, statement, calls WHERE statement = 'RETURN ?' RETURN team, calls ORDER BY team";
    assertThat(as("root", costs)).isEqualTo("[ana, 3][bo, 2]");
    assertThat(as("bo", costs)).isEqualTo("[bo, 2]");
  }

  private OpenTransaction pauseProxyOfOpenTransaction(Duration pause) {
    OpenTransaction open = new OpenTransaction(cluster, 1, cluster.identityOf("ana"));
    open.run("CREATE (:Note)");
    cluster.cluster.proxies().getLast().pause();
    cluster.simulation.runFor(pause);
    return open;
  }

  private void restartAsker() {
    cluster.killProxy(0);
    cluster.cluster.proxies().getFirst().start();
    cluster.simulation.runFor(Duration.ofSeconds(2));
    asker = 2;
  }

  private void stallAsker(Runnable meanwhile) {
    cluster.cluster.proxies().getFirst().pause();
    meanwhile.run();
    cluster.simulation.runFor(Duration.ofSeconds(4));
    cluster.cluster.proxies().getFirst().resume();
  }

  private String as(String user, String statement) {
    return cluster.outcome(asker, cluster.identityOf(user), statement);
  }
}
