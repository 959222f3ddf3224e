package keystone.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import keystone.blob.BlobException.Kind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command's request has one deadline, however long each attempt takes. */
final class RetriesTest {
  @ParameterizedTest
  @CsvSource({"TIMED_OUT, 45, 2", "TIMED_OUT, 15, 3", "UNAVAILABLE, 10, 4"})
  void noAttemptBeginsHalfAMinuteAfterTheFirstHasFailed(Kind kind, int secondsEach, int expected) {
    assertThat(attempts(kind, kind, secondsEach)).isEqualTo(expected);
  }

  /** A slow gateway needs the longer limit of the attempt that follows. */
  @ParameterizedTest
  @CsvSource({"UNAVAILABLE, 3", "TIMED_OUT, 2"})
  void butTheFirstTimeoutIsAlwaysFollowedByOne(Kind first, int expected) {
    assertThat(attempts(first, Kind.TIMED_OUT, 30)).isEqualTo(expected);
  }

  private static int attempts(Kind first, Kind later, int secondsEach) {
    AtomicLong nanos = new AtomicLong();
    AtomicInteger attempts = new AtomicInteger();
    CompletableFuture<Object> result =
        Retries.of(
            () -> {
              nanos.addAndGet(TimeUnit.SECONDS.toNanos(secondsEach));
              Kind kind = attempts.incrementAndGet() == 1 ? first : later;
              return CompletableFuture.failedFuture(new BlobException(kind, "a test's"));
            },
            () -> true,
            nanos::get);
    assertThat(result.handle((_, failure) -> BlobException.of(failure).kind()).join())
        .isEqualTo(later);
    return attempts.get();
  }
}
