package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.read.ReadLimits;
import keystone.store.segment.SegmentLimits;
import keystone.store.testing.TestStore;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index stores lists and byte arrays apart, though they compare with each other. */
class ByteListIndexTest {
  private static final int CODE = 0;
  private static final int VERTICES = 200;

  private final TestStore test =
      new TestStore(
          new StoreSettings(
              1 << 30, new SegmentLimits(300, 8, 200, 200_000, 4), new ReadLimits(50, 600, 400)));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eitherFormFindsBoth(boolean flushed) {
    load(flushed);
    for (Object operand : List.of(List.of(40L), List.of(40.0), new byte[] {40})) {
      assertThat(keys(Comparison.EQUAL, operand, Limit.NONE)).containsExactlyInAnyOrder(80L, 81L);
      assertThat(keys(Comparison.IN, List.of("x", operand), Limit.NONE))
          .containsExactlyInAnyOrder(80L, 81L);
    }
    assertThat(keys(Comparison.LESS, List.of(1L), Limit.NONE)).containsExactlyInAnyOrder(0L, 1L);
    assertThat(keys(Comparison.GREATER, new byte[] {98}, Limit.NONE))
        .containsExactlyInAnyOrder(198L, 199L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theFirstInOrderAreOfBothForms(boolean flushed) {
    load(flushed);
    assertThat(keys(Comparison.IS_NOT_NULL, true, new Limit(2, CODE, false))).contains(0L, 1L);
    assertThat(keys(Comparison.IS_NOT_NULL, true, new Limit(2, CODE, true))).contains(198L, 199L);
  }

  /** Each code from 0 to 99 is held twice: as a list by an even key, and as bytes by the next. */
  private void load(boolean flushed) {
    test.catalog =
        TestStore.catalogWith(
            List.of(), List.of(new Index(1, "code", false, 0, List.of(CODE), 100)));
    test.commit(
        LongStream.range(0, VERTICES)
            .mapToObj(key ->
                new Change.PutVertex(
                    VertexId.of(0, key),
                    PropertyMap.EMPTY.with(
                        CODE, key % 2 == 0 ? List.of(key / 2) : new byte[] {(byte) (key / 2)})))
            .toList());
    if (flushed) {
      test.flush();
    }
  }

  private List<Long> keys(Comparison comparison, Object operand, Limit limit) {
    ReadSpec spec =
        new ReadSpec.Scan(
            0,
            List.of(new Filter(CODE, comparison, operand)),
            limit,
            new Projection(true, false, new int[] {CODE}, false, false));
    List<Long> keys = new ArrayList<>();
    for (ReadReply reply : test.read(spec, ReadInput.NONE)) {
      for (int row = 0; row < reply.rows().size(); row++) {
        keys.add(reply.rows().vertices().key(row));
      }
    }
    return keys;
  }
}
