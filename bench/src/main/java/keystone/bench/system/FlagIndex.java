package keystone.bench.system;

import java.io.IOException;
import keystone.bench.load.BoltClient;

/** The fraud graph's one declaration beside its keys. PostgreSQL has a partial index for it. */
public final class FlagIndex {
  private FlagIndex() {}

  /** Creates the index and waits until it is ready, or drops it. */
  public static void set(BoltClient client, boolean wanted) throws IOException {
    if (wanted) {
      client.run("CREATE INDEX flags IF NOT EXISTS FOR (a:Account) ON (a.flagged)");
      client.run("CALL db.awaitIndex('flags', 3600)");
    } else {
      client.run("DROP INDEX flags IF EXISTS");
    }
  }
}
