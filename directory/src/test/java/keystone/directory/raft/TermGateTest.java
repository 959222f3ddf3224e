package keystone.directory.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import keystone.runtime.Disk;
import keystone.runtime.FileDisk;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class TermGateTest {
  private final CountDownLatch diskAnswers = new CountDownLatch(1);
  private final Simulation simulation = new Simulation(1);
  private final List<String> sent = new ArrayList<>();

  @Test
  @Timeout(60)
  void aDiskThatHangsHoldsUpTheMessagesOfANewTermAndNoThread(@TempDir Path folder)
      throws IOException {
    TermFile file = new TermFile(hanging(new FileDisk(folder)), 3, 1, RpcPlugin.peer(0));
    TermGate gate = new TermGate(simulation.newProcess("member"), file);
    gate.execute(() -> sent.add("before"));

    assertThat(file.setTermAndVotedFor(2, RpcPlugin.peer(1))).isTrue();
    gate.execute(() -> sent.add("vote"));
    gate.execute(() -> sent.add("answer"));
    assertThat(sent).containsExactly("before");
    assertThat(file.storedTerm()).isEqualTo(1);

    diskAnswers.countDown();
    file.awaitStored();
    simulation.runFor(Duration.ofMillis(1));
    assertThat(sent).containsExactly("before", "vote", "answer");
    assertThat(TermFile.read(folder, 3)).isEqualTo(2);
  }

  private Disk hanging(Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              diskAnswers.await();
              return method.invoke(disk, arguments);
            });
  }
}
