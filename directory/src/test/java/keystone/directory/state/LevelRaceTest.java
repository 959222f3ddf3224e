package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.Registration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Of a rise and an old process, which the leader has both let through, the first in the log wins.
 */
final class LevelRaceTest {
  private static final int NEXT = Level.NEWEST;
  private static final Levels OLD = new Levels(NEXT - 1, NEXT - 1);

  private DirectoryState state = new DirectoryState();

  static List<Command> oldProcesses() {
    Address address = new Address("old", 1);
    return List.of(
        new Command.OpenSession(7, null, OLD),
        new Command.Register(
            new Registration(1, new NodeProfile("old", "", address, address), 1, 1, 0, OLD)));
  }

  @BeforeEach
  void found() {
    apply(new Command.Found(1, 3, 3, NEXT - 1));
  }

  @ParameterizedTest
  @MethodSource("oldProcesses")
  void anOldProcessStopsTheRise(Command old) {
    apply(old);
    apply(new Command.RaiseLevel(NEXT));
    assertThat(state.image().level()).isEqualTo(NEXT - 1);
  }

  @ParameterizedTest
  @MethodSource("oldProcesses")
  void theRiseStopsAnOldProcess(Command old) {
    apply(new Command.RaiseLevel(NEXT), old, new Command.RaiseLevel(NEXT - 1));
    assertThat(state.image().level()).isEqualTo(NEXT);
    assertThat(state.levelSupport()).isEmpty();
  }

  @Test
  void aRetiredNodeIsNotRevivedPastItsLevel() {
    apply(oldProcesses().getLast(), new Command.Suspect(new int[] {1}));
    apply(new Command.SetDraining(0, true), new Command.RaiseLevel(NEXT), new Command.Revive(0, 1));
    assertThat(state.image().level()).isEqualTo(NEXT);
    assertThat(state.image().node(0).alive()).isFalse();
  }

  @Test
  void anEntryOfALaterLevelIsRefusedByName() {
    assertThatThrownBy(() -> state.apply(2, EntryFormat.encode(NEXT + 1, List.of())))
        .hasMessageContaining("is at format level " + (NEXT + 1));
  }

  /** What decides must also survive a snapshot. */
  private void apply(Command... commands) {
    state.apply(state.version() + 1, EntryFormat.encode(NEXT - 1, List.of(commands)));
    state = DirectoryState.restore(state.snapshot());
  }
}
