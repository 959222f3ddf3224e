package keystone.blob.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Urgency;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

final class SilentEndpointsTest {
  private final List<Integer> probed = new ArrayList<>();

  @Test
  void aLongUploadHasOnlyItsOwnEndpointProbedAndOnceASecond() {
    Simulation simulation = new Simulation(1);
    List<Endpoint> endpoints = IntStream.range(0, 36).mapToObj(this::endpoint).toList();
    new SilentEndpoints(simulation.newProcess("node"), endpoints)
        .watch(5, new CompletableFuture<>());
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(probed).containsOnly(5).hasSize(10);
  }

  private Endpoint endpoint(int position) {
    return new Endpoint(
        "",
        "e" + position,
        new ForwardingBlobStore(new MemoryBlobStore(Runnable::run)) {
          @Override
          public CompletableFuture<byte[]> get(
              String name, long offset, int length, Urgency urgency) {
            probed.add(position);
            return super.get(name, offset, length, urgency);
          }
        });
  }
}
