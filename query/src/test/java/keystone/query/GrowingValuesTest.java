package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What grows with a statement's input is counted before it is built, and can be stopped. */
final class GrowingValuesTest {
  private static final Map<String, Object> TEXT = Map.of("text", "x".repeat(8_000_000));

  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void declareAKey() {
    database.run("CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    database.run("CREATE (:A {id: 1})");
  }

  /** Each would take hundreds of megabytes before its result was counted. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN size(split($text, ''))",
        "RETURN size(replace($text, 'x', 'abcdefgh'))",
        "RETURN size(reverse(range(1, 16000000)))",
        "RETURN size(range(1, 16000000)[1..])",
        "RETURN size(range(1, 16000000) + [1])",
        "RETURN size(toStringList(range(1, 16000000)))",
        "MATCH (a:A) WHERE a.id IN range(1, 16000000) RETURN count(*)"
      })
  void aValueThatDoesNotFitIsNeverBuilt(String statement) {
    database.limitMemory(4 << 20);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();

    assertFails(statement, ErrorCode.LIMIT_EXCEEDED);

    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(100 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id(a)", "elementId(a)", "a.id"})
  void aLongListOfIdsCanBeTimedOut(String id) {
    database.limitCheckpoints(500);

    assertFails(
        "MATCH (a:A) WHERE " + id + " IN toBooleanList(range(1, 100000)) RETURN count(*)",
        ErrorCode.TIMED_OUT);
  }

  private void assertFails(String statement, ErrorCode code) {
    assertThatThrownBy(() -> database.run(statement, TEXT))
        .isInstanceOfSatisfying(KeystoneException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
