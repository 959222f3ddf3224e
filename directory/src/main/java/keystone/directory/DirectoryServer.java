package keystone.directory;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import keystone.directory.raft.RaftLog;
import keystone.directory.state.CoveredCommits;
import keystone.model.io.ByteReader;
import keystone.runtime.FileDisk;
import keystone.runtime.Monitored;
import keystone.runtime.Readings;
import keystone.runtime.Server;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import org.jspecify.annotations.Nullable;

/** A member of the directory, on a real thread, socket and folder. */
public final class DirectoryServer implements Server, Monitored {
  private static final long STOP_SECONDS = 5;

  /** The first runs the member, and the last its balancer's plans. Any others serve its sockets. */
  private final List<NettyLoop> loops;

  private final RaftLog log;
  private final DirectoryCore core;
  private final FileChannel lock;

  private DirectoryServer(
      List<NettyLoop> loops, RaftLog log, DirectoryCore core, FileChannel lock) {
    this.loops = loops;
    this.log = log;
    this.core = core;
    this.lock = lock;
  }

  /** Returns once the member listens. It serves after it has been admitted to the group. */
  public static DirectoryServer start(DirectorySettings settings) {
    List<NettyLoop> loops =
        Stream.of(
                List.of("directory"),
                Collections.nCopies(settings.threads() - 1, "sockets"),
                List.of("balancer"))
            .flatMap(List::stream)
            .map(NettyLoop::new)
            .toList();
    NettyLoop loop = loops.getFirst();
    FileChannel lock = null;
    try {
      lock = lock(settings.folder());
      NettyNetwork network = new NettyNetwork(loop);
      RaftLog log =
          new RaftLog(
              loop,
              network,
              settings.folder(),
              settings.members(),
              settings.position(),
              settings.snapshotSeconds(),
              CoveredCommits::addTo);
      StolenTime stolen = new StolenTime();
      loops.getLast().execute(() -> stolen.watch(loops.getLast()));
      DirectoryCore core =
          new DirectoryCore(
              loop,
              loops.getLast(),
              network,
              settings.members(),
              log,
              settings.position(),
              settings.shape(),
              stolen);
      CompletableFuture.runAsync(core::begin, loop).join();
      listen(settings, loops.subList(0, settings.threads()), log, core);
      return new DirectoryServer(loops, log, core, lock);
    } catch (IOException e) {
      release(loops, lock);
      throw new UncheckedIOException(
          "cannot use the folder " + settings.folder() + ": " + e.getMessage(), e);
    } catch (CompletionException e) {
      release(loops, lock);
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } catch (RuntimeException e) {
      release(loops, lock);
      throw e;
    }
  }

  /** Waits, without limit, until the others can spare it. Closing then passes on the lead. */
  @Override
  public void handOver() {
    CompletableFuture.supplyAsync(core::handOver, loops.getFirst())
        .thenCompose(gone -> gone)
        .join();
  }

  @Override
  public CompletableFuture<Optional<String>> obstacle() {
    return CompletableFuture.supplyAsync(core::obstacle, loops.getFirst());
  }

  @Override
  public CompletableFuture<Readings> readings() {
    // Counting partitions takes too long for the loop that every query waits on.
    return CompletableFuture.supplyAsync(
            () -> new DirectoryMetrics(core.state().version(), core.takeovers(), core.status()),
            loops.getFirst())
        .thenApplyAsync(DirectoryMetrics::readings);
  }

  @Override
  public void close() {
    CompletableFuture.supplyAsync(log::close, loops.getFirst())
        .thenCompose(stopped -> stopped.thenApply(_ -> true))
        .completeOnTimeout(false, STOP_SECONDS, SECONDS)
        .join();
    release(loops, lock);
  }

  private static void listen(
      DirectorySettings settings, List<NettyLoop> loops, RaftLog log, DirectoryCore core) {
    NettyLoop loop = loops.getFirst();
    Receiver receiver = new Switch(log, new TicksFirst(loop, loop::nowNanos, core));
    List<NettyLoop> others = loops.subList(1, loops.size());
    if (others.isEmpty()) {
      NettyNetwork.listen(settings.listen(), settings::answersTo, loops, List.of(receiver));
    } else {
      NettyNetwork.listen(
          settings.listen(),
          settings::answersTo,
          others,
          others.stream().map(other -> new Relay(other, loop, receiver, core::tick)).toList());
    }
  }

  private static FileChannel lock(Path folder) throws IOException {
    new FileDisk(folder).open("lock").close();
    FileChannel channel = FileChannel.open(folder.resolve("lock"), StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("another process is using it");
    }
    return channel;
  }

  private static void release(List<NettyLoop> loops, @Nullable FileChannel lock) {
    loops.forEach(NettyLoop::close);
    try {
      if (lock != null) {
        lock.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Members and clients share one port. */
  private record Switch(Receiver members, Receiver clients) implements Receiver {
    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      (RaftLog.takes(tag) ? members : clients).receive(from, tag, body);
    }

    @Override
    public void disconnected(Peer peer) {
      clients.disconnected(peer);
    }
  }
}
