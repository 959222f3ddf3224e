package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.model.catalog.Catalog;
import org.junit.jupiter.api.Test;

final class PlanCacheTest {
  @Test
  void aPlanWeighsWhatItsShorthandExpandsTo() {
    String start =
        IntStream.range(0, 1000)
            .mapToObj(i -> "1 AS a" + i)
            .collect(Collectors.joining(", ", "WITH ", " WITH *".repeat(1500) + " RETURN "));
    QueryEngine engine = new QueryEngine();
    List<PreparedStatement> plans =
        List.of(engine.prepare(start + 0, Catalog.EMPTY), engine.prepare(start + 1, Catalog.EMPTY));

    assertThat(plans.getFirst().sizeBytes()).isGreaterThan(32 << 20);
    assertThat(
            List.of(
                engine.prepare(start + 0, Catalog.EMPTY), engine.prepare(start + 1, Catalog.EMPTY)))
        .as("both do not fit")
        .isNotEqualTo(plans);
  }
}
