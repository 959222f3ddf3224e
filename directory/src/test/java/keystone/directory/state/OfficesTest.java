package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.io.Level;
import keystone.wire.directory.Mark;
import org.junit.jupiter.api.Test;

final class OfficesTest {
  private final DirectoryState state = new DirectoryState();

  @Test
  void noMarkIsTakenOnTrustForItsAge() {
    holdOffices(2_000);
    assertThat(state.includes(new Mark(5, 50))).isTrue();
    assertThat(state.includes(new Mark(-5, 50))).isFalse();

    holdOffices(70_000);
    assertThat(state.includes(new Mark(-5, 50))).isFalse();
    // A node that has been away for so long must not stop the directory.
    assertThat(state.excludes(new Mark(5, 50))).isFalse();
  }

  /** A history that parted there may have commits where this one has Raft's empty entries. */
  @Test
  void anOfficeBeginsJustAfterTheLastEntryOfTheOneBefore() {
    holdOffices(2);

    assertThat(state.includes(new Mark(1, 10))).isTrue();
    assertThat(state.includes(new Mark(1, 11))).isFalse();
  }

  private void holdOffices(int last) {
    for (long office = state.mark().office() + 1; office <= last; office++) {
      state.apply(
          10 * office, EntryFormat.encode(Level.NEWEST, List.of(new Command.TakeOffice(office))));
    }
  }
}
