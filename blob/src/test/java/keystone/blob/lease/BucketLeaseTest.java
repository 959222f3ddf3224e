package keystone.blob.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Urgency;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.OwnerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node of a large cluster, which reads each of many endpoints only once in minutes (B2). */
final class BucketLeaseTest {
  private static final int ENDPOINTS = 36;
  private static final OwnerRecord OWN =
      OwnerRecord.NONE.locatedAt(List.of(new Address("directory", 1))).renewed(0, 1);

  private final Simulation simulation = new Simulation(1);
  private final SimProcess node = simulation.newProcess("node");
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
  private boolean throttling;
  private int reads;

  private final BlobStore blobs =
      new ForwardingBlobStore(bucket) {
        @Override
        public List<Endpoint> endpoints() {
          return IntStream.range(0, ENDPOINTS)
              .mapToObj(at -> new Endpoint("", "e" + at, this))
              .toList();
        }

        @Override
        public CompletableFuture<byte[]> get(
            String name, long offset, int length, Urgency urgency) {
          reads++;
          return throttling
              ? CompletableFuture.failedFuture(
                  new BlobException(BlobException.Kind.THROTTLED, "slow down"))
              : super.get(name, offset, length, urgency);
        }
      };

  private final BucketLease lease =
      new BucketLease(node, blobs, 7, new Holder(), LeaseTerms.ofNode(Duration.ofSeconds(10)));

  @BeforeEach
  void acquire() {
    new Markers(blobs, 7).write(OWN).join();
    runFor(2_000);
    assertThat(lease.isHeld()).isTrue();
    reads = 0;
  }

  @Test
  void aChangeWaitsForItsEndpointsMarker() {
    bucket.delete("0000000000000007/claim-5");
    CompletableFuture<?> elsewhere = lease.admit(4);
    runFor(100);
    CompletableFuture<?> there = lease.admit(5);
    runFor(100);

    assertThat(elsewhere).isCompleted();
    assertThat(there).isCompletedExceptionally();
    assertThat(lease.isHeld()).isFalse();
    assertThat(lease.faultyEndpoints()).containsExactly(5);
  }

  @Test
  void changesWithinASecondShareOneRead() {
    for (int change = 0; change < 9; change++) {
      List<CompletableFuture<?>> admitted = List.of(lease.admit(4), lease.admit(4));
      runFor(100);
      assertThat(admitted).allMatch(CompletableFuture::isDone);
    }
    assertThat(reads).isEqualTo(1);
  }

  @Test
  void throttlingHoldsUpNoChangeForLongUntilTheLeaseRunsOut() {
    throttling = true;
    CompletableFuture<?> early = lease.admit(4);
    runFor(7_500);
    assertThat(early).isCompleted();
    assertThat(lease.isHeld()).isTrue();

    runFor(1_000);
    CompletableFuture<?> late = lease.admit(4);
    runFor(15_000);
    assertThat(late).isCompletedExceptionally();
    assertThat(lease.isHeld()).isFalse();
  }

  @Test
  void aTakeoverEndsItInTimeThoughALateWriteHidesThatFromEveryMarker() {
    Markers markers = new Markers(blobs, 7);
    markers.write(OWN.locatedAt(List.of(new Address("copy", 1))).takenOver(1, 9)).join();
    markers.write(OWN).join();
    for (int second = 0; second < 10; second++) {
      lease.readAll(Depth.MARKER);
      runFor(1_000);
    }

    assertThat(lease.isHeld()).isFalse();
    assertThat(lease.standing().kind()).isEqualTo(Standing.Kind.HANDED_OVER);
  }

  private void runFor(int millis) {
    for (int passed = 0; passed < millis; passed += 100) {
      node.execute(lease::tick);
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  private static final class Holder implements LeaseHolder {
    @Override
    public OwnerRecord ownerRecord() {
      return OWN;
    }

    @Override
    public long silenceNanos() {
      return 0;
    }

    @Override
    public void send(BarrierRequest request) {}

    @Override
    public int readers() {
      return 1000;
    }
  }
}
