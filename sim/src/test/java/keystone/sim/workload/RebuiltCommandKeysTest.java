package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import keystone.sim.cluster.Machine;
import keystone.wire.history.ShardOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
