package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Test;

final class CatalogEditorTest {
  private static final long SESSION = 7;

  /** Such a write could add the label as a second one, to a vertex that the fence leaves open. */
  @Test
  void aUniqueConstraintStopsWritesThatWerePlannedBehindItsFence() {
    CatalogEditor closing = new CatalogEditor(Catalog.EMPTY, 1);
    closing.makeTokens(
        new SessionCommand.MakeTokensInFormat1(List.of("User"), List.of(), List.of("a", "b")));
    int label = closing.result().labels().token("User");
    closing.close(new Catalog.Fence(SESSION, new int[] {label}, new int[0]));
    Catalog closed = closing.result();
    List<Integer> properties =
        List.of(closed.properties().token("a"), closed.properties().token("b"));

    CatalogEditor declaring = new CatalogEditor(closed, 2);
    declaring.declareUnique(
        1,
        new SessionCommand.DeclareUnique(
            SESSION, new SessionCommand.CreateIndex("pair", false, label, properties)));

    assertThat(declaring.result().fenceVersion()).isGreaterThan(closed.fenceVersion());
  }
}
