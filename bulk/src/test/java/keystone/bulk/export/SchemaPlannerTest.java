package keystone.bulk.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import keystone.bulk.BulkException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.ConstraintType.Kind;
import keystone.model.catalog.Slices;
import keystone.model.catalog.Unique;
import org.junit.jupiter.api.Test;

/** An export's rule is never taken to exist because the cluster has a weaker one. */
final class SchemaPlannerTest {
  private static final Catalog NAMES = catalog(List.of(), List.of());
  private static final int LABEL = NAMES.labels().token("Account");
  private static final int ID = NAMES.properties().token("id");

  @Test
  void aKeyThatIsOnlyUniqueInTheClusterGetsItsRuleOfExistence() {
    for (Catalog exported : List.of(keyed(Catalog.Key.Origin.IS_KEY), with(Kind.KEY))) {
      assertThat(added(exported, with(Kind.UNIQUE))).containsExactly(Kind.EXISTENCE);
      assertThat(added(exported, with(Kind.KEY))).isEmpty();
    }
    assertThat(added(keyed(Catalog.Key.Origin.IS_KEY), keyed(Catalog.Key.Origin.IS_UNIQUE)))
        .containsExactly(Kind.EXISTENCE);
    assertThat(added(keyed(Catalog.Key.Origin.IS_KEY), keyed(Catalog.Key.Origin.IS_KEY))).isEmpty();
  }

  @Test
  void anotherTypeIsRefused() {
    assertThatThrownBy(() -> added(with(Kind.TYPE, "INTEGER"), with(Kind.TYPE, "STRING")))
        .isInstanceOf(BulkException.class)
        .hasMessageContaining("--skip-schema");
  }

  private static List<Kind> added(Catalog exported, Catalog cluster) {
    return new SchemaPlanner(ExportedSchema.of(exported), name -> name)
        .plan(cluster).constraints().stream().map(each -> each.type().kind()).toList();
  }

  private static Catalog keyed(Catalog.Key.Origin origin) {
    return catalog(List.of(new Catalog.Key("ids", LABEL, ID, origin)), List.of());
  }

  private static Catalog with(Kind kind, String... valueTypes) {
    return catalog(
        List.of(),
        List.of(
            new Unique(
                1,
                "rule",
                new ConstraintType(kind, false, List.of(valueTypes)),
                LABEL,
                List.of(ID),
                Unique.FIRST_ENTRY_LABEL,
                Unique.State.READY,
                Slices.ALL_DONE,
                Unique.NO_WORKER)));
  }

  private static Catalog catalog(List<Catalog.Key> keys, List<Unique> constraints) {
    return Catalog.ofSchema(
        1,
        Catalog.EMPTY.labels().with(List.of("Account")),
        Catalog.EMPTY.types(),
        Catalog.EMPTY.properties().with(List.of("id")),
        keys,
        List.of(),
        List.of(),
        constraints);
  }
}
