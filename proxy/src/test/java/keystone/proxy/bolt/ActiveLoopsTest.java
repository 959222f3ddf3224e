package keystone.proxy.bolt;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.proxy.bolt.ActiveLoops.Load;
import keystone.proxy.bolt.ActiveLoops.Member;
import org.junit.jupiter.api.Test;

class ActiveLoopsTest {
  private static final int LOOPS = 6;
  private static final long MILLI = MILLISECONDS.toNanos(1);

  private final long[] busyNanos = new long[LOOPS];
  private long stalledNanos;
  private final long[] storageNanos = new long[LOOPS];
  private final long[] queued = new long[LOOPS];
  private final long[] longSlices = new long[LOOPS];
  private final ActiveLoops active =
      new ActiveLoops(
          IntStream.range(0, LOOPS)
              .<Supplier<Load>>mapToObj(loop ->
                  () ->
                      new Load(
                          busyNanos[loop] + stalledNanos,
                          busyNanos[loop],
                          storageNanos[loop],
                          queued[loop],
                          longSlices[loop]))
              .toList(),
          0);
  private final List<Member> members =
      IntStream.range(0, 12 * LOOPS).mapToObj(i -> quick(active.join(i % LOOPS))).toList();
  private long nowNanos;

  @Test
  void aLightLoadStaysOnTheFirstLoop() {
    offer(0.65, 5000);
    assertThat(membersByLoop()).containsExactly(72, 0, 0, 0, 0, 0);
    assertThat(IntStream.range(0, LOOPS).filter(active::isOnly)).containsExactly(0);
  }

  @Test
  void aSurgeReachesEveryLoopInFourReviews() {
    offer(LOOPS, 80);
    assertThat(membersByLoop()).containsOnly(12);
    assertThat(active.isOnly(0)).isFalse();
  }

  @Test
  void theLoopsThatRemainAfterASurgeShareTheLoadEvenly() {
    offer(LOOPS, 400);
    offer(2, 900);
    assertThat(active.count()).isEqualTo(LOOPS);
    offer(2, 700);
    for (int i = 0; i < 50; i++) {
      offer(2, 200);
      assertThat(membersByLoop()).containsExactly(24, 24, 24, 0, 0, 0);
    }
    offer(0.1, 3000);
    assertThat(active.count()).isOne();
  }

  @Test
  void aHostThatKeepsWithholdingTheCoresActivatesNone() {
    for (int i = 0; i < 200; i++) {
      stalledNanos += 10 * MILLI;
      offer(0.3, 20);
      assertThat(active.count()).isOne();
    }
  }

  @Test
  void oneCollectionActivatesNone() {
    offer(0.5, 1000);
    offer(1, 20);
    offer(0.5, 20);

    assertThat(active.count()).isOne();
  }

  @Test
  void aLoopIsFullIfItsReadsFillAStorageThread() {
    for (int review = 0; review < 5; review++) {
      storageNanos[0] += 20 * MILLI;
      offer(0.1, 20);
    }
    assertThat(active.count()).isEqualTo(2);
  }

  @Test
  void aLoopIsFullIfStatementsWaitForAdmission() {
    queued[0]++;
    offer(0.1, 20);
    assertThat(active.count()).isEqualTo(2);
  }

  @Test
  void longWorkOnAnotherLoopActivatesNone() {
    busyNanos[3] += 20 * MILLI;
    offer(0.1, 20);
    assertThat(active.count()).isOne();
  }

  @Test
  void quickConnectionsLeaveALoopThatComputesForLongAndReturnASecondAfter() {
    longSlices[0]++;
    offer(0, 20);
    assertThat(membersByLoop()).containsExactly(0, 72, 0, 0, 0, 0);
    offer(0, 900);
    assertThat(membersByLoop()).containsExactly(0, 72, 0, 0, 0, 0);
    offer(0, 200);
    assertThat(membersByLoop()).containsExactly(72, 0, 0, 0, 0, 0);
  }

  @Test
  void aConnectionKeepsToItsOwnLoopUnlessItsTransactionsHaveBeenQuick() {
    Member member = active.join(4);
    assertThat(member.loop(nowNanos)).isEqualTo(4);
    assertThat(quick(member).loop(nowNanos)).isZero();
    member.transactionEnded(200 * MILLI);
    member.transactionEnded(MILLI);
    assertThat(member.loop(nowNanos)).isEqualTo(4);
  }

  /** Spreads so many cores of work over the active loops. */
  private void offer(double cores, int millis) {
    for (int i = 0; i < millis; i++) {
      for (int loop = 0; loop < active.count(); loop++) {
        busyNanos[loop] += (long) (Math.min(1, cores / active.count()) * (double) MILLI);
      }
      nowNanos += MILLI;
      members.getFirst().loop(nowNanos);
    }
  }

  private int[] membersByLoop() {
    int[] counts = new int[LOOPS];
    members.forEach(member -> counts[member.loop(nowNanos)]++);
    return counts;
  }

  private static Member quick(Member member) {
    for (int i = 0; i < 8; i++) {
      member.transactionEnded(MILLI);
    }
    return member;
  }
}
