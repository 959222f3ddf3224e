package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.Priority;
import keystone.blob.lease.Markers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A primary reads the bucket's marker, but its uploads never end, or are refused (P16). */
final class HangingUploadsTest {
  private final SimCluster cluster = new SimCluster(1, 3, 1);
  private final SimCluster.Machine unfit = cluster.primaryOf(0);
  private final Set<SimCluster.Machine> afflicted = new HashSet<>();

  enum Fault {
    HANGS,
    THROTTLED,
    DENIED,
    /** Only its jobs hang, as far as anyone can tell. */
    SLOW_JOBS
  }

  @ParameterizedTest
  @EnumSource(names = "SLOW_JOBS", mode = EnumSource.Mode.EXCLUDE)
  void itSaysSoAndLeadsAgainOnlyOnceItCanUpload(Fault fault) {
    afflict(List.of(unfit), fault);
    cluster.runFor(20_000);
    for (int second = 0; second < 60; second++) {
      assertThat(cluster.primaryOf(0)).isNotEqualTo(unfit);
      cluster.runFor(1_000);
    }
    assertThat(cluster.objects()).isNotEmpty();
    assertThat(troubleOf(unfit).orElse("")).contains("uploads");

    afflicted.clear();
    cluster.simulation.runUntil(() -> cluster.primaryOf(0).equals(unfit), SimCluster.PATIENCE);
    assertThat(troubleOf(unfit)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = "SLOW_JOBS", mode = EnumSource.Mode.EXCLUDE)
  void soDoesOneThatHasNeverUploadedAnything(Fault fault) {
    afflicted.add(unfit);
    afflict(List.of(unfit), fault);
    cluster.runFor(60_000);

    assertThat(cluster.primaryOf(0)).isNotEqualTo(unfit);
    assertThat(cluster.objects()).isNotEmpty();
  }

  @Test
  void whenNobodyCanUploadTheLeadComesToRest() {
    afflict(cluster.machines, Fault.THROTTLED);
    cluster.runFor(60_000);
    long term = cluster.image().placement(0).term();
    cluster.runFor(60_000);
    assertThat(cluster.image().placement(0).term()).isEqualTo(term);

    afflicted.clear();
    cluster.runFor(5_000);
    assertThat(cluster.objects()).isNotEmpty();
  }

  @Test
  void aLongJobCostsNobodyTheLead() {
    afflict(List.of(unfit), Fault.SLOW_JOBS);
    long term = cluster.image().placement(0).term();
    cluster.runFor(60_000);

    assertThat(cluster.image().placement(0).term()).isEqualTo(term);
    assertThat(troubleOf(unfit)).isEmpty();
  }

  private Optional<String> troubleOf(SimCluster.Machine machine) {
    return cluster.bucketOf(machine.node).trouble();
  }

  /** It also writes enough for a flush. */
  private void afflict(List<SimCluster.Machine> machines, Fault fault) {
    for (SimCluster.Machine machine : machines) {
      machine.blobLayers =
          (store, _) ->
              new Origin(store) {
                @Override
                public CompletableFuture<Void> put(
                    String name, ByteBuffer content, Priority priority) {
                  boolean spared = fault == Fault.SLOW_JOBS && Markers.isMarkerOrVote(name);
                  return afflicted.contains(machine) && !spared
                      ? answer(fault)
                      : super.put(name, content, priority);
                }
              };
      machine.restart();
      cluster.settle();
    }
    cluster.runFor(1_000);
    cluster.simulation.runUntil(() -> cluster.primaryOf(0).equals(unfit), SimCluster.PATIENCE);
    afflicted.addAll(machines);
    new Ledger(cluster).write(30);
  }

  private static CompletableFuture<Void> answer(Fault fault) {
    return switch (fault) {
      case HANGS, SLOW_JOBS -> new CompletableFuture<>();
      case THROTTLED ->
          CompletableFuture.failedFuture(
              new BlobException(BlobException.Kind.THROTTLED, "slow down"));
      case DENIED ->
          CompletableFuture.failedFuture(
              new BlobException(BlobException.Kind.REJECTED, "read only"));
    };
  }
}
