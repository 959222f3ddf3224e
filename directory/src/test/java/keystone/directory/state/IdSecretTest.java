package keystone.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import org.junit.jupiter.api.Test;

/** Ids must outlive leaders, restarts and restores. */
final class IdSecretTest {
  private final DirectoryState state = new DirectoryState();

  @Test
  void theFirstSecretStaysAndIsStored() {
    state.apply(1, EntryFormat.encode(Level.NEWEST, List.of(new Command.KeyIds(7))));
    state.apply(2, EntryFormat.encode(Level.NEWEST, List.of(new Command.KeyIds(9))));
    ByteWriter out = new ByteWriter();
    state.image().catalog().write(out);
    assertThat(Catalog.read(new ByteReader(out.toArray())).idSecret()).isEqualTo(7);
  }

  @Test
  void aRestoreTakesTheBackupsSecretIfItHasOne() {
    assertThat(restored(keyedBy(9)).idSecret()).isEqualTo(9);
    assertThat(restored(Catalog.EMPTY).idSecret()).isEqualTo(7);
  }

  @Test
  void aRestoreTakesTheBackupsFirstLocatedEdge() {
    CatalogEditor editor = new CatalogEditor(keyedBy(9), 2);
    editor.locateEdgesFrom(65_537);
    ByteWriter out = new ByteWriter();
    editor.result().write(out);

    assertThat(restored(Catalog.read(new ByteReader(out.toArray()))).firstLocatedEdge())
        .isEqualTo(65_537);
    assertThat(restored(keyedBy(9)).firstLocatedEdge()).isZero();
  }

  private static Catalog restored(Catalog backup) {
    CatalogEditor editor = new CatalogEditor(keyedBy(7), 2);
    editor.close(Catalog.EMPTY.fenceOfAll(1));
    editor.adopt(1, backup);
    return editor.result();
  }

  private static Catalog keyedBy(long secret) {
    CatalogEditor editor = new CatalogEditor(Catalog.EMPTY, 1);
    editor.keyIds(secret);
    return editor.result();
  }
}
