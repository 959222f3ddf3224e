package keystone.bulk.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.blob.claim.Sealer;
import keystone.blob.claim.Seals;
import keystone.directory.client.SealLink;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.Seal;
import keystone.wire.directory.SealReply;
import keystone.wire.directory.SealRequest;

/**
 * Gets one seal for a command (B8). As a node does, it waits for as long as the store answers.
 * Unlike a node, it gives up on a directory that is silent. Call it on its loop only.
 */
final class CommandSealer implements Sealer.Host {
  /** It outlasts an election, and a link that other uploads fill. */
  static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration RESEND = Duration.ofMillis(100);

  private final Loop loop;
  private final Supplier<CompletableFuture<?>> confirm;
  private final Sealer sealer;
  private final SealLink link;
  private long heardAtNanos;

  /**
   * Makes one that has yet to ask.
   *
   * @param confirm as {@link Sealer.Host#confirm}
   */
  CommandSealer(
      Loop loop,
      Network network,
      List<Address> directory,
      Seals seals,
      Supplier<CompletableFuture<?>> confirm) {
    this.loop = loop;
    this.confirm = confirm;
    heardAtNanos = loop.nowNanos();
    sealer = new Sealer(loop, seals, this, loop.random().nextLong(), PATIENCE.toNanos());
    link = new SealLink(network, directory, this::heard);
  }

  CompletableFuture<Seal> start() {
    CompletableFuture<Seal> sealed = sealer.seal();
    repeatUntil(sealed);
    return sealed;
  }

  private void heard(SealReply reply) {
    heardAtNanos = loop.nowNanos();
    sealer.heard(reply);
  }

  private void repeatUntil(CompletableFuture<Seal> sealed) {
    if (sealed.isDone() || loop.nowNanos() - heardAtNanos > PATIENCE.toNanos()) {
      link.close();
      sealed.completeExceptionally(
          new BlobException(BlobException.Kind.UNAVAILABLE, "the directory does not answer"));
    } else {
      sealer.ask();
      loop.schedule(RESEND.toNanos(), () -> repeatUntil(sealed));
    }
  }

  @Override
  public void send(SealRequest request) {
    link.send(request);
  }

  /** A command's proof lasts for as long as it runs. */
  @Override
  public boolean permitsWrites() {
    return true;
  }

  @Override
  public CompletableFuture<?> confirm() {
    return confirm.get();
  }

  /** Only nodes are told of those. */
  @Override
  public CompletableFuture<?> requireNewest() {
    return CompletableFuture.completedFuture(true);
  }
}
