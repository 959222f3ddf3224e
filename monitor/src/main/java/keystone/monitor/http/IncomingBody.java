package keystone.monitor.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request's body as it arrives. Past the size that anyone may send, nothing more is read until
 * the site has allowed it, so strangers cannot take the memory that users need.
 */
final class IncomingBody {
  private static final int FREE_BYTES = 64 << 10;

  /**
   * A client that is still sending misses a refusal, so up to this much is read and dropped first.
   */
  private static final long MAX_DROPPED_BYTES = 64 << 20;

  private final ChannelHandlerContext context;
  private final Supplier<CompletableFuture<Site.Allowance>> ask;
  private final BiFunction<byte[], Site.@Nullable Allowance, CompletableFuture<Reply>> answer;
  private final CompletableFuture<CompletableFuture<Reply>> outcome = new CompletableFuture<>();
  private ByteBuf bytes = Unpooled.buffer(0);
  private Site.@Nullable Allowance allowance;
  private Optional<Reply> refusal = Optional.empty();
  private long announcedBytes;
  private long receivedBytes;
  private boolean asking;
  private boolean ended;

  IncomingBody(
      ChannelHandlerContext context,
      Supplier<CompletableFuture<Site.Allowance>> ask,
      BiFunction<byte[], Site.@Nullable Allowance, CompletableFuture<Reply>> answer) {
    this.context = context;
    this.ask = ask;
    this.answer = answer;
  }

  /** Starts with the length that the headers give. Returns the answer to come, or the refusal. */
  CompletableFuture<Reply> expect(long length) {
    announcedBytes = length;
    advance();
    return outcome.thenCompose(reply -> reply);
  }

  void add(HttpContent part) {
    receivedBytes += part.content().readableBytes();
    if (refusal.isEmpty() && !outcome.isDone()) {
      bytes.writeBytes(part.content());
    }
    ended = part instanceof LastHttpContent;
    advance();
  }

  /** The client has gone. */
  void giveUp() {
    refusal = Optional.of(Reply.text(HttpResponseStatus.BAD_REQUEST, "The request is cut short"));
    ended = true;
    advance();
  }

  private void advance() {
    if (asking || outcome.isDone()) {
      return;
    }
    long size = Math.max(announcedBytes, receivedBytes);
    if (size > FREE_BYTES && refusal.isEmpty()) {
      if (allowance == null) {
        askForAllowance();
        return;
      }
      refusal = allowance.refusalOf(size);
    }
    if (refusal.isPresent() && (ended || receivedBytes == 0 || size > MAX_DROPPED_BYTES)) {
      outcome.complete(CompletableFuture.completedFuture(refusal.orElseThrow()));
    } else if (ended) {
      byte[] whole = ByteBufUtil.getBytes(bytes);
      bytes = Unpooled.EMPTY_BUFFER;
      outcome.complete(
          CompletableFuture.completedFuture(whole)
              .thenCompose(body -> answer.apply(body, allowance)));
    }
  }

  private void askForAllowance() {
    asking = true;
    context.channel().config().setAutoRead(false);
    ask.get()
        .whenCompleteAsync(
            (given, failure) -> {
              if (failure != null) {
                outcome.completeExceptionally(failure);
              }
              allowance = given;
              asking = false;
              context.channel().config().setAutoRead(true);
              advance();
            },
            context.executor());
  }
}
