package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;

final class ShowSettingsTest {
  @Test
  void theQuestionThatJdbcAsksIsAnswered() {
    String statement =
        "SHOW SETTINGS YIELD * WHERE name =~ 'server.bolt.thread_pool_max_size' RETURN toInteger(value)";

    assertThat(new MemoryDatabase(1).run(statement).rows()).isEmpty();
  }
}
