package keystone.cli.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/**
 * JRaft warns of every tenth failed call to a member, which is several times a second for as long
 * as that is down. This keeps the first warning, and then about one a minute.
 */
final class RaftRetries extends TurboFilter {
  private static final String WARNING = "Fail to issue RPC to {}, consecutiveErrorTimes={}";
  private static final int FAILURES_PER_WARNING = 2_000;

  @Override
  public FilterReply decide(
      @Nullable Marker marker,
      Logger logger,
      Level level,
      @Nullable String format,
      Object @Nullable [] arguments,
      @Nullable Throwable cause) {
    return format != null
            && format.startsWith(WARNING)
            && arguments != null
            && arguments[1] instanceof Integer failures
            && failures % FAILURES_PER_WARNING != 1
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }
}
