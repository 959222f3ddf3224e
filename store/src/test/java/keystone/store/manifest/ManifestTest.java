package keystone.store.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.junit.jupiter.api.Test;

final class ManifestTest {
  @Test
  void sharesOnlyTheReferencesThatHaveNotChanged() {
    Manifest earlier = decoded(new Manifest(1, List.of(ref("kept"), ref("changed"), ref("gone"))));
    Manifest next =
        decoded(new Manifest(2, List.of(ref("kept"), ref("changed").at(2), ref("new"))));

    Manifest shared = next.sharing(earlier);

    assertThat(shared).isEqualTo(next);
    assertThat(shared.segments().getFirst()).isSameAs(earlier.segments().getFirst());
  }

  private static Manifest decoded(Manifest manifest) {
    ByteWriter out = new ByteWriter();
    manifest.write(out);
    return Manifest.read(new ByteReader(out.toArray()));
  }

  private static SegmentRef ref(String name) {
    TimeSpread spread =
        new TimeSpread(
            1,
            TimeKind.values()[0],
            3,
            new TimePoint(1, 0),
            new TimePoint(9, 0),
            LongList.of(1, 5, 9));
    SegmentRef.Contents contents =
        new SegmentRef.Contents(
            3, 0, 100, 10, new TimeNotes(IntList.of(1), List.of(spread), 0), Hiding.NOTHING, 0);
    return new SegmentRef(name, 1000, 100, 1, SegmentRef.Age.FRESH, 0, contents, List.of());
  }
}
