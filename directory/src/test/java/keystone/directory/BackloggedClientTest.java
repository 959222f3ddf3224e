package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keystone.directory.client.ProxySession;
import keystone.directory.client.ReadVersion;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.runtime.Loop;
import keystone.wire.Message;
import keystone.wire.Peer;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.Test;

/** A proxy that is still being sent a large catalog keeps asking for it. */
final class BackloggedClientTest implements Peer {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final List<Message> replies = new ArrayList<>();
  private long backlogBytes = 10 << 20;

  @Test
  void itGetsNoRepeatUntilTheFirstHasLeft() {
    int leader = cluster.group.leader();
    Loop loop = cluster.process("d" + leader);
    Relay relay = new Relay(loop, loop, cluster.core(leader), cluster.core(leader)::tick);
    byte[] tick = tickForAVersion();

    loop.execute(() -> relay.receive(this, Tick.TAG, readerOf(tick)));
    cluster.runMillis(100);
    assertThat(replies).isEmpty();

    backlogBytes = 0;
    loop.execute(() -> relay.receive(this, Tick.TAG, readerOf(tick)));
    cluster.runMillis(100);
    assertThat(replies).hasSize(1);
  }

  private static ByteReader readerOf(byte[] tick) {
    ByteReader in = new ByteReader(tick);
    in.setLevel(Level.NEWEST);
    return in;
  }

  private byte[] tickForAVersion() {
    ProxySession proxy = cluster.startProxy("proxy", () -> Long.MAX_VALUE);
    ByteWriter out = new ByteWriter();
    out.setLevel(Level.NEWEST);
    cluster
        .simulation
        .network()
        .setTap((_, _, message) -> {
          if (out.size() == 0 && message instanceof Tick tick && Tick.isForVersion(tick.number())) {
            tick.write(out);
          }
          return true;
        });
    cluster.<ReadVersion>ask(proxy::nextVersion);
    return out.toArray();
  }

  @Override
  public void send(Message message) {
    replies.add(message);
  }

  @Override
  public long backlogBytes() {
    return backlogBytes;
  }
}
