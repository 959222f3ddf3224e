package keystone.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.runtime.Loop;

/**
 * Requests that are repeated until their answer comes. Each has a random id, which its answer
 * names. Use it on one loop only, where the futures complete too.
 *
 * @param <R> an answer
 */
public final class Calls<R> {
  private static final long RESEND_NANOS = MILLISECONDS.toNanos(200);
  private static final int MAX_UNANSWERED = 10;

  private final Loop loop;
  private final Map<Long, Call<R>> open = new HashMap<>();

  /** A repeat would then only put another copy of a large answer on a slow link. */
  private boolean isArriving;

  /** Sends a request. */
  public interface Sender {
    void send(long id, boolean isRepeat);
  }

  private static final class Call<R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    int unanswered;
  }

  public Calls(Loop loop) {
    this.loop = loop;
  }

  /** The future fails as unavailable once the peer has been silent for two seconds. */
  public CompletableFuture<R> start(String peer, Sender sender) {
    long id = loop.random().nextLong();
    Call<R> call = new Call<>();
    open.put(id, call);
    sender.send(id, false);
    repeatLater(id, peer, sender);
    return call.result;
  }

  public void answer(long id, R answer) {
    isArriving = false;
    Call<R> call = open.remove(id);
    if (call != null) {
      call.result.complete(answer);
    }
  }

  /** The peer has said that it is still at work. */
  public void extend(long id) {
    Call<R> call = open.get(id);
    if (call != null) {
      call.unanswered = 0;
    }
  }

  /** More of some large answer has come, behind which the others wait. */
  public void arriving() {
    isArriving = true;
    open.keySet().forEach(this::extend);
  }

  private void repeatLater(long id, String peer, Sender sender) {
    loop.schedule(
        RESEND_NANOS,
        () -> {
          Call<R> call = open.get(id);
          if (call != null && ++call.unanswered < MAX_UNANSWERED) {
            // An answer that has stopped arriving may be lost.
            if (!isArriving || call.unanswered > MAX_UNANSWERED / 2) {
              sender.send(id, true);
            }
            repeatLater(id, peer, sender);
          } else if (call != null) {
            isArriving = false;
            open.remove(id);
            call.result.completeExceptionally(
                new KeystoneException(ErrorCode.UNAVAILABLE, peer + " does not answer"));
          }
        });
  }
}
