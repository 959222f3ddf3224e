package keystone.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A quantum is ten. Each request is named after its flow and its deadline. */
class FairQueueTest {
  private final FairQueue<String> queue = new FairQueue<>(10);
  private final FairQueue<String>.Flow a = queue.newFlow();
  private final FairQueue<String>.Flow b = queue.newFlow();

  @Test
  void lightFlowsGoByDeadlineAsIfTheyWereOne() {
    a.add("a3", 3);
    b.add("b2", 2);
    a.add("a1", 1);
    b.add("b3", 3);

    assertThat(serve(4, 1)).containsExactly("a1", "b2", "a3", "b3");
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void aHeavyFlowDelaysALightOneByAQuantumAndThenHasEverything() {
    for (int deadline = 0; deadline < 5; deadline++) {
      a.add("a" + deadline, deadline);
    }
    b.add("b9", 9);

    assertThat(serve(6, 5)).containsExactly("a0", "a1", "b9", "a2", "a3", "a4");
  }

  @Test
  void flowsShareByCostAndAnIdleOneSavesNothingUp() {
    for (int deadline = 0; deadline < 1000; deadline++) {
      a.add("a", deadline);
    }
    serve(500, 3);
    for (int deadline = 0; deadline < 1000; deadline++) {
      b.add("b", deadline);
    }

    int servedOfA = 0;
    for (int i = 0; i < 400; i++) {
      servedOfA += serve(1, queue.next().item().equals("a") ? 3 : 1).equals(List.of("a")) ? 1 : 0;
    }
    assertThat(servedOfA).isBetween(95, 105);
  }

  @Test
  void theLastIsOfAFlowThatIsOverItsShare() {
    a.add("a1", 1);
    a.add("a2", 2);
    b.add("b3", 3);
    assertThat(queue.last().item()).isEqualTo("b3");

    a.charge(10);
    assertThat(queue.last().item()).isEqualTo("a2");
    assertThat(queue.earliest().item()).isEqualTo("a1");
  }

  @Test
  void theOwnerMayTakeTheLatestOrPassOverAFlow() {
    a.add("a1", 1);
    FairQueue<String>.Ticket latest = a.add("a4", 4);
    FairQueue<String>.Ticket other = b.add("b2", 2);
    b.charge(10);

    assertThat(queue.next(true, _ -> true)).isSameAs(latest);
    assertThat(queue.next(true, item -> item.startsWith("b"))).isSameAs(other);
    assertThat(queue.next(false, _ -> false)).isNull();
    assertThat(other.remove()).isTrue();
    assertThat(other.remove()).isFalse();
    assertThat(queue.size()).isEqualTo(2);
  }

  @Test
  void whatIsOverdueIsShedEvenAsTheClockWraps() {
    a.add("a1", Long.MAX_VALUE);
    a.add("a9", Long.MIN_VALUE + 8);
    b.add("b1", Long.MAX_VALUE);
    List<String> shed = new ArrayList<>();

    queue.shedOverdue(Long.MIN_VALUE + 1, item -> item.startsWith("a"), shed::add);

    assertThat(shed).containsExactly("a1");
    assertThat(serve(2, 1)).containsExactly("b1", "a9");
  }

  private List<String> serve(int count, double costOfEach) {
    List<String> served = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      FairQueue<String>.Ticket next = queue.next();
      next.remove();
      next.flow().charge(costOfEach);
      served.add(next.item());
    }
    return served;
  }
}
