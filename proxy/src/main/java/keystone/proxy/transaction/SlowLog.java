package keystone.proxy.transaction;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import keystone.cypher.parse.Redaction;
import keystone.proxy.access.Audit;
import keystone.proxy.access.Identity;
import keystone.proxy.waiting.Timeline;
import keystone.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs one loop's slow transactions, without parameters or literals, which may be personal data. A
 * stall cannot make it flood the log.
 */
public final class SlowLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLog.class);
  private static final long SLOW_NANOS = SECONDS.toNanos(1);
  private static final long GAP_NANOS = SECONDS.toNanos(1);
  private static final int MAX_CHARS = 500;

  private final Loop loop;
  private long lastNanos;
  private long skipped;

  public SlowLog(Loop loop) {
    this.loop = loop;
    this.lastNanos = loop.nowNanos() - GAP_NANOS;
  }

  void ended(Identity identity, String lastStatement, long nanos, Timeline timeline) {
    if (nanos < SLOW_NANOS) {
      return;
    }
    long nowNanos = loop.nowNanos();
    if (nowNanos - lastNanos < GAP_NANOS) {
      skipped++;
      return;
    }
    LOG.atInfo()
        .addKeyValue("user", identity)
        .addKeyValue("team", identity.team())
        .addKeyValue("millis", NANOSECONDS.toMillis(nanos))
        .addKeyValue("stages", timeline.describe())
        .log(
            "{} ms ({} more not shown), {}",
            NANOSECONDS.toMillis(nanos),
            skipped,
            Audit.oneLine(
                "by " + identity + ": " + Redaction.withoutLiterals(lastStatement, MAX_CHARS)));
    lastNanos = nowNanos;
    skipped = 0;
  }
}
