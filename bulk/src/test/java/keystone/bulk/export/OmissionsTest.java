package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.catalog.Catalog;
import org.junit.jupiter.api.Test;

final class OmissionsTest {
  @Test
  void aChangedAccessPolicyIsNamed() {
    AccessPolicy audited = AccessPolicy.INITIAL.withAudited(Privilege.of(Action.READ), true);
    Catalog empty = Catalog.EMPTY;
    Catalog catalog =
        new Catalog(
            0,
            0,
            empty.labels(),
            empty.types(),
            empty.properties(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            0,
            0,
            List.of(),
            empty.fenceHistory(),
            empty.feed(),
            audited,
            List.of());

    assertThat(Omissions.of(Catalog.EMPTY)).isEmpty();
    assertThat(Omissions.of(catalog)).singleElement().asString().contains("audit rules (1)");
  }
}
