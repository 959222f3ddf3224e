package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a list is wanted, a byte array is one of integers, as in Neo4j. */
final class ByteArraysTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "[size($b), $b[0], head($b), last($b)] = [3, 1, 1, -3]",
        "$b[1..] = [2, -3] AND reverse($b) = [-3, 2, 1]",
        "2 IN $b AND any(x IN $b WHERE x = -3)",
        "$b + 1 = [1, 2, -3, 1] AND $b || [1] = [1, 2, -3, 1]",
        "COLLECT { UNWIND $b AS x RETURN x } = [1, 2, -3]"
      })
  void itIsAList(String test) {
    assertThat(
            new MemoryDatabase(1).run("RETURN " + test, Map.of("b", new byte[] {1, 2, -3})).rows())
        .containsExactly(List.of(true));
  }
}
