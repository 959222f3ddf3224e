package keystone.cli.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/**
 * JRaft warns of failed calls several times a second, for as long as a member is down or cut off.
 * This keeps the first warning of each kind, and then one a minute.
 */
final class RaftRetries extends TurboFilter {
  private static final List<String> WARNINGS =
      List.of("Fail to issue RPC to {}, consecutiveErrorTimes={}", "Node {} PreVote to {} error");
  private static final long GAP_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Map<String, Long> warnedAtNanos = new ConcurrentHashMap<>();

  @Override
  public FilterReply decide(
      @Nullable Marker marker,
      Logger logger,
      Level level,
      @Nullable String format,
      Object @Nullable [] arguments,
      @Nullable Throwable cause) {
    if (format == null || WARNINGS.stream().noneMatch(format::startsWith)) {
      return FilterReply.NEUTRAL;
    }
    long nowNanos = System.nanoTime();
    Long lastNanos = warnedAtNanos.get(format);
    if (lastNanos != null && nowNanos - lastNanos < GAP_NANOS) {
      return FilterReply.DENY;
    }
    warnedAtNanos.put(format, nowNanos);
    return FilterReply.NEUTRAL;
  }
}
