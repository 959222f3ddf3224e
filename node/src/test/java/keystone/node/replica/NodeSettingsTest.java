package keystone.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeSettingsTest {
  @ParameterizedTest
  @CsvSource({"256,128", "4096,2048", "5120,3072", "16384,10240", "524288,327680"})
  void swappingWaitsUntilFlushesAreBehindUnlessTheRoomIsVerySmall(long roomKib, long aboveKib) {
    NodeSettings settings = NodeSettings.withMemory(roomKib << 10).withSwap(Long.MAX_VALUE);

    assertThat(settings.swap().aboveBytes()).isEqualTo(aboveKib << 10);
  }
}
