package keystone.store.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import org.junit.jupiter.api.Test;

final class OldKeyPagesTest {
  /** A seek would take a page of each run, and so read and sort all of the keys. */
  @Test
  void stringsOfAnEarlierVersionAreNotSoughtInOrder() {
    ByteWriter footer = new ByteWriter();
    footer.writeVarInt(2);
    for (int label : List.of(0, ~0)) {
      footer.writeVarInt(label);
      footer.writeVarInt(1);
      footer.writeLong(0);
      footer.writeVarLong(0);
      footer.writeVarInt(100);
    }
    KeyPages pages = KeyPages.read(new ByteReader(footer.toArray()), 3);

    assertThat(pages.cover(0, after("last"))).isFalse();
    assertThat(pages.cover(0, after(7L))).isTrue();
  }

  private static KeyRange after(Object key) {
    return KeyRange.of(List.of(new Filter(Filter.KEY, Comparison.GREATER, key)));
  }
}
