package keystone.blob.service;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keystone.blob.s3.S3Settings;
import keystone.runtime.Monitored;
import keystone.runtime.Readings;
import keystone.wire.Address;
import keystone.wire.netty.KnownHosts;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.Security;
import keystone.wire.netty.Sockets;

/**
 * An S3-compatible server over a folder, which stands in for object storage: it is as durable as
 * its disk, and as slow and unreliable as it is told to be. It checks the cluster's certificates if
 * the process has them, and signatures if it is given credentials.
 */
public final class BlobServer implements Monitored, AutoCloseable {
  private static final int MAX_LOOPS = 4;

  /** Many, because the file system commits concurrent syncs together. */
  private static final int DISK_THREADS = 32;

  private final ObjectFolder folder;
  private final FaultInjector faults;
  private final Traffic traffic = new Traffic();
  private final ExecutorService diskThreads =
      Executors.newFixedThreadPool(DISK_THREADS, new DefaultThreadFactory("blob-disk"));
  private final List<NettyLoop> loops =
      IntStream.range(0, Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, MAX_LOOPS))
          .mapToObj(index -> new NettyLoop("blob-" + index))
          .toList();
  private final Address address;

  private BlobServer(BlobSettings settings) throws IOException {
    folder = new ObjectFolder(settings.folder());
    faults = new FaultInjector(settings.faults());
    Operations operations = new Operations(folder, faults, traffic, diskThreads);
    try {
      Channel listener =
          Sockets.listen(
              settings.listen(),
              Security.isOn(),
              loops,
              (channel, _) -> serve(channel, operations, settings));
      int port = ((InetSocketAddress) listener.localAddress()).getPort();
      address = new Address(settings.listen().host(), port);
    } catch (UncheckedIOException e) {
      close();
      throw e;
    }
  }

  public static BlobServer start(BlobSettings settings) throws IOException {
    if (settings.credentials() == null) {
      Security.requireProtection();
    }
    return new BlobServer(settings);
  }

  public URI endpoint() {
    return URI.create((Security.isOn() ? S3Settings.OWN_SCHEME : "http") + "://" + address);
  }

  public Traffic traffic() {
    return traffic;
  }

  /** Applies to requests from now on. */
  public void setFaults(Faults changed) {
    faults.set(changed);
  }

  @Override
  public CompletableFuture<Optional<String>> obstacle() {
    return CompletableFuture.supplyAsync(Optional::empty, loops.getFirst());
  }

  @Override
  public CompletableFuture<Readings> readings() {
    return CompletableFuture.supplyAsync(traffic::readings, loops.getFirst());
  }

  @Override
  public void close() throws IOException {
    loops.forEach(NettyLoop::close);
    diskThreads.close();
    folder.close();
  }

  private void serve(Channel channel, Operations operations, BlobSettings settings) {
    if (settings.credentials() == null) {
      Security.protect(channel);
    } else {
      Security.encrypt(channel);
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(new HttpDecoderConfig().setMaxChunkSize(64 << 10)),
            new HttpServerKeepAliveHandler(),
            new HttpServerExpectContinueHandler(),
            new Connection(operations, faults, guardOf(settings)));
  }

  private static Consumer<HttpRequest> guardOf(BlobSettings settings) {
    if (settings.credentials() != null) {
      CredentialCheck credentials = new CredentialCheck(settings.credentials());
      return request -> credentials.check(request, Instant.now());
    }
    Predicate<String> hosts = KnownHosts.of(settings.listen());
    return request -> {
      // A browser names the page that a request comes from, and no S3 client does.
      if (request.headers().contains(HttpHeaderNames.ORIGIN)
          || !hosts.test(request.headers().get(HttpHeaderNames.HOST, "localhost"))) {
        throw new S3Error(
            421, "MisdirectedRequest", "Name this service by its address, and not from a web page");
      }
    };
  }
}
