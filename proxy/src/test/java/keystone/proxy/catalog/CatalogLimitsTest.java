package keystone.proxy.catalog;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.UniqueCommand;
import org.junit.jupiter.api.Test;

final class CatalogLimitsTest {
  @Test
  void aDefinitionThatIsTooLargeToRepeatIsRefused() {
    String name = "n".repeat(20_000);
    for (SessionCommand command :
        List.of(
            new IndexCommand.CreateIndex(name, false, 1, List.of(0)),
            new IndexCommand.CreateIndex("n", false, 1, Collections.nCopies(20_000, 0)),
            new UniqueCommand.DeclareUnique(name, 1, List.of(0)),
            new SessionCommand.DeclareKey(1, new Catalog.Key(name, 1, 0)))) {
      assertThatThrownBy(() -> CatalogLimits.check(command, Catalog.EMPTY))
          .hasMessageContaining("at most 16 KiB");
    }
  }

  @Test
  void aLongNameWithinTheLimitIsTaken() {
    SessionCommand index = new IndexCommand.CreateIndex("n".repeat(16_000), false, 1, List.of(0));
    assertThatCode(() -> CatalogLimits.check(index, Catalog.EMPTY)).doesNotThrowAnyException();
  }
}
