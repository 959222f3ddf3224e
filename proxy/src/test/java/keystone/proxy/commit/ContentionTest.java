package keystone.proxy.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.model.Direction;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.proxy.retry.Conflict;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Watchdog;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

class ContentionTest {
  private static final VertexId BUSY = VertexId.of(1, 1);
  private static final List<Change> INCREMENT =
      List.of(new Change.PatchVertex(BUSY, PropertyMap.EMPTY, false));
  private static final long ELEMENT = Contention.suspect(INCREMENT);

  private final Simulation simulation = new Simulation(1);
  private final SimProcess loop = simulation.newProcess("proxy");
  private final Watchdog watchdog = new Watchdog(loop);
  private final Contention contention = new Contention();
  private final List<String> served = new ArrayList<>();

  @Test
  void theOldestGoesFirstAndOneThatTimesOutLeavesTheLine() {
    Lifeline impatient = begin(30);
    Lifeline older = begin(0);
    Lifeline younger = begin(0);
    takeTurn("first", begin(0));
    takeTurn("younger", younger);
    takeTurn("impatient", impatient);
    takeTurn("older", older);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(served).containsExactly("first", "impatient gave up", "older", "younger");
    contention.giveWay(INCREMENT, loop, begin(0));
  }

  @Test
  void aNewcomerJoinsTheLineButANewEdgeDoesNot() {
    takeTurn("first", begin(0));
    assertThatThrownBy(() -> contention.giveWay(INCREMENT, loop, begin(0)))
        .isInstanceOf(Conflict.class);
    Change edge = new Change.AddEdge(BUSY, Direction.IN, 0, BUSY, 7, PropertyMap.EMPTY);
    Fiber writer =
        Fiber.start(
            loop, () -> contention.giveWay(List.of(edge), loop, watchdog.watch(0, () -> {})));
    assertThat(writer.isDone()).isTrue();
  }

  @Test
  void aBlindWriteDoesNotWaitOutASlowReplay() {
    var _ = contention.awaitTurn(ELEMENT, loop, begin(0));
    assertThat(setsBlindlyWithin(Duration.ofMillis(600))).isTrue();
    assertThat(setsBlindlyWithin(Duration.ofMillis(1))).isTrue();
  }

  private boolean setsBlindlyWithin(Duration limit) {
    List<Change> blind = List.of(new Change.PatchVertex(BUSY, PropertyMap.EMPTY, true));
    Lifeline lifeline = begin(0);
    Fiber writer = Fiber.start(loop, () -> contention.giveWay(blind, loop, lifeline));
    simulation.runFor(limit);
    return writer.isDone();
  }

  private Lifeline begin(long timeoutMillis) {
    simulation.runFor(Duration.ofMillis(1));
    return watchdog.watch(timeoutMillis, () -> {});
  }

  private void takeTurn(String name, Lifeline lifeline) {
    Fiber.start(
        loop,
        () -> {
          try (var _ = contention.awaitTurn(ELEMENT, loop, lifeline)) {
            served.add(name);
            lifeline.sleep(MILLISECONDS.toNanos(100));
          } catch (KeystoneException _) {
            served.add(name + " gave up");
          }
        });
  }
}
