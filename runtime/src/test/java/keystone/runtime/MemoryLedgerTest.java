package keystone.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import keystone.runtime.MemoryLedger.Claim;
import keystone.runtime.MemoryLedger.Share;
import org.junit.jupiter.api.Test;

final class MemoryLedgerTest {
  private final MemoryLedger ledger = new MemoryLedger(100);
  private final Share one = ledger.newShare(10);
  private final Share other = ledger.newShare(10);

  @Test
  void sharesCannotAddUpToMoreThanThereIs() {
    assertThatThrownBy(() -> ledger.newShare(81)).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void largeClaimsTakeTurnsAndSmallOnesPassThem() {
    Claim first = one.claim(50);
    Claim second = other.claim(50);
    Claim third = one.claim(20);

    assertThat(List.of(first, second, third, other.claim(10)))
        .map(Claim::isWaiting)
        .containsExactly(false, true, true, false);
    first.close();
    assertThat(List.of(second, third)).noneMatch(Claim::isWaiting);
  }

  @Test
  void aClaimForTooMuchRunsAlone() {
    Claim first = one.claim(20);
    Claim huge = other.claim(500);
    assertThat(huge.isWaiting()).isTrue();

    first.close();

    assertThat(huge.isWaiting()).isFalse();
    assertThat(one.claim(11).isWaiting()).isTrue();
  }

  @Test
  void aShareOverdrawsByOneClaimAndOnlyWhileItMay() {
    var _ = other.claim(80);
    List<Claim> claims = List.of(other.claim(50), one.claim(50), one.claim(50), one.claim(50));

    one.setMayOverdraw(true);
    assertThat(claims).map(Claim::isWaiting).containsExactly(true, false, true, true);
    claims.get(1).close();
    assertThat(claims).map(Claim::isWaiting).containsExactly(true, false, false, true);

    one.setMayOverdraw(false);
    claims.get(2).close();
    assertThat(claims.getLast().isWaiting()).isTrue();
  }

  @Test
  void whatIsHeldNeverExceedsItAndEveryClaimIsServed() {
    SplittableRandom random = new SplittableRandom(1);
    List<Claim> open = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      if (open.size() <= random.nextInt(20)) {
        open.add((random.nextBoolean() ? one : other).claim(1 + random.nextInt(1 + step % 80)));
      } else {
        Claim closed = open.remove(random.nextInt(open.size()));
        closed.close();
        closed.close();
      }
      long heldBytes =
          open.stream().filter(each -> !each.isWaiting()).mapToLong(Claim::bytes).sum();
      assertThat(heldBytes).isBetween(open.isEmpty() ? 0L : 1L, 100L);
    }
    open.forEach(Claim::close);
    assertThat(one.claim(80).isWaiting()).isFalse();
  }
}
