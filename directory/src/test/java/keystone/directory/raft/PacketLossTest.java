package keystone.directory.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.wire.Message;
import keystone.wire.Packets;
import keystone.wire.Peer;
import org.junit.jupiter.api.Test;

final class PacketLossTest {
  private final PacketLoss loss = new PacketLoss();
  private final Counted first = new Counted();
  private final Counted second = new Counted();

  @Test
  void onlyLossOnBothLinksCountsAndItFades() {
    assertThat(send(2, 0, 0)).isNaN();
    assertThat(send(20, 1, 0)).isZero();
    assertThat(send(20, 1, 1)).isBetween(0.018, 0.024);
    assertThat(send(20, 0, 0)).isLessThan(0.001);
  }

  @Test
  void aNewConnectionStartsAfresh() {
    send(20, 1, 1);
    first.packets = Packets.NONE;
    assertThat(send(1, 0, 0)).isNaN();
  }

  /** Sends fifty packets on each link at a time, and returns the last share. */
  private double send(int times, int lostOnFirst, int lostOnSecond) {
    double share = 0;
    for (int i = 0; i < times; i++) {
      first.add(lostOnFirst);
      second.add(lostOnSecond);
      share = loss.share(List.of(first, second));
    }
    return share;
  }

  private static final class Counted implements Peer {
    Packets packets = Packets.NONE;

    void add(int lost) {
      packets = new Packets(packets.sent() + 50, packets.lost() + lost);
    }

    @Override
    public Packets packets() {
      return packets;
    }

    @Override
    public void send(Message message) {}

    @Override
    public long backlogBytes() {
      return 0;
    }
  }
}
