package keystone.proxy;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.proxy.access.SignInQueue;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TeamUsage;
import keystone.proxy.bolt.ActiveLoops;
import keystone.proxy.bolt.BoltConnection;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.read.ReadCounts;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Workers;
import keystone.query.QueryEngine;
import keystone.runtime.Fiber;
import keystone.runtime.Monitored;
import keystone.runtime.Readings;
import keystone.runtime.Server;
import keystone.wire.Network;
import keystone.wire.flow.FlowControl;
import keystone.wire.flow.SharedConnections;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import keystone.wire.netty.Sockets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link ProxyCore} on real threads and sockets, behind a Bolt port. */
public final class ProxyServer implements Server, Monitored {
  private static final Logger LOG = LoggerFactory.getLogger(ProxyServer.class);

  /** The first statement loads the parser, which would stall a loop for a third of a second. */
  private static final String WARM_UP =
      "MATCH (a:A {id: $id})-[t:T]->(b) WHERE t.x > 1 RETURN b.id AS id, count(*) ORDER BY id LIMIT 1";

  private static final long CLOSE_NOTIFY_MILLIS = 1000;

  private static final int DOOR_CLOSED = Integer.MIN_VALUE / 2;

  /** Up to six storage nodes, at two addresses each, every loop has its own connections. */
  private static final int FEW_ADDRESSES = 12;

  /** Fewer threads have larger turns, and so wake less often. */
  private static final int LOOPS_PER_IO_THREAD = 8;

  private final List<NettyLoop> ioLoops = new ArrayList<>();
  private final List<NettyLoop> loops = new ArrayList<>();
  private final List<ProxyLoop> proxyLoops = new ArrayList<>();
  private final List<BoltConnection.Service> services = new ArrayList<>();
  private final ExecutorService planners =
      Executors.newFixedThreadPool(2, new DefaultThreadFactory("planner", true));
  private final ExecutorService hashers =
      Executors.newFixedThreadPool(SignInQueue.HASHERS, new DefaultThreadFactory("hasher", true));
  private final AtomicInteger connections = new AtomicInteger();
  private final ChannelGroup encrypted =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final @Nullable SslContext clientTls;
  private final ProxyCore core;
  private final ActiveLoops activeLoops;
  private Duration absence = Duration.ZERO;

  private ProxyServer(ProxySettings settings, @Nullable SslContext clientTls) {
    this.clientTls = clientTls;
    for (int i = 0; i < settings.threads(); i++) {
      loops.add(new NettyLoop("proxy-" + i));
    }
    NettyLoop home = loops.getFirst();
    core =
        new ProxyCore(
            home,
            new NettyNetwork(home),
            settings.directory(),
            settings.advertised(),
            NetworkStack.identity() + " " + settings.listen(),
            settings.limits(),
            new Workers(planners),
            new Workers(hashers),
            !settings.listen().isLoopback());
    for (int i = 0; i < Math.ceilDiv(loops.size(), LOOPS_PER_IO_THREAD); i++) {
      ioLoops.add(new NettyLoop("io-" + i));
    }
    Stream.concat(loops.stream().skip(1), ioLoops.stream())
        .forEach(loop -> loop.pacer().shareClientsOf(home.pacer()));
    SharedConnections connections =
        new SharedConnections(
            ioLoops.stream().map(io -> new FlowControl(io, new NettyNetwork(io))).toList(),
            loops.size() == 1 ? Integer.MAX_VALUE : FEW_ADDRESSES);
    List<Supplier<ActiveLoops.Load>> loads = new ArrayList<>();
    for (NettyLoop loop : loops) {
      int position = proxyLoops.size();
      Network network =
          connections.networkOf(loop, new NettyNetwork(loop), () -> worksAlone(position));
      ProxyLoop proxyLoop = core.newLoop(loop, network);
      proxyLoops.add(proxyLoop);
      services.add(
          new BoltConnection.Service(
              loop, loop.eventLoop(), proxyLoop, core.memory(), settings.silenceSeconds()));
      loads.add(() ->
          new ActiveLoops.Load(
              loop.busyNanos(),
              loop.cpuNanos(),
              proxyLoop.readCounts().workNanos() / Math.max(1, core.nodeCount()),
              proxyLoop.queuedStatements(),
              proxyLoop.longSlices()));
    }
    activeLoops = new ActiveLoops(loads, home.nowNanos());
  }

  private boolean worksAlone(int loop) {
    return activeLoops.isOnly(loop);
  }

  /** Returns once it listens. Until the cluster is up, transactions wait for it. */
  public static ProxyServer start(ProxySettings settings) {
    SslContext tls = settings.certificate() == null ? null : load(settings.certificate());
    ProxyServer server = new ProxyServer(settings, tls);
    try {
      Sockets.listen(
          settings.listen(),
          tls != null,
          // The kernel's timers run late, and a new connection should fail no later than an old
          // one.
          Duration.ofSeconds(settings.silenceSeconds()).multipliedBy(3).dividedBy(4),
          server.loops,
          (channel, at) -> {
            channel.closeFuture().addListener(_ -> server.connections.decrementAndGet());
            if (server.connections.incrementAndGet() < 0) {
              // Before its handshake, so that the driver turns to another proxy by itself.
              channel.pipeline().addLast(new Unwelcome());
              return;
            }
            if (tls != null) {
              SslHandler handler = tls.newHandler(channel.alloc());
              handler.handshakeFuture().addListener(_ -> server.encrypted.add(channel));
              channel.pipeline().addLast(handler);
            }
            BoltConnection.serve(
                channel,
                server.services,
                server.activeLoops.join(at),
                settings.originsAt(settings.listen()));
          });
    } catch (RuntimeException e) {
      server.close();
      throw e;
    }
    server.proxyLoops.getLast().startBackgroundJobs();
    server.planners.execute(() -> new QueryEngine().prepare(WARM_UP, Catalog.EMPTY));
    LOG.info("Serving Bolt on {} with {} threads", settings.listen(), settings.threads());
    return server;
  }

  public List<ProxyLoop> proxyLoops() {
    return List.copyOf(proxyLoops);
  }

  public MemoryBudget memory() {
    return core.memory();
  }

  /** The busiest first. Any thread may call. */
  public List<TeamUsage> teamUsage() {
    return core.teams().usage();
  }

  /** What protects clients' connections, if anything does. */
  public @Nullable SslContext clientTls() {
    return clientTls;
  }

  /** It is ready if it could begin a transaction now. */
  @Override
  public CompletableFuture<Optional<String>> obstacle() {
    ProxyLoop proxyLoop = proxyLoops.getFirst();
    return Fiber.submit(
        proxyLoop.loop(),
        () -> {
          try (Administration administration = proxyLoop.administer()) {
            administration.partitionCount();
            return Optional.empty();
          } catch (KeystoneException e) {
            return Optional.of(e.toString());
          }
        });
  }

  @Override
  public CompletableFuture<Readings> readings() {
    return ProxyMetrics.read(proxyLoops, core, Math.max(0, connections.get()), activeLoops.count());
  }

  @Override
  public void handOver() {
    if (!core.handOver(this::hasClients).join()) {
      LOG.warn("Stopping although some transactions have not ended");
    }
    absence = core.absence(hasClients());
  }

  @Override
  public void close() {
    // A loop would close them without TLS's close_notify. OpenSSL answers that with an alert, which
    // cannot be sent, and Python then reports the failure on its next connection too.
    encrypted.close().awaitUninterruptibly(CLOSE_NOTIFY_MILLIS);
    CompletableFuture.runAsync(core::close, loops.getFirst()).join();
    loops.forEach(NettyLoop::close);
    ioLoops.forEach(NettyLoop::close);
    planners.shutdownNow();
    hashers.shutdownNow();
    LOG.info(
        "Stopped, after {}",
        ReadCounts.describe(proxyLoops.stream().map(ProxyLoop::readCounts).toList()));
    stayAway();
  }

  private void stayAway() {
    if (absence.isPositive()) {
      LOG.info("Ending in {} s, when drivers have dropped this proxy", absence.toSeconds());
      try {
        Thread.sleep(absence);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Once it has found none, it admits none: the proxy is about to end under them. */
  private boolean hasClients() {
    return connections.updateAndGet(count -> count == 0 ? DOOR_CLOSED : count) > 0;
  }

  private static final class Unwelcome extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.close();
    }
  }

  private static SslContext load(ProxySettings.Certificate files) {
    try {
      return SslContextBuilder.forServer(files.chain().toFile(), files.key().toFile()).build();
    } catch (SSLException e) {
      throw new UncheckedIOException(
          "cannot use the certificate " + files.chain() + ": " + e.getMessage(), e);
    }
  }
}
