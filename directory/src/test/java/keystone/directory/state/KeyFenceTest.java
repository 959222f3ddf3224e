package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyFenceTest {
  private static final int CUSTOMER = 1;
  private static final int PERSON = 2;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyIsDeclaredOnlyIfItsOwnFenceClosesTheLabelsCarriers(boolean own) {
    List<SessionCommand> commands =
        List.of(
            new SessionCommand.MakeTokens(
                List.of("Customer", "Person"),
                List.of(),
                List.of("id", LabelMarks.name("Person", "Customer"))),
            own ? close(CUSTOMER, PERSON) : close(CUSTOMER),
            own ? close() : close(PERSON),
            new SessionCommand.DeclareKey(1, new Catalog.Key("key", CUSTOMER, 0)));
    DirectoryState state = new DirectoryState();
    state.apply(
        1,
        EntryFormat.encode(
            Level.NEWEST,
            List.of(
                new Command.Found(1, 1, 1, Level.NEWEST),
                new Command.OpenSession(1, null, Levels.OF_THIS_BUILD),
                new Command.Work(1, new SessionWork(List.of(), SequenceSet.EMPTY, 0, commands)))));
    assertThat(state.image().catalog().keys()).hasSize(own ? 1 : 0);
  }

  private static SessionCommand close(int... labels) {
    return new SessionCommand.CloseFence(labels, new int[0]);
  }
}
