package keystone.directory;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import keystone.model.io.ByteReader;
import keystone.runtime.Loop;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.AdminRequest;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.Registration;

/**
 * Keeps a burst of nodes' and operators' messages from holding up ticks, and the members' own
 * messages (T12). They get a slice of each turn, and the rest wait in order for later turns.
 * Between two slices the loop sends its replies and reads its sockets.
 */
final class TicksFirst implements Receiver {
  /** Small beside a round trip, and large beside what a turn costs. */
  private static final long SLICE_NANOS = MICROSECONDS.toNanos(250);

  private record Waiting(Runnable task, long weight) {}

  private final Loop loop;
  private final LongSupplier clock;
  private final Receiver receiver;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private long spentNanos;

  TicksFirst(Loop loop, LongSupplier clock, Receiver receiver) {
    this.loop = loop;
    this.clock = clock;
    this.receiver = receiver;
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    if (!mayWait(tag)) {
      receiver.receive(from, tag, body);
    } else if (waiting.isEmpty() && spentNanos < SLICE_NANOS) {
      if (spentNanos == 0) {
        loop.atEndOfTurn(() -> spentNanos = 0);
      }
      long startNanos = clock.getAsLong();
      receiver.receive(from, tag, body);
      spentNanos += clock.getAsLong() - startNanos;
    } else {
      hold(new HeldMessage(receiver, from, tag, body), HeldMessage.weight(body));
    }
  }

  @Override
  public void disconnected(Peer peer) {
    if (waiting.isEmpty()) {
      receiver.disconnected(peer);
    } else {
      hold(() -> receiver.disconnected(peer), 0);
    }
  }

  private static boolean mayWait(int tag) {
    return tag == Heartbeat.TAG
        || tag == BarrierRequest.TAG
        || tag == Registration.TAG
        || tag == AdminRequest.TAG;
  }

  private void hold(Runnable task, long weight) {
    if (waiting.isEmpty()) {
      loop.atEndOfTurn(this::resumeNextTurn);
    }
    waiting.add(new Waiting(task, weight));
    waitingBytes += weight;
    // The sockets then go unread for longer, which holds the senders back.
    while (waitingBytes > HeldMessage.MAX_QUEUED_BYTES && waiting.size() > 1) {
      takeOldest();
    }
  }

  /** They get at least half of the loop, or a flood of ticks would have healthy nodes suspected. */
  private void resumeNextTurn() {
    long yieldedAtNanos = clock.getAsLong();
    loop.execute(() -> {
      long startNanos = clock.getAsLong();
      long sliceNanos = Math.max(SLICE_NANOS, startNanos - yieldedAtNanos);
      while (!waiting.isEmpty() && clock.getAsLong() - startNanos < sliceNanos) {
        takeOldest();
      }
      if (!waiting.isEmpty()) {
        loop.atEndOfTurn(this::resumeNextTurn);
      }
    });
  }

  private void takeOldest() {
    Waiting oldest = waiting.remove();
    waitingBytes -= oldest.weight;
    oldest.task.run();
  }
}
