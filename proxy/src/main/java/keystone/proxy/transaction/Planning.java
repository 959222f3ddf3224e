package keystone.proxy.transaction;

import keystone.model.catalog.Catalog;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Workers;
import keystone.query.PreparedStatement;
import keystone.query.QueryEngine;

/** Plans statements: short ones on the calling fiber, and long ones where they stall no loop. */
public final class Planning {
  /** About 4 ms of work. */
  private static final int LONG_TEXT_CHARS = 8192;

  private final QueryEngine engine = new QueryEngine();
  private final Workers workers;

  public Planning(Workers workers) {
    this.workers = workers;
  }

  PreparedStatement prepare(String text, Catalog catalog, Lifeline lifeline) {
    return text.length() <= LONG_TEXT_CHARS
        ? engine.prepare(text, catalog)
        : workers.call(() -> engine.prepare(text, catalog), lifeline);
  }
}
