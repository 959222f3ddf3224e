package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class CompilerPriorityTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(8);

  @Test
  void onlyTheOptimizingCompilerOfEachServerGivesWay() {
    assertThat(cluster.processes(_ -> true))
        .isNotEmpty()
        .allSatisfy(server -> {
          List<String> threads =
              Keystone.runProgram("ps", "", "-L", "-o", "cls=,comm=", "-p", server.pid())
                  .succeeded()
                  .out()
                  .lines()
                  .toList();
          assertThat(threads)
              .anyMatch(thread -> thread.contains("IDL"))
              .allMatch(thread -> thread.contains("IDL") == thread.contains("C2 Compiler"));
        });
  }
}
