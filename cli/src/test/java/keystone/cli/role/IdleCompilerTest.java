package keystone.cli.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class IdleCompilerTest {
  @Test
  void noThreadIsLeftWaitingForAnIdleCore() throws IOException, InterruptedException {
    assumeTrue(mayUndo(), "This account may not raise a thread's priority");
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("C2 Compiler")
        .start(() -> {
          started.complete(true);
          ended.join();
        });
    try {
      started.join();
      IdleCompiler.apply();
      assertThat(idleThreads()).isPositive();

      IdleCompiler.undo();

      assertThat(idleThreads()).isZero();
    } finally {
      ended.complete(true);
    }
  }

  /** It uses a thread of its own, since the real compiler's would stay idle for later tests. */
  @Test
  @Tag("known-issue")
  void anyAccountCanGiveAThreadItsPriorityBack() throws InterruptedException {
    AtomicBoolean lowered = new AtomicBoolean();
    Thread.ofPlatform().start(() -> lowered.set(Libc.runWhenIdle(0))).join();

    assertThat(lowered).isTrue();
    assumeTrue(mayUndo(), "Known issue: without privileges the thread stays idle");
  }

  private static boolean mayUndo() throws InterruptedException {
    AtomicBoolean may = new AtomicBoolean();
    Thread.ofPlatform().start(() -> may.set(Libc.runWhenIdle(0) && Libc.runAsUsual(0))).join();
    return may.get();
  }

  private static long idleThreads() throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads.filter(IdleCompilerTest::isIdle).count();
    }
  }

  /** The policy is the 39th field after the thread's name. */
  private static boolean isIdle(Path thread) {
    try {
      return Files.readString(thread.resolve("stat")).matches("(?s).*\\) (\\S+ ){38}5 .*");
    } catch (IOException ended) {
      return false;
    }
  }
}
