package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.UniqueEntries;
import keystone.model.change.KeyUse;
import keystone.node.history.Rebuild;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.records.KeyedBuilds;
import keystone.proxy.system.Administration;
import keystone.runtime.Fiber;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.Statements;
import keystone.wire.history.ShardOrder;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.Relayed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No rebuild takes back a command, so none may forget its idempotency key either (Q6). */
final class RebuiltCommandKeysTest extends RebuildFixture {
  private static final String UNIQUE = "CREATE CONSTRAINT c# FOR (b:B) REQUIRE b.p# IS UNIQUE";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE INDEX i# FOR (a:A) ON (a.p#) | DROP INDEX i#",
        UNIQUE + " | DROP CONSTRAINT c#",
        "CREATE ROLE r# | DROP ROLE r#"
      })
  void aRepeatDoesNotUndoWhatFollowedTheCommand(String command, String undoing) {
    isLost = (_, message) -> message instanceof ShardOrder;
    assertThat(underKeys(command)).containsOnly("ok");
    IntStream.range(0, 12).forEach(key -> run(undoing.replace("#", "" + key)));
    loseAndRebuild();

    assertThat(underKeys(command)).containsOnly("ALREADY_APPLIED");
  }

  @Test
  void aBuildThatHasFailedLeavesItsKeyFree() {
    run("UNWIND [1, 2] AS twice CREATE (:B {p: 1})");
    simulation.runFor(Duration.ofSeconds(5));
    isLost = (_, message) -> message instanceof ShardOrder;
    assertThat(underKeys("CREATE CONSTRAINT c# FOR (b:B) REQUIRE b.p IS UNIQUE"))
        .containsOnly("CONSTRAINT_CREATION_FAILED");
    loseAndRebuild();

    assertThat(underKeys("CREATE (:Again)")).containsOnly("ok");
  }

  @Test
  void soDoesOneThatIsDroppedAfterARebuild() {
    failAcrossARebuild(false);
  }

  /** The command may die as soon as the partitions are open. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("third-level")
  void beforeTheUpgradeToo(boolean losesRevocation) {
    failAcrossARebuild(losesRevocation);
  }

  private void failAcrossARebuild(boolean losesRevocation) {
    run("UNWIND range(0, 99) AS i CREATE (:B {p0: i})");
    simulation.runFor(Duration.ofSeconds(5));
    isLost =
        (_, message) ->
            (message instanceof Relayed relayed ? relayed.message() : message)
                    instanceof Prepare prepare
                && prepare.changes().stream()
                    .anyMatch(change -> UniqueEntries.isEntry(change.vertex().label()));
    assertThat(simulation.await(startKeyed(0, 500, UNIQUE.replace("#", "0")), LIMIT))
        .isEqualTo("OUTCOME_UNKNOWN");
    simulation.runFor(Duration.ofSeconds(5));
    Catalog before = administer(Administration::catalog);
    int home =
        KeyUse.Build.of(requireNonNull(before.unique("c0"))).revocation().partition(PARTITIONS);

    loseDisks(
        IntStream.range(0, PARTITIONS)
            .mapToObj(this::holdersOf)
            .filter(holders -> holders.equals(holdersOf(home)) == losesRevocation)
            .findFirst()
            .orElseThrow());
    Rebuild rebuild = newRebuild();
    Rebuild.Plan plan = await(rebuild::plan).orElseThrow();
    administer(own -> {
      new KeyedBuilds(own, plan.image()).beforeRebuild(plan.manifests().keySet());
      return true;
    });
    apply(rebuild, plan);
    run("DROP CONSTRAINT c0");

    assertThat(runKeyed(0, "CREATE (:Again)")).isEqualTo("ok");
  }

  private <T> T administer(Function<Administration, T> work) {
    Statements proxy = proxies.getFirst();
    return simulation.await(
        Fiber.submit(
            proxy.process(),
            () -> {
              try (Administration own = ((ProxyLoop) proxy.database()).administer()) {
                return work.apply(own);
              }
            }),
        LIMIT);
  }

  @Test
  void theDirectoryKeepsAKeyUntilTheArchiveHasIt() {
    isLost = (_, message) -> message instanceof ShardOrder;
    underKeys("CREATE ROLE r#");
    List<Machine> members = cluster.membersFromLeader();
    members.forEach(Machine::losePower);
    members.forEach(Machine::start);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(keptKeys()).isEqualTo(12);

    isLost = (_, _) -> false;
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(keptKeys()).isZero();
  }

  private int keptKeys() {
    return simulation.await(directory().look(), LIMIT).state().unarchivedKeys().size();
  }

  private void loseAndRebuild() {
    loseDisks(victims);
    isLost = (_, _) -> false;
    rebuild();
  }

  private List<String> underKeys(String statement) {
    return IntStream.range(0, 12)
        .mapToObj(key -> runKeyed(key, statement.replace("#", "" + key)))
        .toList();
  }
}
