package keystone.store.segment;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.Direction;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.column.Shape;
import org.junit.jupiter.api.Test;

class ListSummariesTest {
  private static final int TAG = ListTag.of(0, Direction.OUT);
  private static final int TIME = 0;

  @Test
  void boundsOfSeveralSegmentsCoverEach() {
    assertThat(together(times(Shape.LONG, 5, 9), times(Shape.LONG, -3, 2)))
        .isEqualTo(times(Shape.LONG, -3, 9));
  }

  @Test
  void oneSegmentWithOtherKindsLeavesTheColumnUnbounded() {
    Shape integers = times(Shape.LONG, 5, 9);
    assertThat(together(integers, times(Shape.VALUE, 0, 1), integers).findLongs(TIME)).isNegative();
  }

  @Test
  void datetimesFromBeforeTheTimePropertyLeaveTheSecondsUnbounded() {
    Shape dated = times(Shape.VALUE, 0, 1);
    dated.add(Shape.secondsOf(TIME), Shape.LONG, 100, 200);
    assertThat(together(dated, times(Shape.VALUE, 0, 1)).findLongs(Shape.secondsOf(TIME)))
        .isNegative();
  }

  private static Shape times(int kind, long min, long max) {
    Shape shape = new Shape().reset(TAG);
    shape.add(TIME, kind, min, max);
    return shape;
  }

  private static Shape together(Shape... summaries) {
    List<ListSummaries> parts = Stream.of(summaries).map(ListSummariesTest::ofSegment).toList();
    return requireNonNull(new ListSummaries(parts).of(TAG));
  }

  private static ListSummaries ofSegment(Shape summary) {
    ByteWriter out = new ByteWriter();
    out.writeVarInt(1);
    out.writeVarInt(TAG);
    summary.write(out);
    return new ListSummaries(new ByteReader(out.toArray()));
  }
}
