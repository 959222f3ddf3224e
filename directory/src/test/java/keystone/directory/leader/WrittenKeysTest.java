package keystone.directory.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class WrittenKeysTest {
  @Test
  void itNeverUnderstatesAndItsAnswersNeverFall() {
    SplittableRandom random = new SplittableRandom(1);
    long[] keys = random.longs(300).toArray();
    long[] least = new long[keys.length];
    WrittenKeys written = new WrittenKeys(64);
    for (long version = 1; version < 1_000; version++) {
      int chosen = random.nextInt(keys.length);
      written.put(keys[chosen], version);
      least[chosen] = version;
      for (int i = 0; i < keys.length; i++) {
        long answer = written.lastWritten(keys[i]);
        assertThat(answer).isBetween(least[i], version);
        least[i] = answer;
      }
    }
  }

  @Test
  void aBusyKeyPushesNoOtherOut() {
    WrittenKeys written = new WrittenKeys(8);
    written.put(1, 1);
    for (long version = 2; version < 100; version++) {
      written.put(2, version);
    }
    assertThat(written.lastWritten(1)).isEqualTo(1);
    assertThat(written.lastWritten(3)).isZero();
  }
}
