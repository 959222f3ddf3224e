package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import keystone.model.catalog.LabelMarks;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import org.junit.jupiter.api.Test;

final class IndexPartsTest {
  /** Proxies now refuse such a name, but a log may hold one from before they did. */
  @Test
  void aLongNameIsStoredOnceHoweverManyPartsItsIndexHas() {
    String name = "n".repeat(100_000);
    List<String> carriers = IntStream.range(0, 50).mapToObj(i -> "Kind" + i).toList();
    List<SessionCommand> commands =
        List.of(
            new SessionCommand.MakeTokens(List.of("Flagged"), List.of(), List.of("since")),
            new IndexCommand.CreateIndex(name, false, 1, List.of(0)),
            new SessionCommand.MakeTokens(
                carriers,
                List.of(),
                carriers.stream().map(carrier -> LabelMarks.name(carrier, "Flagged")).toList()));
    DirectoryState state = new DirectoryState();
    state.apply(
        1,
        EntryFormat.encode(
            Level.NEWEST,
            List.of(
                new Command.OpenSession(7, null, Levels.OF_THIS_BUILD),
                new Command.Work(1, new SessionWork(List.of(), SequenceSet.EMPTY, 0, commands)))));

    byte[] snapshot = state.snapshot();
    assertThat(snapshot.length).isLessThan(2 * name.length());
    assertThat(DirectoryState.restore(snapshot).image().catalog().indexes())
        .hasSize(carriers.size() + 1)
        .isEqualTo(state.image().catalog().indexes());
  }
}
