package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.wire.directory.ClusterImage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Releases 0.1.0 and 0.2.0 wrote these snapshots, each while it served a load through a proxy. */
final class ReleasedSnapshotTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itIsReadAndWrittenAgainWhole(int format) throws IOException {
    DirectoryState state;
    try (InputStream file = getClass().getResourceAsStream("snapshot-" + format + ".bin")) {
      state = DirectoryState.restore(file.readAllBytes());
    }

    ClusterImage image = state.image();
    assertThat(image.nodes()).hasSize(4);
    assertThat(image.knownProxies())
        .singleElement()
        .satisfies(proxy -> assertThat(proxy.address().host()).isEqualTo("127.0.0.1"));
    assertThat(image.catalog().keys())
        .map(Catalog.Key::name)
        .containsExactly("Account_id", "Payment_id");
    assertThat(image.catalog().indexes()).map(Index::name).containsExactly("batches");
    assertThat(DirectoryState.restore(state.snapshot()).snapshot()).isEqualTo(state.snapshot());
  }
}
