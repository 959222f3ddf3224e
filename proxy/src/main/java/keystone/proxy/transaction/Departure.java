package keystone.proxy.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.runtime.Fiber;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/**
 * A proxy's planned end. Bolt has no way to tell a client to go elsewhere, so the proxy leaves the
 * routing table and serves on until every driver's copy of the table has expired. Only then does it
 * refuse new transactions, and wait for those under way.
 */
final class Departure {
  /** By then every driver that is in use has fetched a new table. */
  static final long TABLES_EXPIRE_NANOS = SECONDS.toNanos(Database.ROUTE_TTL_SECONDS + 2);

  /**
   * A driver keeps an expired table until its next request. One whose table names no other proxy
   * needs this one for the next, so it is given this long, but not beyond as long from the start.
   * With the absence that follows, an ordinary stop then stays under 30 s.
   */
  private static final long LONE_TABLE_NANOS = SECONDS.toNanos(18);

  /** Long enough for a peer to start. With all the rest it stays under a minute. */
  private static final long SUCCESSOR_NANOS = SECONDS.toNanos(20);

  private static final long WITHDRAW_NANOS = SECONDS.toNanos(2);
  private static final long FINISH_NANOS = SECONDS.toNanos(20);

  /** For this last part of that time no batch starts, so that its client is told the count. */
  private static final long LAST_BATCH_NANOS = SECONDS.toNanos(5);

  /** Lets the last answers reach their sockets. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(50);

  private final List<Lane> lanes = new CopyOnWriteArrayList<>();
  private volatile @Nullable Long loneTableNanos;
  private volatile boolean refusing;
  private volatile boolean ending;

  void add(Lane lane) {
    lanes.add(lane);
  }

  /** A driver is being given a table in which no other proxy serves. */
  void noteLoneTable(long nowNanos) {
    loneTableNanos = nowNanos;
  }

  /** Throws once new transactions are refused. Drivers then forget this proxy, and retry. */
  void screen() {
    if (refusing) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE, "This proxy is shutting down. Nothing was applied; retry");
    }
  }

  /** The same for a batch of a statement that is under way, which is given time to end. */
  void screenBatch() {
    if (ending) {
      screen();
    }
  }

  /** Tells whether every transaction ended in time. Any thread may call. */
  CompletableFuture<Boolean> start(BooleanSupplier hasClients) {
    Lane lane = lanes.getFirst();
    return Fiber.submit(lane.loop, () -> run(lane, hasClients));
  }

  private boolean run(Lane lane, BooleanSupplier hasClients) {
    long startNanos = lane.loop.nowNanos();
    awaitSuccessor(lane, hasClients);
    CompletableFuture<Boolean> withdrawn = new CompletableFuture<>();
    lane.directory.submit(new SessionCommand.Withdraw(), _ -> withdrawn.complete(true));
    // A driver may hold a table that names this proxy, and have no connection to it yet.
    BooleanSupplier unneeded =
        () -> !hasPeers(lane) && (withdrawn.isDone() || !hasClients.getAsBoolean());
    Fiber.pollUntil(() -> withdrawn.isDone() || unneeded.getAsBoolean(), WITHDRAW_NANOS);
    Fiber.pollUntil(unneeded, TABLES_EXPIRE_NANOS);
    Fiber.pollUntil(
        () -> unneeded.getAsBoolean() || !isLoneTableHeld(lane.loop.nowNanos()),
        startNanos + LONE_TABLE_NANOS - lane.loop.nowNanos());
    refusing = true;
    BooleanSupplier idle = () -> lanes.stream().allMatch(Departure::isIdle);
    Fiber.pollUntil(idle, FINISH_NANOS - LAST_BATCH_NANOS);
    ending = true;
    boolean finished = Fiber.pollUntil(idle, LAST_BATCH_NANOS);
    Fiber.sleep(LINGER_NANOS);
    return finished;
  }

  /** In a rolling restart its only peer may still be starting, and clients have nowhere to go. */
  private void awaitSuccessor(Lane lane, BooleanSupplier hasClients) {
    // This list is fresh, and empty if there has never been a peer.
    if (!lane.freshProxies().isEmpty()) {
      Fiber.pollUntil(() -> hasPeers(lane) || !hasClients.getAsBoolean(), SUCCESSOR_NANOS);
    }
  }

  private boolean isLoneTableHeld(long nowNanos) {
    Long givenNanos = loneTableNanos;
    return givenNanos != null && nowNanos - givenNanos < LONE_TABLE_NANOS;
  }

  private static boolean hasPeers(Lane lane) {
    lane.directory.refresh();
    return lane.shared.hub().hasPeers();
  }

  private static boolean isIdle(Lane lane) {
    return Fiber.await(
        CompletableFuture.supplyAsync(
            () -> lane.transactions.isEmpty() && lane.committer.isIdle(), lane.loop));
  }
}
