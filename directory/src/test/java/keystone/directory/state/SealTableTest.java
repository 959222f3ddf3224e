package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.io.Level;
import keystone.wire.directory.Seal;
import org.junit.jupiter.api.Test;

/** The directory keeps one chain of seals for each endpoint (B8). */
final class SealTableTest {
  private final DirectoryState state = new DirectoryState();

  @Test
  void ofTwoRivalsOnlyTheFirstIsTaken() {
    Seal first = new Seal(0, 0, 2, 8);
    Seal elsewhere = new Seal(1, 0, 1, 9);
    apply(new Command.AddSeal(new Seal(0, 0, 1, 7)));
    apply(new Command.AddSeal(first));
    apply(new Command.AddSeal(new Seal(0, 0, 2, 9)));
    apply(new Command.AddSeal(elsewhere));

    assertThat(state.seals().all()).containsExactly(first, elsewhere);
    assertThat(DirectoryState.restore(state.snapshot()).seals().all())
        .containsExactly(first, elsewhere);
  }

  @Test
  void aHandOverBeginsAfresh() {
    apply(new Command.AddSeal(new Seal(0, 0, 1, 7)));
    apply(new Command.TakeBucket(1, 9));
    apply(new Command.AddSeal(new Seal(0, 0, 1, 8)));
    assertThat(state.seals().all()).isEmpty();

    apply(new Command.AddSeal(new Seal(0, 1, 1, 8)));
    assertThat(state.seals().all()).hasSize(1);
  }

  private void apply(Command command) {
    state.apply(state.version() + 1, EntryFormat.encode(Level.NEWEST, List.of(command)));
  }
}
