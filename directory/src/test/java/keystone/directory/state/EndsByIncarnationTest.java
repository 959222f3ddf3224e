package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class EndsByIncarnationTest {
  @Test
  void earlierStartsTakeNoRoom() {
    EndsByIncarnation ends = new EndsByIncarnation();
    ends.raise(2_000_000_000, 7);
    ends.raise(2_000_000_000, 5);
    ends.raise(3, 1);

    assertThat(ends.get(2_000_000_000)).isEqualTo(7);
    assertThat(ends.incarnations()).containsExactly(3, 2_000_000_000);
  }
}
