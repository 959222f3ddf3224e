package keystone.proxy.bolt;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import keystone.model.RedactedFailure;
import keystone.proxy.access.Origins;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.transaction.Database;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a client's socket to the fiber that serves it. Both live on the same loop, and between
 * transactions they move to the one that {@link ActiveLoops} names.
 */
public final class BoltConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(BoltConnection.class);

  private final Channel channel;
  private final List<Service> services;
  private final ActiveLoops.Member member;
  private final RequestQueue requests;
  private final Dechunker dechunker;
  private final Responses responses;
  private final Conversation client;
  private final BoltSession session;
  private final BooleanSupplier mustMove = this::mustMove;
  private Service service;
  private Service destination;
  private Fiber fiber;
  private KeepAlive keepAlive;
  private long askedAtNanos;

  /**
   * What all of a loop's connections are served with.
   *
   * @param sockets the same thread as the loop
   * @param silenceSeconds how long drivers are told to wait for a proxy that sends nothing
   */
  public record Service(
      Loop loop, EventLoop sockets, Database database, MemoryBudget budget, int silenceSeconds) {}

  private BoltConnection(
      Channel channel, List<Service> services, ActiveLoops.Member member, BoltVersion version) {
    this.channel = channel;
    this.services = services;
    this.member = member;
    service = services.get(member.ownLoop());
    destination = service;
    MemoryBudget.Account memory = service.budget.open();
    requests = new RequestQueue(channel.config(), memory);
    dechunker = new Dechunker(memory, requests::add);
    responses = new Responses(channel, service.loop, version, memory);
    askedAtNanos = responses.sentAtNanos();
    client = new Conversation(requests, responses);
    String id = "bolt-" + channel.id().asShortText();
    session = new BoltSession(client, service, member, memory, id, version);
    keepAlive = newKeepAlive();
    fiber = Fiber.start(service.loop, this::serve);
  }

  /** Speaks Bolt on a new channel, whose event loop must be that of the member's own service. */
  public static void serve(
      Channel channel, List<Service> services, ActiveLoops.Member member, Origins origins) {
    BooleanSupplier isSignedIn =
        () -> channel.pipeline().last() instanceof BoltConnection bolt && bolt.session.isSignedIn();
    MemoryBudget budget = services.getFirst().budget;
    channel
        .pipeline()
        .addLast(
            new Handshake(
                version -> new BoltConnection(channel, services, member, version),
                () ->
                    new WebSocketUpgrade(origins, new WebSocketBytes(budget.open(), isSignedIn))));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      if (!session.isClosed()) {
        if (session.isSignedIn()) {
          dechunker.trust();
        }
        noteRequest();
        dechunker.feed(bytes);
        keepAlive.heard();
      }
    } finally {
      bytes.release();
    }
    wake();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      fiber.unpark();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    requests.close();
    wake();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOG.error(
          "Closing the connection from {}",
          context.channel().remoteAddress(),
          RedactedFailure.of(cause));
    }
    context.close();
  }

  /** Whatever a client sends between two answers is one request to the pacer. */
  private void noteRequest() {
    long answeredAtNanos = responses.sentAtNanos();
    if (answeredAtNanos - askedAtNanos >= 0) {
      long nowNanos = service.loop.nowNanos();
      service.loop.pacer().requested(answeredAtNanos - askedAtNanos, nowNanos - answeredAtNanos);
      askedAtNanos = nowNanos;
    }
  }

  private void serve() {
    session.serveUntil(service, mustMove);
    if (!session.isClosed()) {
      keepAlive.stop();
      channel.deregister().addListener(_ -> leave());
    }
  }

  /** Nothing that the old loop has yet to do may touch the connection. */
  private boolean mustMove() {
    destination = services.get(member.loop(service.loop.nowNanos()));
    return !destination.loop.equals(service.loop) && responses.areAllSent();
  }

  private void leave() {
    if (channel.isOpen()) {
      destination.sockets.register(channel).addListener(_ -> arrive(destination));
    } else {
      arrive(service);
    }
  }

  private void arrive(Service at) {
    service = at;
    responses.moveTo(at.loop);
    keepAlive = newKeepAlive();
    keepAlive.heard();
    // A channel that closes between two loops reports it to neither.
    if (!channel.isActive()) {
      requests.close();
    }
    fiber = Fiber.start(at.loop, this::serve);
  }

  private KeepAlive newKeepAlive() {
    return new KeepAlive(
        channel,
        service.loop,
        service.silenceSeconds,
        () -> client.isSummaryOwed() || requests.hasNext() || dechunker.isInMessage());
  }

  private void wake() {
    if (requests.isInterrupted()) {
      session.interrupt();
    }
    fiber.unpark();
  }
}
