package keystone.proxy.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.cluster.DirectoryHub;
import keystone.proxy.transaction.Database;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.wire.directory.KnownProxy;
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

  private final DirectoryHub hub;
  private final List<Member> members = new CopyOnWriteArrayList<>();
  private volatile @Nullable Long loneTableNanos;
  private volatile boolean refusing;
  private volatile boolean ending;
  private final CompletableFuture<Boolean> withdrawn = new CompletableFuture<>();
  private long withdrawnSession;

  /** One of the proxy's loops. Only that loop may use the rest. */
  record Member(Loop loop, ProxyList proxies, BooleanSupplier isIdle) {}

  Departure(DirectoryHub hub) {
    this.hub = hub;
  }

  void add(Member member) {
    members.add(member);
  }

  /** A driver is being given this table. */
  void noteTable(List<KnownProxy> table, long nowNanos) {
    if (!hub.hasPeerAmong(table)) {
      loneTableNanos = nowNanos;
    }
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
    // The first is the home loop.
    Member member = members.getFirst();
    return Fiber.submit(member.loop, () -> run(member, hasClients));
  }

  private boolean run(Member member, BooleanSupplier hasClients) {
    long startNanos = member.loop.nowNanos();
    awaitSuccessor(member, hasClients);
    hub.noteLeaving();
    withdraw(member);
    // A driver may hold a table that names this proxy, and have no connection to it yet.
    BooleanSupplier unneeded =
        () -> !hasPeers(member) && (withdrawn.isDone() || !hasClients.getAsBoolean());
    pollUntil(member, () -> withdrawn.isDone() || unneeded.getAsBoolean(), WITHDRAW_NANOS);
    pollUntil(member, unneeded, TABLES_EXPIRE_NANOS);
    pollUntil(
        member,
        () -> unneeded.getAsBoolean() || !isLoneTableHeld(member.loop.nowNanos()),
        startNanos + LONE_TABLE_NANOS - member.loop.nowNanos());
    refusing = true;
    BooleanSupplier idle = () -> members.stream().allMatch(Departure::isIdle);
    pollUntil(member, idle, FINISH_NANOS - LAST_BATCH_NANOS);
    ending = true;
    boolean finished = pollUntil(member, idle, LAST_BATCH_NANOS);
    if (finished) {
      hub.stopAdvertising();
    }
    // A pause may have cost it its session, and the next may be opening already.
    pollUntil(member, () -> !hub.mayBeServing(), WITHDRAW_NANOS);
    Fiber.sleep(LINGER_NANOS);
    return finished;
  }

  private void withdraw(Member member) {
    withdrawnSession = hub.sessionId();
    member.proxies.directory().submit(new SessionCommand.Withdraw(), _ -> withdrawn.complete(true));
  }

  /** Meanwhile it withdraws any new session too, which would put it back in the table. */
  private boolean pollUntil(Member member, BooleanSupplier reached, long limitNanos) {
    return Fiber.pollUntil(
        () -> {
          if (hub.sessionId() != withdrawnSession) {
            withdraw(member);
          }
          return reached.getAsBoolean();
        },
        limitNanos);
  }

  /** In a rolling restart its only peer may still be starting, and clients have nowhere to go. */
  private void awaitSuccessor(Member member, BooleanSupplier hasClients) {
    // This list is fresh, and empty if there has never been a peer.
    if (!member.proxies.fresh().isEmpty()) {
      Fiber.pollUntil(() -> hasPeers(member) || !hasClients.getAsBoolean(), SUCCESSOR_NANOS);
    }
  }

  private boolean isLoneTableHeld(long nowNanos) {
    Long givenNanos = loneTableNanos;
    return givenNanos != null && nowNanos - givenNanos < LONE_TABLE_NANOS;
  }

  private boolean hasPeers(Member member) {
    member.proxies.directory().refresh();
    return hub.hasPeers();
  }

  private static boolean isIdle(Member member) {
    return Fiber.await(CompletableFuture.supplyAsync(member.isIdle::getAsBoolean, member.loop));
  }
}
