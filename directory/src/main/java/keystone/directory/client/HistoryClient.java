package keystone.directory.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.io.ByteReader;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Calls;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.Mark;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryRequest;
import org.jspecify.annotations.Nullable;

/**
 * Asks the directory about checkpoints and the archive. Use it on its loop only. Its futures fail
 * as unavailable if no leader answers soon, and the call may then be repeated.
 */
public final class HistoryClient {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final AdminClient admin;
  private final Calls<HistoryReply> calls;
  private final LeaderLink link;
  private final LongSupplier clusterId;

  public HistoryClient(Loop loop, Network network, List<Address> members, LongSupplier clusterId) {
    this.admin = new AdminClient(loop, network, members);
    this.calls = new Calls<>(loop);
    this.link = new LeaderLink(network, members, new Replies());
    this.clusterId = clusterId;
  }

  /**
   * Makes a call again and again, until its reply passes a test. It blocks the calling fiber.
   *
   * @param between runs after each call that did not. It may throw to give up
   */
  public static HistoryReply repeat(
      Supplier<CompletableFuture<HistoryReply>> call,
      Predicate<HistoryReply> done,
      Runnable between) {
    while (true) {
      Optional<HistoryReply> reply =
          Fiber.await(call.get().handle((answer, _) -> Optional.ofNullable(answer))).filter(done);
      if (reply.isPresent()) {
        return reply.get();
      }
      between.run();
      Fiber.sleep(NodeAgent.HEARTBEAT_NANOS);
    }
  }

  public CompletableFuture<HistoryReply> look() {
    return ask(null, 0, HistoryRequest.NO_IMAGE);
  }

  /** The reply has the decisions, and what brings an image of this version up to date. */
  public CompletableFuture<HistoryReply> lookWithRouting(long imageVersion) {
    return ask(null, 0, imageVersion);
  }

  public CompletableFuture<HistoryReply> lookWithCatalogOf(Checkpoint checkpoint) {
    return ask(null, checkpoint.version(), HistoryRequest.NO_IMAGE);
  }

  /** Gives the state after the command. */
  public CompletableFuture<HistoryReply> apply(HistoryCommand command) {
    return ask(command, 0, HistoryRequest.NO_IMAGE);
  }

  /**
   * Gives the mark that the directory has reached, unless its history did not pass through an
   * earlier one (K20). That costs a whole status.
   */
  public CompletableFuture<Optional<Mark>> markAfter(Mark earlier) {
    return admin
        .call(
            earlier.isKnown()
                ? new AdminCommand.RequireHistory(earlier)
                : new AdminCommand.Status(),
            PATIENCE)
        .thenApply(status -> Optional.of(status.mark()))
        .exceptionallyCompose(failure ->
            failure.getCause() instanceof KeystoneException refusal
                    && refusal.code() == ErrorCode.ARGUMENT
                ? CompletableFuture.completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(failure));
  }

  /** Drops its connections. A later call makes new ones. */
  public void close() {
    link.close();
    admin.close();
  }

  private CompletableFuture<HistoryReply> ask(
      @Nullable HistoryCommand command, long catalogOf, long imageVersion) {
    return calls.start(
        "The directory",
        (id, isRepeat) -> {
          if (isRepeat) {
            link.doubtLeader();
          }
          link.send(
              new HistoryRequest(id, clusterId.getAsLong(), command, catalogOf, imageVersion));
        });
  }

  private final class Replies implements Receiver {
    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      if (tag == HistoryReply.TAG) {
        HistoryReply reply = HistoryReply.read(body);
        calls.answer(reply.id(), reply);
      }
    }

    @Override
    public void arriving(Peer from) {
      calls.arriving();
    }
  }
}
