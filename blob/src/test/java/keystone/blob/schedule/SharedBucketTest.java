package keystone.blob.schedule;

import static keystone.blob.schedule.SharedBucket.millis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import keystone.blob.Priority;
import org.junit.jupiter.api.Test;

/** What nodes leave one another of an endpoint whose bandwidth none of them knows. */
final class SharedBucketTest {
  private static final long MIB = 1 << 20;

  /** The nodes that fill have no query that would tell them. */
  @Test
  void fillsTakeWhatOtherNodesLookupsLeaveAndNoMoreAsTimePasses() {
    SharedBucket bucket = new SharedBucket(100 * MIB);
    nodes(bucket, 12).forEach(node -> bucket.lookUp(node, 30));
    bucket.measure(5);
    double aloneMillis = millis(bucket.lookupNanos, 0.5);
    nodes(bucket, 6).forEach(bucket::fill);

    for (int seconds : List.of(15, 120, 15)) {
      bucket.measure(seconds);
      assertThat(millis(bucket.lookupNanos, 0.5)).isLessThan(aloneMillis + 12);
      assertThat(bucket.filledBytes / seconds).isGreaterThan(70 * MIB);
    }
  }

  @Test
  void spareCopiesUseAnIdleBucketAndGiveWayToOneThatIsServed() {
    SharedBucket bucket = new SharedBucket(50 * MIB);
    nodes(bucket, 3).forEach(node -> bucket.fill(node, Priority.SPARE));
    bucket.measure(15);
    bucket.measure(10);
    assertThat(bucket.spareBytes / 10).isGreaterThan(30 * MIB);
    bucket.fill(bucket.newServingNode());
    bucket.measure(5);
    bucket.measure(15);

    long servedBytes = bucket.filledBytes - bucket.spareBytes;
    assertThat(bucket.spareBytes / 3).isBetween(15 * MIB, servedBytes / 2);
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

  @Test
  void aQueueThatFillsHaveMadeCostsLookupsNoCopies() {
    SharedBucket bucket = new SharedBucket(100 * MIB);
    nodes(bucket, 12).forEach(node -> bucket.lookUp(node, 30));
    bucket.measure(5);
    nodes(bucket, 18).forEach(bucket::fill);
    bucket.measure(15);

    assertThat(millis(bucket.lookupNanos, 0.99)).isLessThan(90);
  }

  @Test
  void aFillNeverStopsAndRecoversOnceTheStoreHasProvedSlowerForGood() {
    SharedBucket bucket = new SharedBucket(100 * MIB);
    BlobScheduler node = bucket.newServingNode();
    bucket.lookUp(node, 30);
    bucket.measure(5);
    bucket.addedNanos = 20_000_000;
    bucket.fill(node);
    bucket.measure(5);
    assertThat(bucket.filledBytes / 5).isGreaterThan(4 * MIB);
    bucket.measure(25);
    bucket.measure(10);

    assertThat(bucket.filledBytes / 10).isGreaterThan(20 * MIB);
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
