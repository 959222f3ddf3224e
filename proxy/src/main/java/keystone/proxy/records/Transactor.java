package keystone.proxy.records;

import java.util.function.Consumer;
import java.util.function.Function;
import keystone.directory.client.FailedJobs;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.query.graph.Graph;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;

/** Runs the system's own transactions and commands, blocking the calling fiber. */
public interface Transactor {
  /**
   * Runs the work at a new version and commits its writes, again from the start after a conflict.
   * Like a client's write, it passes changes of the catalog that are about nothing that it writes
   * (C5).
   *
   * @param ticket that of the caller's own lock, which lets these writes through
   * @param onRetry is told why the work is run again
   */
  <T> T transact(long ticket, Function<Graph, T> work, Consumer<KeystoneException> onRetry);

  /**
   * The same for short work, which may rely on all of the catalog's fences and locks: any rise of
   * the fence version has it run again.
   */
  <T> T transact(Function<Graph, T> work);

  /** A time since 1970 that has come, even if this process's clock is wrong. */
  long earliestMillis();

  /** One that is not early, even so. */
  long latestMillis();

  /** The newest that the process has heard of. It shows the effect of every {@link #call}. */
  Catalog latestCatalog();

  CommandResult call(SessionCommand command);

  /** Does not wait. The command is resent for as long as the process lives. */
  void submit(SessionCommand command);

  /** Has the cluster's status show that a background job has failed. */
  void report(FailedJobs.Failure failure);

  /** Starts a job on a fiber of its own. */
  void spawn(Consumer<Transactor> job);
}
