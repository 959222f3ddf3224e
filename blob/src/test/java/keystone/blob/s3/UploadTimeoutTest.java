package keystone.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.BlobException.Kind;
import org.junit.jupiter.api.Test;

/** A silent upload is given longer only while the server answers other requests. */
final class UploadTimeoutTest {
  private Kind probeEnds = Kind.MISSING;
  private boolean isAwaited;
  private final UploadTimeout timeout =
      new UploadTimeout(8 << 20, () -> failed(probeEnds), () -> isAwaited);

  @Test
  void aCommandsSecondAttemptHasAllThatTheSlowestLinkNeeds() {
    isAwaited = true;
    assertThat(secondsOf(2, Kind.TIMED_OUT)).containsExactly(30L, 539L);
  }

  @Test
  void itDoublesUpToWhatTheSlowestLinkNeeds() {
    assertThat(secondsOf(7, Kind.TIMED_OUT))
        .containsExactly(30L, 60L, 120L, 240L, 480L, 539L, 539L);
  }

  @Test
  void aHangOfTheWholeServerLeavesNoLongWaitBehind() {
    secondsOf(2, Kind.TIMED_OUT);
    probeEnds = Kind.TIMED_OUT;

    assertThat(secondsOf(4, Kind.TIMED_OUT)).containsExactly(120L, 30L, 30L, 30L);
  }

  @Test
  void norDoOtherFailures() {
    assertThat(secondsOf(3, Kind.UNAVAILABLE)).containsOnly(30L);
  }

  private List<Long> secondsOf(int attempts, Kind ending) {
    List<Long> limits = new ArrayList<>();
    for (int i = 0; i < attempts; i++) {
      CompletableFuture<?> attempt =
          timeout.attempt(millis -> {
            limits.add(millis / 1000);
            return failed(ending);
          });
      assertThat(BlobException.of(attempt.exceptionNow()).kind()).isEqualTo(ending);
    }
    return limits;
  }

  private static CompletableFuture<Boolean> failed(Kind kind) {
    return CompletableFuture.failedFuture(new BlobException(kind, "a test's"));
  }
}
