package keystone.node.primary;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.wire.storage.Room;
import org.junit.jupiter.api.Test;

/** How one team's quick and slow writes share a log of 1,000 bytes (W14). */
final class WriteRoomTest {
  private static final int TEAM = 1;

  private final WriteRoom room = new WriteRoom();
  private long logBytes;

  @Test
  void aSlowTransactionCostsNoRoomUntilAWriteIsRefused() {
    assertThat(fill(Pace.OVERTAKING)).isEqualTo(875);
  }

  @Test
  void thenQuickWritesLeaveItAnEighth() {
    fill(Pace.OVERTAKING);
    flushAll();

    assertThat(fill(Pace.OVERTAKING)).isEqualTo(750);
    assertThat(fill(Pace.SLOW)).isEqualTo(875);
  }

  @Test
  void butNotOnceItHasEnded() {
    fill(Pace.OVERTAKING);
    flushAll();

    assertThat(fill(Pace.QUICK)).isEqualTo(875);
  }

  @Test
  void norOnceTheShortageIsOver() {
    fill(Pace.OVERTAKING);
    for (int tick = 0; tick < 50; tick++) {
      flushAll();
    }

    assertThat(fill(Pace.OVERTAKING)).isEqualTo(875);
  }

  @Test
  void slowWritesCannotShutQuickOnesOut() {
    fill(Pace.SLOW);
    logBytes = 800;
    room.tick(Room.takenBy(logBytes, 0));

    assertThat(fill(Pace.OVERTAKING)).isEqualTo(875);
  }

  private long fill(Pace pace) {
    for (; room.fitsInLog(TEAM, pace, 1, logBytes, 1_000); logBytes++) {
      room.logged(TEAM, pace, Room.takenBy(1, 0));
    }
    return logBytes;
  }

  private void flushAll() {
    logBytes = 0;
    room.tick(0);
  }
}
