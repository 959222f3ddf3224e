package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.SimulatedLink;
import keystone.blob.Urgency;
import keystone.runtime.Loop;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

/** A command waits for the second of two endpoints while it is slow, but not once it is silent. */
final class CommandPatienceTest {
  private static final long NEVER_MILLIS = Duration.ofDays(1).toMillis();
  private static final List<String> NAMES =
      IntStream.range(0, 1000)
          .mapToObj(number -> "data/" + number)
          .filter(name -> Endpoint.indexOf(name, 2) == 1)
          .limit(64)
          .toList();
  private static final String NAME = NAMES.getFirst();

  private final Simulation simulation = new Simulation(1);
  private final Loop loop = simulation.newProcess("command");
  private final MemoryBlobStore objects = new MemoryBlobStore(loop);
  private final BlobStore link = new Link();
  private final BlobStore copying =
      new WatchedStore(BlobScheduler.forFixedNames(link, loop), link, loop);
  private final BlobStore uploading =
      new WatchedStore(new PacedUploads(link, loop, loop), link, loop);
  private long latencyMillis = 20;
  private long bytesPerMilli = 1 << 30;
  private long uploadDelayMillis;
  private long linkFreeAtMillis;
  private long longestPutMillis;

  @Test
  void everyKindOfRequestFailsAfterHalfAMinuteOfSilence() {
    latencyMillis = NEVER_MILLIS;
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (BlobStore store : List.of(copying, uploading, copying.endpoints().getLast().store())) {
      requests.addAll(putAll(store, 1 << 20));
      NAMES.forEach(name -> requests.add(store.get(name, 0, 2 << 20, Urgency.DURABILITY)));
      BlobUpload upload = store.upload(NAME, Priority.DURABILITY);
      upload.write(ByteBuffer.allocate(1));
      requests.addAll(List.of(store.list(""), store.delete(NAME), upload.finish()));
    }

    simulation.runFor(Duration.ofSeconds(29));
    assertThat(requests).noneMatch(CompletableFuture::isDone);
    simulation.runFor(Duration.ofSeconds(2));

    requests.add(copying.delete(NAME));
    for (CompletableFuture<?> request : requests) {
      assertThat(request.exceptionNow()).hasMessageContaining("second has not answered for 30 s");
    }
  }

  @Test
  void queuedReadsFailWithTheFirstThatIsTriedInVain() {
    // Its probes are answered, so the watch does not end the reads.
    SimulatedLink failing = new SimulatedLink(objects, loop);
    failing.failure = BlobException.Kind.THROTTLED;
    BlobStore largeReadsFail =
        new ForwardingBlobStore(failing) {
          @Override
          public List<Endpoint> endpoints() {
            return objects.endpoints();
          }
        };
    BlobStore store =
        new WatchedStore(BlobScheduler.forFixedNames(largeReadsFail, loop), objects, loop);
    List<CompletableFuture<byte[]>> reads =
        NAMES.stream().map(name -> store.get(name, 0, 2 << 20, Urgency.DURABILITY)).toList();

    simulation.runFor(Duration.ofSeconds(32));

    assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void uploadsThatHangFailAfterHalfAMinuteThoughReadsAreAnswered() {
    uploadDelayMillis = NEVER_MILLIS;
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (BlobStore store : List.of(copying, uploading, copying.endpoints().getLast().store())) {
      requests.addAll(putAll(store, 1 << 20));
      BlobUpload upload = store.upload(NAME, Priority.DURABILITY);
      requests.addAll(List.of(upload.write(ByteBuffer.allocate(1)), upload.abort()));
    }

    simulation.runFor(Duration.ofSeconds(29));
    assertThat(requests).noneMatch(CompletableFuture::isDone);
    simulation.runFor(Duration.ofSeconds(2));

    for (CompletableFuture<?> request : requests) {
      assertThat(request.exceptionNow())
          .hasMessageContaining("second has taken no upload for 30 s");
    }
    CompletableFuture<Void> tidying = copying.delete(NAME);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(tidying).isCompleted();
  }

  @Test
  void anUploadOfMinutesIsWaitedForAndItsProbesStoreNothing() {
    bytesPerMilli = 20;
    CompletableFuture<Void> put =
        uploading.put(NAME, ByteBuffer.allocate(4 << 20), Priority.DURABILITY);

    simulation.runFor(Duration.ofMinutes(4));

    assertThat(put).isCompleted();
    assertThat(objects.names()).containsExactly(NAME);
  }

  @Test
  void anUploadOutlastsASilenceOfNearlyHalfAMinute() {
    latencyMillis = 40_000;
    CompletableFuture<Void> put = uploading.put(NAME, ByteBuffer.allocate(1), Priority.DURABILITY);
    simulation.runFor(Duration.ofSeconds(27));
    latencyMillis = 20;

    simulation.runFor(Duration.ofSeconds(14));

    assertThat(put).isCompleted();
  }

  @Test
  void aSlowEndpointIsWaitedFor() {
    latencyMillis = 10_000;
    bytesPerMilli = 1;
    List<CompletableFuture<Void>> puts = putAll(copying, 10_000);

    simulation.runFor(Duration.ofMinutes(15));

    assertThat(puts).allSatisfy(put -> assertThat(put).isCompleted());
  }

  @Test
  void anUploadThatLostAPartToSilenceIsNotFinishedWithoutIt() {
    latencyMillis = NEVER_MILLIS;
    uploading.delete(NAME);
    simulation.runFor(Duration.ofSeconds(31));
    BlobUpload upload = uploading.upload(NAME, Priority.DURABILITY);
    upload.write(ByteBuffer.allocate(BlobUpload.MIN_PART_BYTES));
    latencyMillis = 20;
    simulation.runFor(Duration.ofSeconds(2));

    CompletableFuture<Void> last = upload.write(ByteBuffer.allocate(1));
    CompletableFuture<Void> finished = upload.finish();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(last).isCompleted();
    assertThat(finished).isCompletedExceptionally();
    assertThat(objects.names()).isEmpty();
  }

  @Test
  void uploadsFillASlowLinkAndEachEndsInTime() {
    bytesPerMilli = 400;
    List<CompletableFuture<Void>> puts = putAll(uploading, 550_000);

    simulation.runFor(Duration.ofSeconds(89));

    assertThat(puts).allSatisfy(put -> assertThat(put).isCompleted());
    assertThat(longestPutMillis).isLessThan(15_000);
  }

  @Test
  void aFastLinkSoonCarriesThemAllAtOnce() {
    List<CompletableFuture<Void>> puts = putAll(uploading, 550_000);

    simulation.runFor(Duration.ofMillis(6 * latencyMillis));

    assertThat(puts).allSatisfy(put -> assertThat(put).isCompleted());
  }

  private static List<CompletableFuture<Void>> putAll(BlobStore store, int sizeBytes) {
    ByteBuffer body = ByteBuffer.allocate(sizeBytes);
    return NAMES.stream().map(name -> store.put(name, body, Priority.DURABILITY)).toList();
  }

  private final class Link extends ForwardingBlobStore {
    Link() {
      super(objects);
    }

    @Override
    public List<Endpoint> endpoints() {
      return List.of(new Endpoint("b", "first", objects), new Endpoint("b", "second", this));
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
      boolean late = latencyMillis > urgency.timeoutMillis();
      return after(Math.min(latencyMillis, urgency.timeoutMillis()))
          .thenCompose(_ ->
              late
                  ? CompletableFuture.failedFuture(
                      new BlobException(BlobException.Kind.TIMED_OUT, "late"))
                  : super.get(name, offset, length, urgency));
    }

    @Override
    public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
      long nowMillis = Duration.ofNanos(simulation.nowNanos()).toMillis();
      linkFreeAtMillis =
          Math.max(linkFreeAtMillis, nowMillis) + content.remaining() / bytesPerMilli;
      long millis = linkFreeAtMillis - nowMillis + latencyMillis + uploadDelayMillis;
      longestPutMillis = Math.max(longestPutMillis, millis);
      return after(millis).thenCompose(_ -> super.put(name, content, priority));
    }

    @Override
    public BlobUpload upload(String name, Priority priority) {
      return new QueuedUpload(
          super.upload(name, priority),
          (_, part) -> after(latencyMillis + uploadDelayMillis).thenCompose(_ -> part.get()));
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
      return after(latencyMillis).thenCompose(_ -> super.delete(name));
    }

    @Override
    public CompletableFuture<List<BlobInfo>> list(String prefix) {
      return after(latencyMillis).thenCompose(_ -> super.list(prefix));
    }

    private CompletableFuture<Boolean> after(long millis) {
      CompletableFuture<Boolean> due = new CompletableFuture<>();
      loop.schedule(MILLISECONDS.toNanos(millis), () -> due.complete(true));
      return due;
    }
  }
}
