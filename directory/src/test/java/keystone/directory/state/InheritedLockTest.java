package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Test;

/** A graph that an earlier release wrote is closed until its list of deletes has been read (I3). */
final class InheritedLockTest {
  private static final Catalog NEW = edited(Catalog.EMPTY, editor -> editor.keyIds(7));
  private static final Catalog EARLIER = used(Catalog.EMPTY);

  @Test
  void anUpgradeClosesItOnce() {
    Catalog upgraded = edited(EARLIER, editor -> editor.keyIds(7));
    assertThat(upgraded.locks()).containsExactly(CatalogLock.INHERITED);
    assertThat(edited(upgraded, editor -> editor.keyIds(9))).isEqualTo(upgraded);
    assertThat(opened(upgraded, 5).locks()).containsExactly(CatalogLock.INHERITED);
    assertThat(opened(upgraded, CatalogLock.INHERITED.ticket()).locks()).isEmpty();
  }

  @Test
  void soDoesARestore() {
    assertThat(restored(NEW, EARLIER).locks()).containsExactly(CatalogLock.INHERITED);
  }

  @Test
  void nothingElseDoes() {
    assertThat(NEW.locks()).isEmpty();
    assertThat(restored(NEW, used(NEW)).locks()).isEmpty();
    assertThat(restored(Catalog.EMPTY, EARLIER).locks()).as("in an earlier log").isEmpty();
  }

  private static Catalog used(Catalog catalog) {
    var names = new SessionCommand.MakeTokens(List.of("Shop"), List.of("PAID"), List.of());
    return edited(catalog, editor -> editor.makeTokens(names));
  }

  private static Catalog opened(Catalog catalog, long ticket) {
    return edited(
        catalog, editor -> editor.locks().open(new SessionCommand.OpenVertices(ticket, List.of())));
  }

  private static Catalog restored(Catalog into, Catalog backup) {
    Catalog fenced = edited(into, editor -> editor.close(into.fenceOfAll(1)));
    return edited(fenced, editor -> editor.adopt(1, backup));
  }

  private static Catalog edited(Catalog catalog, Consumer<CatalogEditor> change) {
    CatalogEditor editor = new CatalogEditor(catalog, catalog.version() + 1);
    change.accept(editor);
    return editor.result();
  }
}
