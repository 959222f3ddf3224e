package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keystone.directory.client.ProxySession;
import keystone.directory.client.ReadVersion;
import keystone.simkit.SimProcess;
import keystone.wire.Address;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proxy's addresses are only ways to reach the members, and any one of them will do (T4, T9). */
final class AddressListTest {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final int leader = cluster.group.leader();
  private final ProxySession writer = cluster.startProxy("writer", () -> Long.MAX_VALUE);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aDeposedLeaderThatIsTheOnlyMemberListedGivesNoOldVersion(int times) {
    Address alias = new Address("alias", 1);
    cluster.process("d" + leader).listen(alias, cluster.core(leader));
    ProxySession proxy = proxy(List.of(cluster.members.get(leader), alias).subList(0, times));
    assertServes(proxy);

    cluster.process("d" + leader).pause();
    long written = write(writer);
    List<ReadVersion> read = new ArrayList<>();
    proxy.nextVersion(read::add);
    cluster.runMillis(1);
    cluster.process("d" + leader).resume();
    cluster.runMillis(10_000);

    assertThat(read).singleElement().matches(version -> version.version() >= written);
  }

  @Test
  void addressesAtWhichNobodyListensDoNotCount() {
    Stream<Address> unused = Stream.of("x", "y", "z").map(host -> new Address(host, 1));
    assertServes(proxy(Stream.concat(unused, cluster.members.stream()).toList()));
  }

  @Test
  void aProxyThatIsCutOffFromTheLeaderKeepsItsSessionAndForcesNoElection() {
    ProxySession proxy = proxy(cluster.members);
    assertServes(proxy);
    long session = proxy.latest().session();

    cut(leader);
    cluster.runMillis(5_000);

    assertServes(proxy);
    assertThat(proxy.latest().session()).isEqualTo(session);
    assertThat(cluster.group.leader()).isEqualTo(leader);
    assertThat(cluster.cores()).allMatch(core -> core.takeovers() == 0);
  }

  @Test
  void aProxyThatIsCutOffFromEveryFollowerGoesOn() {
    ProxySession proxy = proxy(cluster.members);
    assertServes(proxy);
    cut((leader + 1) % 3);
    cut((leader + 2) % 3);
    assertServes(proxy);
  }

  private ProxySession proxy(List<Address> addresses) {
    SimProcess process = cluster.spawn("proxy");
    return new ProxySession(process, process, addresses, null, () -> Long.MAX_VALUE);
  }

  private void cut(int position) {
    cluster.simulation.network().cut("proxy", "d" + position);
    cluster.simulation.network().cut("d" + position, "proxy");
  }

  private void assertServes(ProxySession proxy) {
    long own = write(proxy);
    long other = write(writer);
    assertThat(cluster.<ReadVersion>ask(proxy::nextVersion).version())
        .isGreaterThan(own)
        .isGreaterThanOrEqualTo(other);
  }

  private long write(ProxySession proxy) {
    return cluster
        .<CommandResult>ask(done -> proxy.submit(new SessionCommand.LeaseIds(1), done))
        .version();
  }
}
