package keystone.sim.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.system.Administration;
import keystone.runtime.Fiber;
import keystone.wire.directory.SessionCommand;

/** Closes a label for a moment, as an import does, beside the writes that are open (C1, C5). */
public record Closures(Client client) {
  private static final int[] NONE = {};
  private static final long MAX_CLOSED_NANOS = MILLISECONDS.toNanos(60);

  /** Each closure follows a log entry that has raised the fence several times. */
  public void closeAnyLabel() {
    try (Administration administration = ((ProxyLoop) client.database()).administer()) {
      int label = client.random().nextInt(administration.catalog().labels().names().size());
      raiseTogether(administration, client.random().nextInt(2, 4));
      Catalog.Fence fence = administration.closeNames(new int[] {label}, NONE);
      Fiber.sleep(client.random().nextLong(MAX_CLOSED_NANOS));
      administration.reopen(fence);
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        Client.requireExcusable(e, "a closure");
      }
    }
  }

  /** A key that is dropped concerns every blind write. */
  public void changeAKey() {
    client.administer(
        client.random().nextBoolean()
            ? "CREATE CONSTRAINT spare IF NOT EXISTS FOR (n:Spare) REQUIRE n.id IS UNIQUE"
            : "DROP CONSTRAINT spare IF EXISTS");
  }

  /** Closes so many types that do not exist, and opens them all in one entry of the log. */
  static void raiseTogether(Administration administration, int rises) {
    List<Catalog.Fence> fences = new ArrayList<>();
    try {
      while (fences.size() < rises) {
        int unused = administration.loop().random().nextInt(1 << 20, 1 << 30);
        fences.add(administration.closeNames(NONE, new int[] {unused}));
      }
    } finally {
      fences.forEach(administration::reopen);
    }
    administration.change(new SessionCommand.Skip());
  }
}
