package keystone.proxy.waiting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import keystone.wire.storage.NodeTime;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final long MS = 1_000_000;

  private final Timeline timeline = new Timeline();

  @Test
  void theLastAnswerExplainsAWaitAndTheRestIsItsTrip() {
    timeline.beginWait();
    timeline.noteAnswer(0, 90 * MS, 0);
    timeline.noteAnswer(
        8 * MS,
        2 * MS,
        NodeTime.BUCKET.of(64 * MS) | NodeTime.DISK.of(4 * MS) | NodeTime.STALL.of(16 * MS));
    timeline.endWait(Stage.READ_TRIP, 0, 100 * MS, MS);
    timeline.end(Stage.RUNNING, 103 * MS);

    assertThat(timeline.describe())
        .isEqualTo(
            "read_bucket=64 node_stall=16 hedge=8 read_trip=5 read_disk=4 running=3 read_work=2 proxy_stall=1");
  }

  @Test
  void stallsGetNoMoreThanTheWaitHasLeft() {
    timeline.beginWait();
    timeline.noteAnswer(0, 0, NodeTime.SYNC.of(8 * MS) | NodeTime.STALL.of(500 * MS));
    timeline.endWait(Stage.PREPARE_TRIP, 0, 10 * MS, 700 * MS);

    assertThat(timeline.describe()).isEqualTo("prepare_sync=8 node_stall=2");
  }

  @Test
  void anAnswerExplainsNoLaterWait() {
    timeline.noteAnswer(0, 5 * MS, 0);
    timeline.beginWait();
    timeline.endWait(Stage.READ_TRIP, 0, 10 * MS, 0);

    assertThat(timeline.describe()).isEqualTo("read_trip=10");
  }

  @Test
  void aNodesTimesKeepTheirSizeAndTheirOwnPlace() {
    for (long nanos = MS / 10; nanos < 60_000 * MS; nanos *= 3) {
      long times = NodeTime.SLOWER_BACKUP.of(nanos) | NodeTime.FIRST_BACKUP.of(Long.MAX_VALUE);

      assertThat(NodeTime.SLOWER_BACKUP.nanosIn(times)).isCloseTo(nanos, withinPercentage(1));
      assertThat(NodeTime.FIRST_BACKUP.nanosIn(times)).isCloseTo(60_000 * MS, withinPercentage(1));
      assertThat(NodeTime.SYNC.nanosIn(times)).isZero();
    }
  }
}
