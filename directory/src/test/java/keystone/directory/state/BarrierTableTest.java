package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.io.Level;
import keystone.wire.directory.UploadBarrier;
import org.junit.jupiter.api.Test;

/** The directory keeps one chain of upload barriers for each endpoint (B8). */
final class BarrierTableTest {
  private final DirectoryState state = new DirectoryState();

  @Test
  void ofTwoRivalsOnlyTheFirstIsTaken() {
    UploadBarrier first = new UploadBarrier(0, 0, 2, 8);
    UploadBarrier elsewhere = new UploadBarrier(1, 0, 1, 9);
    apply(new Command.AddBarrier(new UploadBarrier(0, 0, 1, 7)));
    apply(new Command.AddBarrier(first));
    apply(new Command.AddBarrier(new UploadBarrier(0, 0, 2, 9)));
    apply(new Command.AddBarrier(elsewhere));

    assertThat(state.barriers().all()).containsExactly(first, elsewhere);
    assertThat(DirectoryState.restore(state.snapshot()).barriers().all())
        .containsExactly(first, elsewhere);
  }

  @Test
  void aHandOverBeginsAfresh() {
    apply(new Command.AddBarrier(new UploadBarrier(0, 0, 1, 7)));
    apply(new Command.TakeBucket(1, 9));
    apply(new Command.AddBarrier(new UploadBarrier(0, 0, 1, 8)));
    assertThat(state.barriers().all()).isEmpty();

    apply(new Command.AddBarrier(new UploadBarrier(0, 1, 1, 8)));
    assertThat(state.barriers().all()).hasSize(1);
  }

  private void apply(Command command) {
    state.apply(state.version() + 1, EntryFormat.encode(Level.NEWEST, List.of(command)));
  }
}
