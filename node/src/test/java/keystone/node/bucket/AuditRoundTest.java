package keystone.node.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class AuditRoundTest {
  private static final int PARTITIONS = 16_384;

  private long looks;

  @Test
  void emptyPartitionsAreEachLookedAtOnce() {
    AuditRound<String> round =
        new AuditRound<>(
            PARTITIONS,
            partition -> {
              looks++;
              return partition % 4 == 0;
            },
            partition -> partition == PARTITIONS - 4 ? List.of("a", "b") : List.of());

    assertThat(round.next()).isEqualTo("a");
    assertThat(round.expectedObjects()).isEqualTo(PARTITIONS / 2);
    assertThat(round.next()).isEqualTo("b");
    assertThat(round.next()).isNull();
    assertThat(round.hasEnded()).isTrue();
    assertThat(looks).isEqualTo(PARTITIONS);
  }
}
