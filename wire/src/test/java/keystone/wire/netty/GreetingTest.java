package keystone.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.util.Objects;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.runtime.ActiveLevel;
import keystone.wire.Address;
import keystone.wire.ConnectionLevel;
import keystone.wire.directory.WrongLevel;
import org.junit.jupiter.api.Test;

/** The format level of a connection's frames (V1, V3). */
final class GreetingTest {
  private static final int OWN = Level.NEWEST;

  private final ActiveLevel active = new ActiveLevel(new Levels(OWN - 1, OWN));
  private final ConnectionLevel level = new ConnectionLevel(active);
  private final Frames frames = new Frames(level, _ -> true);

  @Test
  void rangesThatDoNotMeetAreRefusedByName() {
    assertThatThrownBy(() -> greet(OWN + 1, OWN + 2))
        .hasMessageContaining("its build supports levels " + (OWN + 1) + " to " + (OWN + 2));
  }

  @Test
  void aProcessThatHasNotHeardWritesWhatItsPeerCanRead() {
    greet(OWN, OWN + 1);
    assertThat(level.forSending()).isEqualTo(OWN);
    assertThat(active.number()).isEqualTo(OWN - 1);
  }

  @Test
  void anOldProcessCanReadItsRefusal() {
    active.hear(OWN);
    greet(OWN - 1, OWN - 1);
    assertThat(level.forSending()).isEqualTo(OWN - 1);
  }

  @Test
  void anAnswerIsAtLeastAtTheLevelOfItsRequest() {
    greet(OWN - 1, OWN);
    assertThat(level.forSending()).isEqualTo(OWN - 1);
    send(OWN + 1);
    send(OWN);
    ByteReader first = Objects.requireNonNull(frames.next());
    assertThat(first.level()).as("the frame that is beyond this build is lost").isEqualTo(OWN);
    assertThat(level.forSending()).isEqualTo(OWN);
    assertThat(active.number()).isEqualTo(OWN - 1);
  }

  @Test
  void theAddresseeRaisesNoLevel() {
    greet(OWN - 1, OWN);
    frames.append(Frames.addressee(Address.loopback(1), active.supported()));

    assertThat(frames.next()).isNull();
    assertThat(level.forSending()).isEqualTo(OWN - 1);
  }

  private void greet(int oldest, int newest) {
    frames.append(Frames.greeting(new Levels(oldest, newest)));
    assertThat(frames.next()).isNull();
  }

  private void send(int at) {
    ByteWriter out = new ByteWriter();
    Frames.write(out, at, new WrongLevel(0));
    frames.append(Unpooled.wrappedBuffer(out.toArray()));
  }
}
