package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import keystone.query.testing.MemoryDatabase;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A parameter that gives no label fails a statement only if a row needs it. */
final class NameParametersTest {
  private static final Map<String, @Nullable Object> NONE = Collections.singletonMap("label", null);
  private final MemoryDatabase database = new MemoryDatabase(1);

  NameParametersTest() {
    database.run("CREATE (:Client), (:Client)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE $label IS NULL OR n:$($label)",
        "WHERE CASE WHEN $label IS NULL THEN true ELSE n:$($label) END",
        "FOREACH (x IN [] | SET n:$($label) REMOVE n:$($label))",
        "FOREACH (x IN [] | CREATE (n)-[:$($label)]->(:$($label)) MERGE (:$($label)))",
        "WHERE NOT EXISTS { WITH n WHERE $label IS NOT NULL MATCH (n)-[:$($label)]->() }"
      })
  void aGuardedOneIsNotLookedAt(String clause) {
    assertThat(database.run("MATCH (n:Client) " + clause + " RETURN count(*)", NONE).rows())
        .containsExactly(List.of(2L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE n:$($label)",
        "SET n:$($label)",
        "MATCH (:$($label))",
        "CREATE (:$($label))"
      })
  void oneThatIsNeededIsRefused(String clause) {
    assertThatThrownBy(() -> database.run("MATCH (n:Client) " + clause + " RETURN count(*)", NONE))
        .hasMessageContaining("as a label or a type");
  }
}
