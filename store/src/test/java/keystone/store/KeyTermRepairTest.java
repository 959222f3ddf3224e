package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexKind;
import keystone.model.catalog.Tokens;
import keystone.model.change.Change;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.search.Search;
import keystone.model.search.Trigrams;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.segment.VertexKey;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** The files on keys that release 0.3.0 built are never believed, and are built again once. */
final class KeyTermRepairTest {
  private static final int VERTICES = 500;
  private static final Index MAILS =
      Index.unbuilt(1, "mails", IndexKind.TEXT.configured(Map.of()), false, 0, List.of(0));

  private final TestStore test = new TestStore(StoreSettings.withMemory(0));

  KeyTermRepairTest() {
    test.catalog =
        Catalog.ofSchema(
            0,
            Catalog.EMPTY.labels(),
            Tokens.EMPTY,
            Tokens.EMPTY,
            List.of(new Catalog.Key("key", 0, 0)),
            List.of(),
            List.of(MAILS),
            List.of());
  }

  @Test
  void anEmptyFileGivesNoWrongAnswerAndIsReplaced() {
    attachWithEmptyFile(
        IntStream.range(0, VERTICES).mapToObj(n -> VertexId.of(0, "user" + n)).toList());
    long checkpoint = test.version;
    assertThat(candidatesAt(checkpoint)).isEqualTo(VERTICES);

    test.commit(List.of(new Change.PutVertex(VertexId.of(0, "other"), PropertyMap.EMPTY)));
    test.flush();
    test.mergeWhileDue();
    test.restart();

    assertThat(candidatesAt(test.version)).isOne();
    assertThat(candidatesAt(checkpoint)).isEqualTo(VERTICES);
  }

  @Test
  void oneThatIsRightlyEmptyIsNotBuiltForEver() {
    attachWithEmptyFile(IntStream.range(0, VERTICES).mapToObj(n -> VertexId.of(0, n)).toList());
    assertThat(test.store.wantsMerge(test.partition, test.catalog)).isTrue();
    test.mergeWhileDue();
    test.restart();

    assertThat(candidatesAt(test.version)).isZero();
  }

  private void attachWithEmptyFile(List<VertexId> vertices) {
    SegmentRef segment =
        test.writeSegment(writer -> {
          for (VertexId vertex : vertices.stream().sorted(VertexKey.ORDER).toList()) {
            writer.vertex(0, vertex.key(), vertex.text());
            writer.row();
            writer.putLong(1, 7);
            writer.put(2, "x".repeat(10_000));
          }
        });
    IndexFile empty = IndexFile.of(MAILS, Catalog.UNKNOWN, List.of(Filter.KEY), "", 0, 0);
    test.commit(List.of(segment.withIndexFiles(List.of(empty)).attachment(vertices.getFirst())));
    test.pins.add(test.version);
    test.flush();
  }

  private long candidatesAt(long version) {
    Search search = Search.of(MAILS, 0, test.catalog, Trigrams.containing("r123"));
    ReadSpec scan =
        new ReadSpec.Scan(0, List.of(search.asFilter()), Limit.NONE, Projection.EVERYTHING);
    return Reads.count(test.read(scan, ReadInput.NONE, version, List.of(), () -> {}));
  }
}
