package keystone.blob.schedule;

import static keystone.blob.BlobStoreContract.failureOf;
import static keystone.blob.BlobStoreContract.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keystone.blob.BlobException.Kind;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.SimulatedLink;
import keystone.blob.Urgency;
import keystone.runtime.Loop;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The scheduler on a simulated clock, so that its times are exact. */
class BlobSchedulerTest {
  private static final int PAGE = 8 << 10;
  private static final int OBJECTS = 2000;
  private static final long MILLI = 1_000_000;
  private static final Urgency QUERY = Urgency.query(30_000);
  private static final byte[] CONTENT = randomBytes(1 << 20);

  private final Simulation simulation = new Simulation(1);
  private final Loop loop = simulation.newProcess("node");
  private final MemoryBlobStore objects = new MemoryBlobStore(Runnable::run);
  private final SimulatedLink link =
      new SimulatedLink(
          new ForwardingBlobStore(objects) {
            @Override
            public CompletableFuture<byte[]> get(String name, long at, int length, Urgency u) {
              return super.get(name.equals("absent") ? name : "content", at, length, u);
            }
          },
          loop);
  private final BlobScheduler scheduler = new BlobScheduler(link, loop);

  @BeforeEach
  void store() {
    objects.put("content", ByteBuffer.wrap(CONTENT), Priority.BACKGROUND);
  }

  @Test
  void sharesAndMergesReadsOfNearbyRanges() {
    scheduler.setBytesPerSecond(1 << 20);
    scheduler.get("first", 0, 200_000, QUERY);
    simulation.runFor(Duration.ofMillis(1));
    int[] offsets = {9000, 9000, 0, 17_500, 500_000};
    List<CompletableFuture<byte[]>> reads =
        Arrays.stream(offsets).mapToObj(at -> scheduler.get("a", at, PAGE, QUERY)).toList();
    scheduler.get("first", 5, 10, QUERY);
    simulation.runFor(Duration.ofSeconds(1));
    for (int i = 0; i < offsets.length; i++) {
      assertThat(reads.get(i)).isCompletedWithValueMatching(expected(offsets[i]));
    }
    assertThat(link.gets).isEqualTo(3);
  }

  @Test
  void aReadPastTheEndFailsAloneAndAMissingObjectAtOnce() {
    int last = CONTENT.length - PAGE;
    CompletableFuture<byte[]> good = scheduler.get("a", last, PAGE, QUERY);
    CompletableFuture<byte[]> bad = scheduler.get("a", last + 1, PAGE, QUERY);
    CompletableFuture<byte[]> absent = scheduler.get("absent", 0, 1, QUERY);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(good).isCompletedWithValueMatching(expected(last));
    assertThat(failureNow(bad)).isEqualTo(Kind.TRUNCATED);
    assertThat(failureNow(absent)).isEqualTo(Kind.MISSING);
  }

  @Test
  void backsOffThroughAnOutageAndGivesUpOnQueriesFirst() {
    link.failure = Kind.THROTTLED;
    CompletableFuture<byte[]> hurried = scheduler.get("a", 0, PAGE, Urgency.query(100));
    CompletableFuture<byte[]> query = scheduler.get("b", 0, PAGE, QUERY);
    CompletableFuture<byte[]> recovery = scheduler.get("c", 0, PAGE, Urgency.DURABILITY);
    simulation.runFor(Duration.ofMillis(120));
    assertThat(failureNow(hurried)).isEqualTo(Kind.TIMED_OUT);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(failureNow(query)).isEqualTo(Kind.UNAVAILABLE);
    CompletableFuture<byte[]> later = scheduler.get("d", 0, PAGE, QUERY);
    simulation.runFor(Duration.ofMillis(200));
    assertThat(failureNow(later)).as("once the outage is known").isEqualTo(Kind.UNAVAILABLE);
    assertThat(link.gets).isLessThan(40);
    link.failure = null;
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(recovery).isCompletedWithValueMatching(expected(0));
  }

  @Test
  void neverSendsWhatWasCancelledWhileQueued() {
    scheduler.get("first", 0, 1 << 20, QUERY);
    CompletableFuture<byte[]> queued = scheduler.get("second", 0, PAGE, QUERY);
    simulation.runFor(Duration.ofMillis(2));
    queued.cancel(false);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(link.gets).isEqualTo(1);
  }

  @Test
  void hedgingCutsTheTailForFewExtraRequests() {
    link.latencyNanos = () -> (long) (25 * MILLI * Math.exp(0.674 * loop.random().nextGaussian()));
    List<Long> latencies = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      long startNanos = loop.nowNanos();
      scheduler
          .get("o" + i, 0, PAGE, QUERY)
          .thenRun(() -> latencies.add(loop.nowNanos() - startNanos));
      simulation.runFor(Duration.ofMillis(2));
    }
    simulation.runFor(Duration.ofSeconds(2));
    latencies.sort(null);
    assertThat(latencies.get(9900)).isLessThan(100 * MILLI);
    assertThat(link.gets).isBetween(10_300L, 11_500L);
  }

  /** Three nodes demand five times what the link can carry. */
  @Test
  void lookupsStayQuickInAStorm() {
    link.latencyNanos = () -> (long) (25 * MILLI * Math.exp(0.674 * loop.random().nextGaussian()));
    link.bytesPerSecond = 40 << 20;
    List<BlobScheduler> nodes =
        List.of(scheduler, new BlobScheduler(link, loop), new BlobScheduler(link, loop));
    List<Long> latencies = new ArrayList<>();
    List<CompletableFuture<byte[]>> storm = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      long startNanos = loop.nowNanos();
      BlobScheduler node = nodes.get(i % nodes.size());
      node.get("lookup" + i, 0, PAGE / 2, new Urgency(Priority.LOOKUP, 5000))
          .thenRun(() -> latencies.add(loop.nowNanos() - startNanos));
      for (int read = 0; i >= 1000 && read < 100; read++) {
        storm.add(node.get(i + "/" + read, 0, PAGE / 2, QUERY));
      }
      simulation.runFor(Duration.ofMillis(2));
    }
    long stormBytes = succeeded(storm) * PAGE / 2;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(latencies).hasSize(5000);
    List<Long> inStorm = latencies.stream().skip(1000).sorted().toList();
    assertThat(stormBytes).isGreaterThan(8 * link.bytesPerSecond * 7 / 10);
    assertThat(inStorm.get(inStorm.size() * 95 / 100)).isLessThan(42 * MILLI);
  }

  @Test
  void oneOverloadedNodeUsesMostOfAWideLink() {
    link.latencyNanos = () -> (long) (25 * MILLI * Math.exp(0.674 * loop.random().nextGaussian()));
    link.bytesPerSecond = 100 << 20;
    for (int i = 0; i < 1000; i++) {
      scheduler.get("idle" + i, 0, PAGE, QUERY);
      simulation.runFor(Duration.ofMillis(20));
    }
    long bytesBefore = link.bytes;
    for (int i = 0; i < 1000; i++) {
      readPages("storm" + i, 150, QUERY);
      simulation.runFor(Duration.ofMillis(5));
    }
    assertThat(link.bytes - bytesBefore).isGreaterThan(5 * link.bytesPerSecond * 7 / 10);
  }

  @Test
  void aLargeQueryOnANarrowLinkDoesNotHoldUpLookups() {
    link.bytesPerSecond = 20 << 20;
    List<Long> latencies = new ArrayList<>();
    List<CompletableFuture<byte[]>> large = List.of();
    for (int i = 0; i < 300; i++) {
      long startNanos = loop.nowNanos();
      scheduler
          .get("lookup" + i, 0, PAGE, new Urgency(Priority.LOOKUP, 5000))
          .thenRun(() -> latencies.add(loop.nowNanos() - startNanos));
      large = i == 100 ? readPages("large", 200, QUERY) : large;
      simulation.runFor(Duration.ofMillis(10));
    }
    assertThat(succeeded(large)).isEqualTo(200);
    assertThat(latencies).allMatch(nanos -> nanos < 35 * MILLI);
  }

  @Test
  void keepsToABudgetAndStarvesNoPriority() {
    scheduler.setBytesPerSecond(1 << 20);
    List<List<CompletableFuture<byte[]>>> reads =
        List.of(QUERY, Urgency.DURABILITY, Urgency.BACKGROUND).stream()
            .map(urgency -> readPages(urgency.priority().name(), OBJECTS, urgency))
            .toList();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(link.bytes).isBetween(9L << 20, 11L << 20);
    List<Long> done = reads.stream().map(BlobSchedulerTest::succeeded).toList();
    assertThat(done.get(0)).isGreaterThan(3 * done.get(1));
    assertThat(done.get(1)).isGreaterThan(3 * done.get(2));
    assertThat(done.get(2)).isPositive();
  }

  @Test
  void oneQueryOfAnySizeFinishes() {
    link.bytesPerSecond = 2 << 20;
    List<CompletableFuture<byte[]>> reads = readPages("big", OBJECTS, QUERY);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(succeeded(reads)).isEqualTo(OBJECTS);
  }

  /** Twenty times more three-hop traversals are asked for than the link can carry. */
  @Test
  void inAStormMostBandwidthGoesToQueriesThatAreAnswered() {
    link.bytesPerSecond = 10 << 20;
    List<CompletableFuture<?>> traversals = new ArrayList<>();
    long[] slowestNanos = {0};
    CompletableFuture<byte[]> flush = CompletableFuture.completedFuture(CONTENT);
    for (int i = 0; i < 3000; i++) {
      long startNanos = loop.nowNanos();
      traversals.add(
          traverse("t" + i, startNanos, 1, 9, 70)
              .whenComplete((_, _) ->
                  slowestNanos[0] = Math.max(slowestNanos[0], loop.nowNanos() - startNanos)));
      flush = i == 1500 ? scheduler.get("recovery", 0, 1 << 20, Urgency.DURABILITY) : flush;
      simulation.runFor(Duration.ofMillis(3));
    }
    assertThat(flush).isCompleted();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(traversals).allMatch(CompletableFuture::isDone);
    assertThat(traversals.stream().filter(CompletableFuture::isCompletedExceptionally))
        .allMatch(refused -> failureOf(refused) == Kind.THROTTLED);
    assertThat(succeeded(traversals) * 80 * PAGE).isGreaterThan(9 * link.bytesPerSecond * 7 / 10);
    assertThat(slowestNanos[0]).isLessThan(2500 * MILLI);
    CompletableFuture<?> afterwards = traverse("after", loop.nowNanos(), 1, 9, 70);
    simulation.runFor(Duration.ofMillis(250));
    assertThat(afterwards).isCompleted();
  }

  private CompletableFuture<?> traverse(String name, long startNanos, int... hops) {
    if (hops.length == 0) {
      return CompletableFuture.completedFuture(true);
    }
    Urgency left = Urgency.query(30_000 - (loop.nowNanos() - startNanos) / MILLI);
    return CompletableFuture.allOf(
            readPages(name + "/" + hops.length, hops[0], left).toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> traverse(name, startNanos, Arrays.copyOfRange(hops, 1, hops.length)));
  }

  private List<CompletableFuture<byte[]>> readPages(String prefix, int count, Urgency urgency) {
    return IntStream.range(0, count)
        .mapToObj(i -> scheduler.get(prefix + "/" + i, 0, PAGE, urgency))
        .toList();
  }

  private static Predicate<byte[]> expected(int offset) {
    return bytes -> Arrays.equals(bytes, Arrays.copyOfRange(CONTENT, offset, offset + PAGE));
  }

  private static Kind failureNow(CompletableFuture<?> read) {
    assertThat(read).isDone();
    return failureOf(read);
  }

  private static long succeeded(List<? extends CompletableFuture<?>> reads) {
    return reads.stream().filter(read -> read.isDone() && !read.isCompletedExceptionally()).count();
  }
}
