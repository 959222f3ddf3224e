package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.catalog.TimeProperty;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.TimeCommand;
import org.junit.jupiter.api.Test;

final class SettingTest {
  private DirectoryState state = new DirectoryState();

  @Test
  void oneThatWasHeldUpDoesNotUndoALaterOne() {
    apply(new Command.OpenSession(7, null, Levels.OF_THIS_BUILD));
    apply(new Command.OpenSession(8, null, Levels.OF_THIS_BUILD));
    apply(new Command.OpenSession(9, null, Levels.OF_THIS_BUILD));
    long seen = state.version();

    apply(setWindow(2, seen, 365));
    state = DirectoryState.restore(state.snapshot());
    apply(setWindow(3, state.version(), 365), setWindow(1, seen, 3));

    assertThat(state.sessions().current())
        .flatMap(Session::results)
        .map(CommandResult::error)
        .containsExactly(ErrorCode.CONFLICT, null, null);
    assertThat(state.image().catalog().timeProperties())
        .containsExactly(new TimeProperty(0, 0, 365));
  }

  @Test
  void atTheSecondLevelOnlyASettingOfTheSameTypeIsARivalEvenInTheSameEntry() {
    Levels second = new Levels(Level.SECOND.number(), Level.SECOND.number());
    apply(new Command.Found(1, 1, 1, Level.SECOND.number()));
    for (int nonce = 1; nonce <= 3; nonce++) {
      apply(new Command.OpenSession(nonce, null, second));
    }
    long seen = state.version();
    apply(set(1, seen, new TimeCommand.SetTimeProperty(5, 0)));
    state = DirectoryState.restore(state.snapshot());
    apply(new Command.OpenSession(4, null, second));
    apply(
        setWindow(2, seen, 365),
        setWindow(3, seen, 3),
        set(4, seen, new TimeCommand.SetTimeProperty(5, 1)));

    assertThat(state.image().catalog().timeProperties())
        .containsExactly(new TimeProperty(5, 0), new TimeProperty(0, 0, 365));
  }

  private static Command setWindow(long session, long seenVersion, long window) {
    return set(session, seenVersion, new TimeCommand.SetTimeProperty(0, 0, window));
  }

  private static Command set(long session, long seenVersion, SessionCommand change) {
    SessionCommand setting = new SessionCommand.Setting(seenVersion, change);
    return new Command.Work(
        session, new SessionWork(List.of(), SequenceSet.EMPTY, 0, List.of(setting)));
  }

  private void apply(Command... commands) {
    state.apply(state.version() + 1, EntryFormat.encode(Level.NEWEST, List.of(commands)));
  }
}
