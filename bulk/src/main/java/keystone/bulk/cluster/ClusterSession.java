package keystone.bulk.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import keystone.directory.client.AdminClient;
import keystone.directory.client.HistoryClient;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.system.Administration;
import keystone.proxy.transaction.TransactionLimits;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.manifest.BucketLayout;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.Mark;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;

/**
 * A proxy's transaction layer in this process, behind calls that block ordinary threads. The
 * session has a loop to itself, so that heavy reads cannot make it miss its ticks.
 */
public final class ClusterSession implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

  private final Loop home;
  private final Loop loop;
  private final Network network;
  private final List<Address> directory;
  private final ProxyCore core;
  private final ProxyLoop proxyLoop;
  private final AdminClient admin;
  private final HistoryClient history;

  public ClusterSession(List<Address> directory) {
    this(directory, new NettyLoop("session"), new NettyLoop("cluster"), NettyNetwork::new);
  }

  /** A session on a simulated process, whose loop must take tasks from any thread. */
  public ClusterSession(List<Address> directory, Loop loop, Network network) {
    this(directory, loop, loop, _ -> network);
  }

  private <L extends Loop> ClusterSession(
      List<Address> directory, L home, L loop, Function<L, Network> networks) {
    this.home = home;
    this.loop = loop;
    network = networks.apply(loop);
    this.directory = directory;
    Downloads ofSession = new Downloads(networks.apply(home));
    core =
        on(home, () -> new ProxyCore(home, ofSession, directory, null, TransactionLimits.DEFAULT));
    proxyLoop = on(loop, () -> core.newLoop(loop, network));
    // A far command may take minutes to get a large catalog, behind which all answers wait.
    ofSession.onProgress(() -> loop.execute(proxyLoop::noteProgress));
    admin = on(loop, () -> new AdminClient(loop, network, directory));
    history = on(loop, () -> new HistoryClient(loop, network, directory, core::clusterId));
  }

  /** The point that the directory's history has reached. */
  public Mark mark() {
    return ask(new AdminCommand.Status()).mark();
  }

  /** The active format level, as of now. */
  public int level() {
    return ask(new AdminCommand.Status()).image().level();
  }

  /** Whether the history passed through a point, as that of a copy or a rewind need not have. */
  public boolean includes(Mark mark) {
    return on(loop, () -> Fiber.await(history.markAfter(mark))).isPresent();
  }

  /** Runs the work on a fiber, and throws what it throws. Any number of threads may call. */
  public <T> T call(Function<Administration, T> work) {
    return on(
        loop,
        () -> {
          try (Administration administration = proxyLoop.administer()) {
            return work.apply(administration);
          }
        });
  }

  /** For the work of a {@link #call} to talk to storage nodes by. */
  public Network network() {
    return network;
  }

  /** For the work of a {@link #call}. */
  public HistoryClient history() {
    return history;
  }

  /** The loop of that network. */
  public Loop loop() {
    return loop;
  }

  List<Address> directory() {
    return directory;
  }

  /** The owner record of the cluster's bucket, as of now. */
  public OwnerRecord ownerRecord() {
    return call(cluster -> cluster.read(_ -> cluster.image().ownerRecord()));
  }

  public BucketLayout bucketLayout() {
    return new BucketLayout(call(Administration::clusterId), ownerRecord().ownerEpoch());
  }

  public void run(Consumer<Administration> work) {
    call(administration -> {
      work.accept(administration);
      return true;
    });
  }

  @Override
  public void close() {
    stop(loop);
    on(
        home,
        () -> {
          core.close();
          // Lets the farewell leave. Without it the cluster would wait for the session to expire.
          Fiber.giveWay();
          return true;
        });
    stop(home);
  }

  private static void stop(Loop loop) {
    if (loop instanceof NettyLoop thread) {
      thread.close();
    }
  }

  private ClusterStatus ask(AdminCommand command) {
    return on(loop, () -> Fiber.await(admin.call(command, REPLY_TIMEOUT)));
  }

  private static <T> T on(Loop where, Supplier<T> work) {
    try {
      return Fiber.submit(where, work).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
