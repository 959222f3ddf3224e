package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexKind;
import keystone.model.change.Change;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.search.Search;
import keystone.model.search.Trigrams;
import keystone.store.manifest.ManifestEdit;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** Indexing long texts takes far longer than storing them, and must not hold flushes up. */
final class LongTextFlushTest {
  private static final int TEXTS = 40;
  private static final Index BODIES =
      Index.unbuilt(1, "bodies", IndexKind.TEXT.configured(Map.of()), false, 0, List.of(0));

  private final TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));

  LongTextFlushTest() {
    test.catalog = TestStore.catalogWith(List.of(), List.of(BODIES));
  }

  @Test
  void aFlushIndexesShortTextsItself() {
    writeTexts(100);
    test.flush();

    assertThat(isIndexed()).isTrue();
  }

  @Test
  void itLeavesLongOnesToAJobThatLetsTheNextFlushPass() {
    writeTexts(20_000);
    test.flush();
    assertThat(isIndexed()).isFalse();
    assertThat(candidates()).isEqualTo(TEXTS);

    CompletableFuture<ManifestEdit> build = test.startMerge();
    test.commit(List.of(new Change.PutVertex(VertexId.of(1, 0), PropertyMap.EMPTY)));
    CompletableFuture<Boolean> passed =
        test.startFlush(test.version).thenApply(_ -> !build.isDone());
    assertThat(test.await(passed)).isTrue();

    test.install(build);
    assertThat(isIndexed()).isTrue();
    assertThat(candidates()).isOne();
  }

  private void writeTexts(int length) {
    Random random = new Random(1);
    for (int key = 0; key < TEXTS; key++) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      String text = "<" + key + ">" + HexFormat.of().formatHex(bytes);
      test.commit(
          List.of(new Change.PutVertex(VertexId.of(0, key), PropertyMap.EMPTY.with(0, text))));
    }
  }

  private boolean isIndexed() {
    return test.partition.manifest().segments().getFirst().isIndexedBy(BODIES);
  }

  private long candidates() {
    Filter search = Search.of(BODIES, 0, test.catalog, Trigrams.containing("<7>")).asFilter();
    return Reads.count(
        test.read(
            new ReadSpec.Scan(0, List.of(search), Limit.NONE, Projection.EVERYTHING),
            ReadInput.NONE));
  }
}
