package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;

/** The table by which IN searches a long list is charged first, and its making can be stopped. */
final class MembershipTableTest {
  private static final String TWICE =
      "UNWIND [1, 2] AS x WITH x WHERE x IN range(1, 16000000) RETURN count(*)";

  private final MemoryDatabase database = new MemoryDatabase(1);

  @Test
  void itIsCharged() {
    database.limitMemory(4 << 20);
    assertFails(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void itCanBeTimedOut() {
    database.limitCheckpoints(500);
    assertFails(ErrorCode.TIMED_OUT);
  }

  @Test
  void oneThatIsReplacedIsGivenBack() {
    database.limitMemory(4 << 20);
    String lists =
        "UNWIND range(1, 100) AS i WITH range(i, 100000) AS list UNWIND [1, 100] AS x"
            + " WITH x WHERE x IN list RETURN count(*)";
    assertThat(database.run(lists).rows()).containsExactly(List.of(101L));
  }

  private void assertFails(ErrorCode code) {
    assertThatThrownBy(() -> database.run(TWICE))
        .isInstanceOfSatisfying(KeystoneException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
