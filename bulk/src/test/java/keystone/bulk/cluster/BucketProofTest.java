package keystone.bulk.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Urgency;
import keystone.blob.claim.Markers;
import keystone.wire.Address;
import keystone.wire.directory.BucketClaim;
import org.junit.jupiter.api.Test;

/** A command tells its own cluster's renewal of the claim from a rival's. */
final class BucketProofTest {
  private static final Duration SLOW_READING = Duration.ofMillis(2100);

  private final Markers markers = new Markers(new MemoryBlobStore(Runnable::run), 7);
  private BucketClaim claim =
      BucketClaim.NONE.locatedAt(List.of(new Address("a", 1))).renewed(0, 1);

  @Test
  void renewalsDuringSlowReadingsAreNotARivals() {
    assertThatCode(() -> BucketProof.require(markers, this::overtakenAtFirst))
        .doesNotThrowAnyException();
  }

  @Test
  void aMarkerThatStaysAheadIsARivals() {
    markers.write(claim.renewed(1, 2)).join();
    assertThatThrownBy(() -> BucketProof.require(markers, () -> claim))
        .hasMessageContaining("another or a later copy");
  }

  @Test
  void aReadingThatQueuesBehindOthersUploadsIsGivenLonger() {
    MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
    new Markers(bucket, 7).write(claim).join();
    BlobStore crowded =
        new ForwardingBlobStore(bucket) {
          @Override
          public List<Endpoint> endpoints() {
            return List.of(new Endpoint("", "the blob store", this));
          }

          @Override
          public CompletableFuture<byte[]> get(
              String name, long offset, int length, Urgency urgency) {
            return urgency.timeoutMillis() >= 5_000
                ? super.get(name, offset, length, urgency)
                : new CompletableFuture<byte[]>()
                    .orTimeout(urgency.timeoutMillis(), TimeUnit.MILLISECONDS);
          }
        };

    assertThatCode(() -> BucketProof.require(new Markers(crowded, 7), () -> claim))
        .doesNotThrowAnyException();
  }

  private BucketClaim overtakenAtFirst() {
    BucketClaim before = claim;
    if (before.serial() < 4) {
      claim = before.renewed(before.serial(), before.serial() + 1);
      markers.write(claim).join();
      new CompletableFuture<>()
          .completeOnTimeout(true, SLOW_READING.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    return before;
  }
}
