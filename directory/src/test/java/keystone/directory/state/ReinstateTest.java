package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.Listing;
import keystone.wire.directory.RecentListings;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.UniqueCommand;
import keystone.wire.history.HistoryCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whatever is derived from rows that a rebuild takes back is made again (Q5). */
final class ReinstateTest {
  private final DirectoryState state = new DirectoryState();
  private long session;
  private int commands;

  @BeforeEach
  void found() {
    apply(new Command.Found(1, 3, 3, Level.NEWEST));
    apply(new Command.OpenSession(7, null, Levels.OF_THIS_BUILD));
    session = state.sessions().current().iterator().next().id();
    List<String> labels = IntStream.range(0, Unique.MAX_COUNT).mapToObj(i -> "L" + i).toList();
    order(new SessionCommand.MakeTokens(labels, List.of(), List.of("p")));
  }

  @Test
  void aCatalogFullOfConstraintsKeepsThemAll() {
    for (int label = 1; label <= Unique.MAX_COUNT; label++) {
      order(new UniqueCommand.DeclareUnique("u" + label, label, List.of(0)));
    }

    reinstate();

    Catalog catalog = state.image().catalog();
    assertThat(catalog.declaredUniques().size()).isEqualTo(Unique.MAX_COUNT);
    assertThat(catalog.uniques()).map(Unique::entryLabel).doesNotHaveDuplicates();
  }

  @Test
  void noFilterOrLocatorGoesOnFromWhatItHadGathered() {
    order(new IndexCommand.CreateIndex("i", false, 1, List.of(0)));
    long before = state.version();

    reinstate();

    Listing unlisted = Listing.unlisted(state.image().catalog().indexes().getFirst().id());
    for (ListingLog log : List.of(state.outliers(), state.values())) {
      assertThat(log.after(before).committed())
          .map(RecentListings.Committed::listing)
          .containsExactly(unlisted);
    }
  }

  private void reinstate() {
    List<Unique> former = state.image().catalog().uniques();
    apply(new Command.ChangeHistory(new HistoryCommand.Reinstate(List.of(), former, 1), 1, 1));
  }

  private void order(SessionCommand command) {
    apply(
        new Command.Work(
            session, new SessionWork(List.of(), SequenceSet.EMPTY, commands++, List.of(command))));
  }

  private void apply(Command command) {
    state.apply(state.version() + 1, EntryFormat.encode(Level.NEWEST, List.of(command)));
  }
}
