package keystone.proxy.transaction;

import keystone.model.catalog.Catalog;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Workers;
import keystone.query.PreparedStatement;
import keystone.query.QueryEngine;
import keystone.runtime.Loop;

/** Plans statements: short ones on the calling fiber, and long ones where they stall no loop. */
public final class Planning {
  /** About 4 ms of work. */
  private static final int LONG_TEXT_CHARS = 8192;

  private final QueryEngine engine = new QueryEngine();
  private final Workers workers;

  public Planning(Workers workers) {
    this.workers = workers;
  }

  PreparedStatement prepare(
      String text, Catalog catalog, Lifeline lifeline, TransactionMeter meter) {
    meter.payAdvance();
    if (text.length() <= LONG_TEXT_CHARS) {
      return engine.prepare(text, catalog);
    }
    Loop clock = lifeline.loop();
    return workers.call(
        () -> {
          long startNanos = clock.nowNanos();
          try {
            return engine.prepare(text, catalog);
          } finally {
            long nanos = clock.nowNanos() - startNanos;
            clock.execute(() -> meter.addWorkerTime(nanos));
          }
        },
        lifeline);
  }
}
