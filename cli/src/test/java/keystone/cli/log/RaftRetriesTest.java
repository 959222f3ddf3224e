package keystone.cli.log;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.core.spi.FilterReply;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RaftRetriesTest {
  private final RaftRetries filter = new RaftRetries();

  @Test
  void onlyRepeatsOfAFailedCallAreDropped() {
    for (FilterReply expected : List.of(FilterReply.NEUTRAL, FilterReply.DENY)) {
      assertThat(warn("Node {} PreVote to {} error: {}.")).isEqualTo(expected);
      assertThat(warn("Fail to issue RPC to {}, consecutiveErrorTimes={}")).isEqualTo(expected);
      assertThat(warn("Benching node {}: {}")).isEqualTo(FilterReply.NEUTRAL);
    }
  }

  private FilterReply warn(String format) {
    return filter.decide(
        null, new LoggerContext().getLogger("any"), Level.WARN, format, null, null);
  }
}
