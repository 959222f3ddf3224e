package keystone.sim.backup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import keystone.bulk.cluster.ClusterSession;
import keystone.model.io.ByteReader;
import keystone.node.replica.NodeSettings;
import keystone.proxy.system.Administration;
import keystone.runtime.Fiber;
import keystone.sim.Scenario;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.AdminReply;
import keystone.wire.history.HistoryReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A command waits for as long as the directory's reply keeps arriving. */
@Timeout(300)
final class SlowCatalogTest {
  private static final int DOWNLOAD_SECONDS = 90;

  private final Observer observer = Observer.withoutChecks();
  private int adminReplies;

  @Test
  void aSessionGetsTheCatalog() {
    long id = command(session -> session.call(Administration::clusterId));

    assertThat(id).isEqualTo(observer.image().clusterId());
  }

  @Test
  void anOperatorsCallIsNotRepeatedMeanwhile() {
    int level = command(ClusterSession::level);

    assertThat(level).isEqualTo(observer.image().level());
    assertThat(adminReplies).isLessThan(5);
  }

  @Test
  void aRebuildGetsTheImage() {
    HistoryReply reply =
        command(session -> session.call(_ -> Fiber.await(session.history().lookWithRouting(0))));

    assertThat(reply).isNotNull();
  }

  private <T> T command(Function<ClusterSession, T> work) {
    Estate estate = new Estate();
    Simulation simulation = estate.newSimulation(1);
    SimCluster cluster =
        new SimCluster(
            simulation,
            new Scenario(3, 0, 2, 1, false, List.of()),
            NodeSettings.tiny(),
            observer,
            (_, _) -> {});
    cluster.machines().forEach(Machine::start);
    estate.runFor(Duration.ofSeconds(5));
    SimProcess process = simulation.newProcess("command");
    return estate.command(() -> {
      try (ClusterSession session =
          new ClusterSession(
              cluster.directoryAddresses(), estate.shared(process), new Far(process))) {
        return work.apply(session);
      }
    });
  }

  /** On each connection, the first message takes long. Those that come meanwhile are lost. */
  private final class Far implements Network {
    private final SimProcess process;

    Far(SimProcess process) {
      this.process = process;
    }

    @Override
    public Link connect(Address address, Receiver receiver) {
      return process.connect(
          address,
          new Receiver() {
            private int seconds;

            @Override
            public void receive(Peer from, int tag, ByteReader body) {
              adminReplies += tag == AdminReply.TAG ? 1 : 0;
              if (seconds == DOWNLOAD_SECONDS) {
                receiver.receive(from, tag, body);
              } else if (seconds == 0) {
                trickle(from);
              }
            }

            private void trickle(Peer from) {
              receiver.arriving(from);
              if (++seconds < DOWNLOAD_SECONDS) {
                process.schedule(SECONDS.toNanos(1), () -> trickle(from));
              }
            }
          });
    }

    @Override
    public void listen(Address address, Receiver receiver) {
      process.listen(address, receiver);
    }
  }
}
