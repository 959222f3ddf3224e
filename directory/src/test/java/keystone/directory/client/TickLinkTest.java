package keystone.directory.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.model.io.Levels;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.DecisionUpdate;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.Mark;
import keystone.wire.directory.PinRequest;
import keystone.wire.directory.RecentListings;
import keystone.wire.directory.Seat;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.TermReply;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;
import keystone.wire.directory.Witness;
import keystone.wire.directory.WorkDeadline;
import org.junit.jupiter.api.Test;

/** Whose word confirms the version of the first of five members (T4). */
final class TickLinkTest implements TickLink.Listener {
  private static final long CLUSTER = 7;
  private static final long NUMBER = 2;
  private static final long TERM = 3;

  private long confirmed;

  @Test
  void twoOtherMembersDo() {
    assertThat(isConfirmedBy(seat(1), seat(4))).isTrue();
  }

  @Test
  void aMemberUnderTwoAddressesCountsOnce() {
    assertThat(isConfirmedBy(seat(1), seat(1))).isFalse();
  }

  @Test
  void theLeaderUnderAnotherAddressDoesNotCount() {
    assertThat(isConfirmedBy(seat(0), seat(1))).isFalse();
  }

  @Test
  void aMemberOfAnotherClusterDoesNotCount() {
    assertThat(isConfirmedBy(seat(1), new Seat(CLUSTER + 1, 2, 5))).isFalse();
  }

  private static Seat seat(int position) {
    return new Seat(CLUSTER, position, 5);
  }

  private boolean isConfirmedBy(Seat one, Seat other) {
    Simulation simulation = new Simulation(1);
    List<Address> addresses = new ArrayList<>();
    for (Message answer :
        List.of(version(), new TermReply(NUMBER, TERM, one), new TermReply(NUMBER, TERM, other))) {
      String name = "d" + addresses.size();
      addresses.add(new Address(name, 1));
      simulation.newProcess(name).listen(addresses.getLast(), (from, _, _) -> from.send(answer));
    }
    SimProcess proxy = simulation.newProcess("proxy");
    new TickLink(proxy, proxy, addresses, this).send(tick());
    simulation.runFor(Duration.ofSeconds(1));
    return confirmed == NUMBER;
  }

  private static Tick tick() {
    Witness witness = new Witness(CLUSTER, "", Mark.NONE, 0, Levels.OF_THIS_BUILD);
    PinRequest pins = new PinRequest(1, List.of(), false);
    return new Tick(
        witness,
        1,
        1,
        null,
        NUMBER,
        false,
        false,
        false,
        0,
        0,
        0,
        0,
        pins,
        false,
        LogEnds.NONE,
        List.of(),
        WorkDeadline.NONE,
        SessionWork.NONE,
        List.of());
  }

  private static TickReply version() {
    return new TickReply(
        1,
        NUMBER,
        TERM,
        seat(0),
        false,
        1,
        TickReply.Standing.LIVE,
        Mark.NONE,
        ClusterTime.UNKNOWN,
        WorkDeadline.NONE,
        List.of(),
        new byte[0],
        0,
        List.of(),
        DecisionUpdate.NONE,
        RecentListings.UNKNOWN,
        RecentListings.UNKNOWN);
  }

  @Override
  public void answered(TickReply reply, long number) {
    confirmed = Math.max(confirmed, number);
  }

  @Override
  public void refused(String reason) {}

  @Override
  public void leaderDisconnected() {}

  @Override
  public long ageNanos(long number) {
    return 0;
  }
}
