package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.blob.WriteGuard;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class GuardedEndpointTest {
  private final GuardedEndpoint endpoint = new GuardedEndpoint(0, () -> false);
  private final List<CompletableFuture<Boolean>> looks = new ArrayList<>();
  private Change change = Change.PUT;
  private int sent;

  enum Change {
    PUT,
    PART,
    DELETE;

    CompletableFuture<Integer> send(
        GuardedEndpoint to, Supplier<CompletableFuture<Integer>> attempt) {
      return switch (this) {
        case PUT -> to.put("a", attempt);
        case PART -> to.part(attempt);
        case DELETE -> to.delete(attempt);
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void afterAFailureNothingIsSentUntilTheBucketIsConfirmed(Change change) {
    this.change = change;
    endpoint.setGuard(_ -> {
      looks.add(new CompletableFuture<>());
      return looks.getLast();
    });
    BlobException lost = new BlobException(BlobException.Kind.UNAVAILABLE, "connection lost");
    assertThat(send()).isCompleted();
    assertThat(change.send(endpoint, () -> CompletableFuture.failedFuture(lost)))
        .isCompletedExceptionally();

    CompletableFuture<Integer> refused = send();
    looks.getLast().completeExceptionally(lost);
    assertThat(refused).isCompletedExceptionally();
    CompletableFuture<Integer> allowed = send();
    assertThat(sent).isEqualTo(1);
    looks.getLast().complete(true);

    assertThat(allowed).isCompletedWithValue(2);
    assertThat(send()).isCompletedWithValue(3);
    assertThat(looks).hasSize(2);
  }

  /** The lease under which the first attempt began may have run out since. */
  @ParameterizedTest
  @EnumSource
  void norIsADeleteThatWasThrottledSentAgain(Change change) {
    this.change = change;
    endpoint.setGuard(_ -> new CompletableFuture<>());
    BlobException busy = new BlobException(BlobException.Kind.THROTTLED, "slow down");
    assertThat(endpoint.delete(() -> CompletableFuture.failedFuture(busy)))
        .isCompletedExceptionally();

    assertThat(send()).isNotDone();
    assertThat(sent).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aThrottledUploadHoldsNothingBack(Change change) {
    this.change = change;
    endpoint.setGuard(_ -> new CompletableFuture<>());
    BlobException busy = new BlobException(BlobException.Kind.THROTTLED, "slow down");
    assertThat(endpoint.put("a", () -> CompletableFuture.failedFuture(busy)))
        .isCompletedExceptionally();

    assertThat(send()).isCompleted();
  }

  /** Written into an old copy of the bucket, it would make that the cluster's. */
  @ParameterizedTest
  @EnumSource
  void butAThrottledMarkerDoes(Change change) {
    this.change = change;
    endpoint.setGuard(_ -> new CompletableFuture<>());
    BlobException busy = new BlobException(BlobException.Kind.THROTTLED, "slow down");
    assertThat(endpoint.put("0000000000000007/claim-0", () -> CompletableFuture.failedFuture(busy)))
        .isCompletedExceptionally();

    assertThat(send()).isNotDone();
  }

  /** A part never becomes an object by itself. */
  @ParameterizedTest
  @EnumSource
  void withoutAFailureAChangeWaitsOnlyToBeAdmitted(Change change) {
    this.change = change;
    CompletableFuture<Boolean> admission = new CompletableFuture<>();
    endpoint.setGuard(
        new WriteGuard() {
          @Override
          public CompletableFuture<?> reinspect(int position) {
            return new CompletableFuture<>();
          }

          @Override
          public CompletableFuture<?> admit(int position) {
            return admission;
          }
        });
    CompletableFuture<Integer> result = send();
    assertThat(sent).isEqualTo(change == Change.PART ? 1 : 0);
    admission.complete(true);

    assertThat(result).isCompletedWithValue(1);
  }

  private CompletableFuture<Integer> send() {
    return change.send(endpoint, () -> CompletableFuture.completedFuture(++sent));
  }
}
