package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No read carries more for its comparisons than a storage node can decode. */
final class LargeOperandsTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void create() {
    database.run("CREATE (p:P {a: 1, b: 1})-[:T {a: 1}]->(p)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (n:P) WHERE n.a IN range(1, 16000000) RETURN n",
        "MATCH (n:P) WHERE n.a IN $texts AND n.b IN $texts RETURN n",
        "MATCH (n:P)-[t:T]->() WHERE t.a = range(n.a, 16000000) RETURN n",
        "UNWIND [1, 2] AS i MATCH (n:P) WHERE n.a = range(i, 2000000) RETURN n"
      })
  void tooMuchIsRefused(String statement) {
    assertThatThrownBy(
            () -> database.run(statement, Map.of("texts", Collections.nCopies(1_000_000, "x"))))
        .hasMessageContaining("at most 64 MiB");
  }

  @Test
  void twoMillionNumbersFit() {
    assertThat(database.run("MATCH (n:P) WHERE n.a IN range(1, 2000000) RETURN n.a").rows())
        .containsExactly(List.of(1L));
  }
}
