package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.Urgency;
import keystone.blob.lease.Markers;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks of the bucket are few, and fewer when it throttles them (B2, B6). */
final class BucketRequestsTest {
  /** Small logs, with the usual times. */
  private static final NodeSettings SETTINGS =
      new NodeSettings(
          256 << 10,
          1 << 10,
          64 << 10,
          1 << 10,
          Duration.ofMillis(500),
          Duration.ofSeconds(30),
          Duration.ofSeconds(30));

  /** Reads of markers and their like, and of single bytes, by machine. */
  private final Map<String, Integer> checks = new HashMap<>();

  private Predicate<String> throttles = _ -> false;
  private double tokens;
  private long refilledAtNanos;

  @Test
  void noNodeChecksAnEndpointMoreThanOnceASecond() {
    SimCluster cluster = start(3, 1);
    new Ledger(cluster).write(100);
    cluster.runFor(5_000);

    assertThat(checksInAMinute(cluster)).hasSize(3).allMatch(count -> count <= 60);
  }

  /** At this rate 1,000 nodes make under 600 a second, on any number of endpoints. */
  @ParameterizedTest
  @CsvSource({"1, 0.55", "12, 0.7"})
  void inALargeClusterEachChecksLessHoweverManyEndpointsThereAre(int endpoints, double aSecond) {
    SimCluster cluster = start(40, endpoints);
    new Ledger(cluster).write(100);
    cluster.runFor(30_000);

    int all = checksInAMinute(cluster).stream().mapToInt(Integer::intValue).sum();
    assertThat(all / 60.0 / 40).isLessThan(aSecond);
    assertThat(cluster.machines).allMatch(machine -> cluster.bucketOf(machine.node).proven());
  }

  @Test
  void whatOneNodeFindsAtOneEndpointSoonStopsThemAll() {
    SimCluster cluster = start(40, 12);
    cluster.blobs.delete("%016x/claim-5".formatted(cluster.image().clusterId()));
    cluster.runFor(12_000);

    assertThat(cluster.machines).noneMatch(machine -> cluster.bucketOf(machine.node).proven());
  }

  @Test
  void aBucketThatThrottlesEverythingIsAskedLessAndIsUsedAgainAfterwards() {
    SimCluster cluster = start(3, 1);
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(4);
    cluster.runFor(5_000);
    throttles = _ -> true;
    cluster.runFor(30_000);
    assertThat(checksInAMinute(cluster)).hasSize(3).allMatch(count -> count <= 60);

    throttles = _ -> false;
    cluster.runFor(10_000);
    assertWritesGoOn(cluster, ledger);
  }

  @Test
  void flushesGoOnWhileEveryOtherCheckIsThrottled() {
    SimCluster cluster = start(3, 1);
    throttles = _ -> cluster.simulation.random().nextBoolean();
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(4);
    cluster.runFor(10_000);

    assertWritesGoOn(cluster, ledger);
  }

  @Test
  void underACapOnTheMarkersPrefixFlushesGoOnAndTheDemandEndsWithThem() {
    SimCluster cluster = start(6, 1);
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(4);
    cluster.runFor(5_000);
    throttles = name -> Markers.isMarkerOrVote(name) && !takeToken(cluster, 55);
    cluster.runFor(20_000);
    assertWritesGoOn(cluster, ledger);
    ledger.stopWriting();
    cluster.runFor(10_000);

    assertThat(checksInAMinute(cluster)).allMatch(count -> count <= 60);
    ledger.checkAll();
  }

  @Test
  void onlyTheFirstRoundOfTheAuditIsHurried() {
    SimCluster cluster = start(3, 1);
    new Ledger(cluster).write(300);
    cluster.runFor(120_000);
    List<String> objects = cluster.objects();
    Map<String, Integer> reads = new HashMap<>();
    throttles = name -> objects.contains(name) && reads.merge(name, 1, Integer::sum) < 0;
    cluster.runFor(120_000);
    assertThat(reads.values().stream().mapToInt(Integer::intValue).sum()).isBetween(3, 15);

    cluster.machines.forEach(SimCluster.Machine::restart);
    reads.clear();
    cluster.runFor(60_000);
    assertThat(reads)
        .containsKeys(cluster.objects().stream().filter(objects::contains).toArray(String[]::new));
  }

  private static void assertWritesGoOn(SimCluster cluster, Ledger ledger) {
    long committed = ledger.committed();
    cluster.runFor(5_000);
    assertThat(ledger.committed() - committed).isGreaterThan(100);
  }

  private boolean takeToken(SimCluster cluster, int aSecond) {
    long now = cluster.directoryProcess.nowNanos();
    tokens = Math.clamp(tokens + (now - refilledAtNanos) / 1e9 * aSecond, 0, aSecond);
    refilledAtNanos = now;
    boolean taken = tokens >= 1;
    tokens -= taken ? 1 : 0;
    return taken;
  }

  private List<Integer> checksInAMinute(SimCluster cluster) {
    checks.clear();
    cluster.runFor(60_000);
    return List.copyOf(checks.values());
  }

  private SimCluster start(int nodes, int endpoints) {
    SimCluster cluster =
        new SimCluster(
            1,
            nodes,
            8,
            SETTINGS,
            machines ->
                machines.forEach(machine -> {
                  machine.blobLayers = (store, _) -> new Metered(store, machine.name, endpoints);
                  machine.restart();
                }));
    cluster.settle();
    cluster.runFor(3_000);
    return cluster;
  }

  private final class Metered extends Origin {
    private final String machine;
    private final int endpoints;

    Metered(BlobStore store, String machine, int endpoints) {
      super(store);
      this.machine = machine;
      this.endpoints = endpoints;
    }

    @Override
    public List<Endpoint> endpoints() {
      return IntStream.range(0, endpoints)
          .mapToObj(at -> new Endpoint("", "e" + at, this))
          .toList();
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
      if (length == 1 || Markers.isMarkerOrVote(name)) {
        checks.merge(machine, 1, Integer::sum);
        if (throttles.test(name)) {
          return CompletableFuture.failedFuture(
              new BlobException(BlobException.Kind.THROTTLED, "slow down"));
        }
      }
      return super.get(name, offset, length, urgency);
    }
  }
}
