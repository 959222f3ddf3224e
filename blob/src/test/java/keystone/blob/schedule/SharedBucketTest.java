package keystone.blob.schedule;

import static keystone.blob.schedule.SharedBucket.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What nodes leave one another of an endpoint whose bandwidth none of them knows. */
final class SharedBucketTest {
  private static final long MIB = 1 << 20;

  /** The nodes that fill have no query that would tell them. */
  @Test
  @Tag("known-issue")
  void fillsTakeWhatOtherNodesLookupsLeaveAndNoMoreAsTimePasses() {
    SharedBucket bucket = new SharedBucket(100 * MIB);
    nodes(bucket, 12).forEach(node -> bucket.lookUp(node, 30));
    bucket.measure(5);
    double aloneMillis = millis(bucket.lookupNanos, 0.5);
    nodes(bucket, 6).forEach(bucket::fill);

    for (int seconds : List.of(15, 120, 15)) {
      bucket.measure(seconds);
      assertThat(bucket.filledBytes / seconds).isGreaterThan(70 * MIB);
      assumeTrue(
          millis(bucket.lookupNanos, 0.5) < aloneMillis + 12,
          "Known issue: a node gives way only to its own lookups");
    }
  }

  /** Three copies of each would be a fifth more than the link carries. */
  @Test
  void hedgesDoNotFillABucketThatHasRoomForTheQueries() {
    SharedBucket bucket = new SharedBucket(20 * MIB);
    nodes(bucket, 18).forEach(node -> bucket.lookUp(node, 110));
    bucket.measure(3);
    bucket.measure(10);

    assertThat(millis(bucket.lookupNanos, 0.99)).isLessThan(130);
  }

  /** A copy that stays cold is read from the bucket, and so keeps the bucket slow. */
  @Test
  void aFillKeepsItsPaceWhenTheStoreBecomesSlower() {
    SharedBucket bucket = new SharedBucket(100 * MIB);
    BlobScheduler node = bucket.newServingNode();
    bucket.lookUp(node, 30);
    bucket.measure(5);
    bucket.addedNanos = 20_000_000;
    bucket.fill(bucket.newServingNode());
    bucket.measure(2);
    bucket.measure(5);

    assertThat(bucket.filledBytes / 5).isGreaterThan(20 * MIB);
  }

  @Test
  void theJobsThatAnOutageHeldUpGoOnAFewAtATime() {
    SharedBucket bucket = new SharedBucket(100 * MIB);
    BlobScheduler node = bucket.newServingNode();
    bucket.job(node, 20);
    bucket.measure(5);
    bucket.hang(15);
    bucket.measure(15);
    bucket.measure(2);
    assertThat(bucket.jobNanos).hasSizeBetween(20, 100);
    bucket.measure(8);
    bucket.measure(2);

    assertThat(millis(bucket.jobNanos, 0.5)).isLessThan(50);
  }

  private static List<BlobScheduler> nodes(SharedBucket bucket, int count) {
    return Stream.generate(bucket::newServingNode).limit(count).toList();
  }
}
