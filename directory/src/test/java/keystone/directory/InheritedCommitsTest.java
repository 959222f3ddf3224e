package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import keystone.directory.admission.LogEnd;
import keystone.directory.admission.StoredLog;
import keystone.directory.client.ProxySession;
import keystone.directory.state.DirectoryState;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Test;

/** What the members of an earlier release remember of commits is pooled and kept (P7). */
final class InheritedCommitsTest {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);

  @Test
  void everyMemberLearnsWhatAnyOneRemembers() {
    cluster.runMillis(1_000);
    byte[] snapshot = cluster.core(cluster.group.leader()).state().snapshot();
    LogEnd end = cluster.group.folder(cluster.group.leader()).end();
    for (int member = 0; member < 3; member++) {
      cluster.process("d" + member).kill();
      DirectoryState own = DirectoryState.restore(snapshot);
      own.logPositions().prune(List.of(), List.of());
      LongStream.rangeClosed(200L * member + 1, 200L * member + 200)
          .forEach(own.recentCommits()::noteFinished);
      cluster.group.setFolder(member, StoredLog.ofSnapshot(end, own.snapshot()));
    }
    cluster.startNode("n0", "");
    cluster.startNode("n1", "");
    cluster.process("n2").kill();
    for (int member = 0; member < 3; member++) {
      cluster.startMember(member);
    }
    ProxySession session = cluster.startProxy("p0", () -> Long.MAX_VALUE);
    cluster.<CommandResult>ask(done -> session.submit(new SessionCommand.LeaseIds(1), done));

    assertThat(cluster.cores())
        .allSatisfy(
            core -> assertThat(core.state().recentCommits().finishedVersions()).hasSize(600));
  }
}
