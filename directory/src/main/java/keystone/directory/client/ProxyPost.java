package keystone.directory.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import keystone.runtime.Loop;
import keystone.wire.Calls;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.ProxyMail;
import org.jspecify.annotations.Nullable;

/**
 * A session's questions for other proxies, and its answers to theirs. Use it on the session's loop
 * only.
 */
public final class ProxyPost {
  private final Loop loop;
  private final Consumer<ProxyMail> toLeader;
  private final LongSupplier session;
  private final Calls<byte[]> calls;
  private @Nullable Function<byte[], CompletableFuture<byte[]>> answerer;

  ProxyPost(Loop loop, Consumer<ProxyMail> toLeader, LongSupplier session) {
    this.loop = loop;
    this.toLeader = toLeader;
    this.session = session;
    this.calls = new Calls<>(loop);
  }

  /** A question may come more than once. */
  public void answerWith(Function<byte[], CompletableFuture<byte[]>> answers) {
    answerer = answers;
  }

  /** The future fails as unavailable if that proxy does not answer soon. */
  public CompletableFuture<byte[]> ask(KnownProxy other, byte[] question) {
    return calls.start(
        "The proxy at " + other.address(),
        (id, _) ->
            toLeader.accept(
                new ProxyMail(session.getAsLong(), other.session(), id, false, question)));
  }

  void receive(ProxyMail mail) {
    if (mail.isAnswer()) {
      calls.answer(mail.id(), mail.body());
    } else if (answerer != null) {
      var _ =
          answerer
              .apply(mail.body())
              .thenAcceptAsync(
                  body ->
                      toLeader.accept(new ProxyMail(mail.to(), mail.from(), mail.id(), true, body)),
                  loop);
    }
  }
}
