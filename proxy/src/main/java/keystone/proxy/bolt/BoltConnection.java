package keystone.proxy.bolt;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import keystone.model.RedactedFailure;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.transaction.Database;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a client's socket to the fiber that serves it. Both live on the same loop. */
public final class BoltConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(BoltConnection.class);

  private final RequestQueue requests;
  private final Dechunker dechunker;
  private final BoltSession session;
  private final Fiber fiber;

  private final KeepAlive keepAlive;

  /**
   * What all of a loop's connections are served with.
   *
   * @param silenceSeconds how long drivers are told to wait for a proxy that sends nothing
   */
  public record Service(Loop loop, Database database, MemoryBudget budget, int silenceSeconds) {}

  private BoltConnection(Channel channel, Service service, int minorVersion) {
    MemoryBudget.Account memory = service.budget.open();
    requests = new RequestQueue(channel.config(), memory);
    dechunker = new Dechunker(memory, requests::add);
    Conversation client =
        new Conversation(requests, new Responses(channel, service.loop, minorVersion, memory));
    String id = "bolt-" + channel.id().asShortText();
    session = new BoltSession(client, service, memory, id, minorVersion);
    keepAlive =
        new KeepAlive(
            channel,
            service.loop,
            service.silenceSeconds,
            () -> client.isSummaryOwed() || requests.hasNext() || dechunker.isInMessage());
    fiber = Fiber.start(service.loop, session);
  }

  /** Speaks Bolt on a new channel, whose event loop must be the service's loop. */
  public static void serve(Channel channel, Service service) {
    channel.pipeline().addLast(new Handshake(minor -> new BoltConnection(channel, service, minor)));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      if (!fiber.isDone()) {
        if (session.isSignedIn()) {
          dechunker.trust();
        }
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

  private void wake() {
    if (requests.isInterrupted()) {
      session.interrupt();
    }
    fiber.unpark();
  }
}
