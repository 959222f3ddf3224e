package keystone.directory.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Role;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.directory.AccountChange;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import keystone.wire.history.HistoryCommand;
import org.junit.jupiter.api.Test;

/** A checkpoint's catalog costs its difference from the next. */
final class LargeCatalogTest {
  private static final int ROLES = 40;

  private final DirectoryState state = new DirectoryState();
  private final List<Long> checkpoints = new ArrayList<>();
  private int level;
  private int commands;

  @Test
  void twelveCheckpointsAddLittleToASnapshotThoughEveryRoleChangesBetweenThem() {
    int firstBytes = fillAndTakeCheckpoints(Level.FOURTH);

    byte[] snapshot = SnapshotForms.forItsLevel(state.snapshot());

    assertThat(snapshot.length).isLessThan(firstBytes * 5 / 4);
    assertSameAndShared(DirectoryState.restore(snapshot));
  }

  @Test
  void anEarlierBuildIsGivenWholeCatalogsWhichComeToShareAgain() {
    int firstBytes = fillAndTakeCheckpoints(Level.THIRD);

    byte[] whole = SnapshotForms.forItsLevel(state.snapshot());

    assertThat(whole[0]).isEqualTo((byte) 5);
    assertSameAndShared(DirectoryState.restore(whole));
    assertThat(SnapshotForms.compact(new ByteReader(whole))).hasSizeLessThan(firstBytes * 5 / 4);
    assertThat(state.capture().encodeWhole(whole.length - 1)).isNull();
  }

  @Test
  void aCheckpointKeepsItsAccountsOnlyUntilItIsDescribed() {
    fillAndTakeCheckpoints(Level.FOURTH);

    change(new HistoryCommand.Describe(checkpoints.getFirst(), "point0"));

    Catalog described = catalogOf(state, 0);
    assertThat(described.access().role("role0")).isNull();
    assertThat(described.properties().token("late0")).isNotEqualTo(Catalog.UNKNOWN);
    assertThat(catalogOf(state, 1).access().role("role0")).isNotNull();
  }

  private void assertSameAndShared(DirectoryState restored) {
    Catalog current = restored.image().catalog();
    for (int i = 0; i < checkpoints.size(); i++) {
      Catalog catalog = catalogOf(restored, i);
      assertThat(bytes(catalog)).isEqualTo(bytes(catalogOf(state, i)));
      assertThat(catalog.properties().name(9)).isSameAs(current.properties().name(9));
      assertThat(firstGrant(catalog)).isSameAs(firstGrant(current));
    }
  }

  /** Returns the size of a snapshot before the first checkpoint. */
  private int fillAndTakeCheckpoints(Level at) {
    level = at.number();
    apply(new Command.Found(1, 3, 3, level));
    apply(new Command.OpenSession(7, null, Levels.OF_THIS_BUILD));
    change(new HistoryCommand.Limit(600));
    makeNames(IntStream.range(0, 5_000).mapToObj(i -> "property" + i).toList());
    List<Privilege> grants = IntStream.range(0, 300).mapToObj(i -> grant("property" + i)).toList();
    for (int role = 0; role < ROLES; role++) {
      String name = "role" + role;
      order(new AccountChange.ReplaceRole(name, null, new Role(name, grants, List.of())));
    }
    int firstBytes = state.snapshot().length;
    for (int point = 0; point < 12; point++) {
      makeNames(List.of("late" + point));
      for (int role = 0; role < ROLES; role++) {
        order(new AccountChange.SetPrivilege("role" + role, grant("late" + point), false, true));
      }
      change(new HistoryCommand.Take("point" + point, 600));
      checkpoints.add(state.version());
    }
    return firstBytes;
  }

  private Catalog catalogOf(DirectoryState of, int checkpoint) {
    return requireNonNull(of.history().catalogOf(checkpoints.get(checkpoint)));
  }

  private static Privilege firstGrant(Catalog catalog) {
    return requireNonNull(catalog.access().role("role7")).granted().getFirst();
  }

  private static Privilege grant(String property) {
    return new Privilege(Action.READ, Privilege.Target.NODE, "Label", property);
  }

  private static byte[] bytes(Catalog catalog) {
    ByteWriter out = new ByteWriter();
    catalog.write(out);
    return out.toArray();
  }

  private void makeNames(List<String> properties) {
    order(new SessionCommand.MakeTokens(List.of(), List.of(), properties));
  }

  private void order(AccountChange change) {
    order(new SessionCommand.ChangeCatalog(List.of(change)));
  }

  private void order(SessionCommand command) {
    long session = state.sessions().current().iterator().next().id();
    apply(
        new Command.Work(
            session, new SessionWork(List.of(), SequenceSet.EMPTY, commands++, List.of(command))));
  }

  private void change(HistoryCommand command) {
    apply(new Command.ChangeHistory(command, 1, 1));
  }

  private void apply(Command command) {
    state.apply(state.version() + 1, EntryFormat.encode(level, List.of(command)));
  }
}
