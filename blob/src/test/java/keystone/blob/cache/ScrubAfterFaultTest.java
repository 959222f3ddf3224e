package keystone.blob.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.runtime.Disk;
import keystone.runtime.SwapSpace;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

/** A scrub fails only while something is left on the disk. */
final class ScrubAfterFaultTest {
  private final Simulation simulation = new Simulation(1);
  private final SimProcess process = simulation.newProcess("node");
  private final SimDisk files = simulation.newDisk();
  private final DiskCache cache =
      new DiskCache(new MemoryBlobStore(process), new FailingDisk(), 8 << 20, process, process);
  private boolean failing;

  @Test
  void aFileThatCouldNotBeMadeHoldsNothing() {
    settle();
    failing = true;
    put();
    failing = false;

    assertThat(scrub()).isCompleted();
  }

  @Test
  void aFileThatCouldNotBeDeletedIsTriedAgain() {
    settle();
    put();
    failing = true;
    cache.forget("a");
    assertThat(scrub()).isCompletedExceptionally();
    assertThat(files.list()).isNotEmpty();

    failing = false;

    assertThat(scrub()).isCompleted();
    assertThat(files.list()).isEmpty();
  }

  private void put() {
    var _ = cache.put("a", ByteBuffer.allocate(5000), Priority.DURABILITY);
    settle();
  }

  private CompletableFuture<Void> scrub() {
    CompletableFuture<Void> done = cache.scrub();
    settle();
    return done;
  }

  private void settle() {
    simulation.runFor(Duration.ofSeconds(5));
  }

  private final class FailingDisk implements Disk {
    @Override
    public SwapSpace newSwapSpace() {
      return files.newSwapSpace();
    }

    @Override
    public List<String> list() {
      return files.list();
    }

    @Override
    public File open(String name) throws IOException {
      check();
      return files.open(name);
    }

    @Override
    public void rename(String from, String to) throws IOException {
      files.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
      check();
      files.delete(name);
    }

    private void check() throws IOException {
      if (failing) {
        throw new IOException("the disk is away");
      }
    }
  }
}
