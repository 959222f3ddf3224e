package keystone.query;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StepTimesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);
  private long ticks;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "UNWIND range(1, 500) AS i WITH i WHERE toString(i) = '7' RETURN i; Filter",
        "UNWIND [500] AS i CALL (i) { UNWIND range(1, i) AS j WITH j WHERE toString(j) = '7' RETURN j } RETURN j; Filter",
        "CALL apoc.periodic.iterate('UNWIND range(1, 500) AS i RETURN toString(i)', 'CREATE ()', {}); ProcedureCall"
      })
  void eachMomentCountsForOneStep(String statement, String slowest) {
    database.atEachCheckpoint(() -> {
      ticks++;
      database.pass(Duration.ofNanos(1));
    });
    List<Map<?, ?>> steps =
        stepsOf(requireNonNull(database.run("PROFILE " + statement).summary().profile())).toList();

    assertThat(steps.stream().mapToLong(StepTimesTest::timeOf).sum()).isEqualTo(ticks);
    assertThat(
            Collections.max(steps, Comparator.comparingLong(StepTimesTest::timeOf))
                .get("operatorType"))
        .isEqualTo(slowest);
  }

  private static long timeOf(Map<?, ?> step) {
    return (Long) requireNonNull(step.get("time"));
  }

  private static Stream<Map<?, ?>> stepsOf(Map<?, ?> step) {
    return Stream.concat(
        Stream.of(step),
        ((List<?>) requireNonNull(step.get("children")))
            .stream().flatMap(child -> stepsOf((Map<?, ?>) child)));
  }
}
