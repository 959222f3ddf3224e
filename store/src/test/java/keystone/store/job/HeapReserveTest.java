package keystone.store.job;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.LongBuffer;
import org.junit.jupiter.api.Test;

class HeapReserveTest {
  @Test
  void runningJobsFailOnceTheHeapHasRunOutAndLaterOnesDoNot() {
    HeapReserve reserve = new HeapReserve(1 << 20);
    reserve.renew(false);
    reserve.check();

    assertThatThrownBy(() ->
            LongBuffer.allocate(
                Math.toIntExact(Runtime.getRuntime().maxMemory() / Long.BYTES - 64)))
        .isInstanceOf(OutOfMemoryError.class);
    reserve.renew(true);

    assertThatThrownBy(reserve::check).hasMessageContaining("the heap ran out");
    reserve.renew(false);
    reserve.check();
  }
}
