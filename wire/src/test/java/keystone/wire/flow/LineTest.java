package keystone.wire.flow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Receiver;
import keystone.wire.storage.CancelRead;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Puts a reply, a timer and a send in one turn, which the simulator does only by chance. */
class LineTest {
  private final ScriptedLoop loop = new ScriptedLoop();
  private final Connection connection = new Connection();

  @Test
  void aMessageThatFindsNoRoomAfterAReplyLeavesThoughNothingIsAnsweredAgain() {
    Network.Link link =
        new FlowControl(loop, connection)
            .networkOf(loop)
            .connect(connection.address(), (_, _, _) -> {});
    link.send(new CancelRead(1));
    loop.endTurn();
    link.send(new CancelRead(2));
    loop.endTurn();

    loop.nowNanos += 900_000;
    connection.replyToBatch(1);
    loop.runTimers();
    link.send(new CancelRead(3));
    loop.endTurn();
    assertThat(connection.batches).isEqualTo(2);

    for (int millis = 0; millis < 25; millis++) {
      loop.nowNanos += 1_000_000;
      loop.runTimers();
      loop.endTurn();
    }
    assertThat(connection.batches).isEqualTo(3);
    assertThat(link.backlogBytes()).isZero();
  }

  private static final class Connection implements Network, Network.Link {
    int batches;
    private @Nullable Receiver line;

    void replyToBatch(long batch) {
      ByteWriter out = new ByteWriter();
      new Reply(batch, 1, new CancelRead(0)).write(out);
      requireNonNull(line).receive(this, Reply.TAG, new ByteReader(out.toArray()));
    }

    @Override
    public Link connect(Address address, Receiver receiver) {
      line = receiver;
      return this;
    }

    @Override
    public void listen(Address address, Receiver receiver) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Address address() {
      return Address.loopback(1);
    }

    @Override
    public void send(Message message) {
      batches++;
    }

    @Override
    public long backlogBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }

  private static final class ScriptedLoop implements Loop {
    long nowNanos;
    private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
    private List<Runnable> timers = new ArrayList<>();

    void endTurn() {
      while (!endOfTurn.isEmpty()) {
        endOfTurn.remove().run();
      }
    }

    void runTimers() {
      List<Runnable> due = timers;
      timers = new ArrayList<>();
      due.forEach(Runnable::run);
    }

    @Override
    public long nowNanos() {
      return nowNanos;
    }

    @Override
    public long epochMillis() {
      return 0;
    }

    @Override
    public RandomGenerator random() {
      return new SplittableRandom(1);
    }

    @Override
    public void execute(Runnable task) {
      endOfTurn.add(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      timers.add(task);
      return () -> timers.remove(task);
    }

    @Override
    public void atEndOfTurn(Runnable task) {
      endOfTurn.add(task);
    }
  }
}
