package keystone.bulk.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.lease.Barriers;
import keystone.blob.lease.Markers;
import keystone.model.io.ByteReader;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Peer;
import keystone.wire.directory.BarrierOrder;
import keystone.wire.directory.BarrierReply;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.OwnerRecord;
import org.junit.jupiter.api.Test;

/** A command refuses a bucket, or throws its uploads away, only if something has failed. */
final class CommandLeaseTest {
  private static final Address DIRECTORY = new Address("directory", 1);

  private final Simulation simulation = new Simulation(1);
  private final SimProcess command = simulation.newProcess("command");
  private final SimProcess leader = simulation.newProcess("directory");
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
  private final Markers markers = new Markers(bucket, 7);
  private OwnerRecord ownerRecord = OwnerRecord.NONE.locatedAt(List.of(DIRECTORY)).renewed(0, 1);
  private Duration readTime = Duration.ZERO;
  private Duration uploadTime = Duration.ZERO;
  private Duration directoryTime = Duration.ZERO;
  private boolean refusing;

  private final BlobStore store =
      new ForwardingBlobStore(bucket) {
        @Override
        public List<Endpoint> endpoints() {
          return List.of(new Endpoint("", "the blob store", this));
        }

        @Override
        public CompletableFuture<byte[]> get(
            String name, long offset, int length, Urgency urgency) {
          return readTime.toMillis() > urgency.timeoutMillis()
              ? after(ofMillis(urgency.timeoutMillis())).thenCompose(_ -> failure())
              : after(readTime).thenCompose(_ -> super.get(name, offset, length, urgency));
        }

        @Override
        public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
          return after(uploadTime)
              .thenCompose(_ -> refusing ? failure() : super.put(name, content, priority));
        }
      };

  CommandLeaseTest() {
    markers.write(ownerRecord).join();
  }

  @Test
  void renewalsDuringSlowReadingsAreNotARivals() {
    readTime = ofMillis(2100);
    directoryTime = ofMillis(2100);
    CompletableFuture<Void> held = start(0);
    for (int renewal = 0; renewal < 3; renewal++) {
      ownerRecord = ownerRecord.renewed(ownerRecord.serial(), ownerRecord.serial() + 1);
      markers.write(ownerRecord).join();
      simulation.runFor(ofMillis(2100));
    }
    simulation.runFor(ofSeconds(20));

    assertThat(held).isCompleted();
  }

  @Test
  void aMarkerThatStaysAheadIsARivals() {
    markers.write(ownerRecord.renewed(1, 2)).join();
    CompletableFuture<Void> held = start(0);
    simulation.runFor(ofSeconds(5));

    assertThatThrownBy(() -> held.getNow(null)).hasMessageContaining("another or a later copy");
  }

  @Test
  void aReadingThatQueuesBehindOthersUploadsIsWaitedFor() {
    readTime = ofSeconds(16);
    CompletableFuture<Void> held = start(0);
    simulation.runFor(ofSeconds(35));

    assertThat(held).isCompleted();
  }

  @Test
  void aBucketThatDoesNotAnswerIsGivenUpAfterHalfAMinute() {
    readTime = ofMinutes(5);
    CompletableFuture<Void> held = start(0);
    simulation.runFor(ofSeconds(29));
    assertThat(held).isNotDone();
    simulation.runFor(ofSeconds(2));

    assertThatThrownBy(() -> held.getNow(null))
        .hasMessageContaining("cannot read the bucket's marker");
  }

  @Test
  void itWaitsForAStoreThatIsOnlySlow() {
    uploadTime = ofSeconds(90);
    CompletableFuture<Void> confirmed = start(1);
    simulation.runFor(ofMinutes(2));

    assertThat(confirmed).isCompleted();
  }

  @Test
  void itGivesUpOnAStoreThatKeepsFailing() {
    uploadTime = ofSeconds(1);
    refusing = true;

    assertFailsAfterAMinute(start(1));
  }

  @Test
  void itGivesUpOnADirectoryThatHasFallenSilent() {
    uploadTime = ofSeconds(90);
    CompletableFuture<Void> confirmed = start(1);
    simulation.runFor(ofSeconds(20));
    leader.pause();

    assertFailsAfterAMinute(confirmed);
  }

  @Test
  void readingManyUploadsBackMayOutlastTheirBarrier() {
    readTime = ofSeconds(1);
    CompletableFuture<Void> confirmed = start(2000);
    simulation.runFor(ofSeconds(40));
    assertThat(confirmed).isNotDone();
    bucket.names().stream().filter(Barriers::isBarrier).forEach(bucket::delete);
    simulation.runFor(ofMinutes(2));

    assertThat(confirmed).isCompleted();
  }

  @Test
  void theLastOfManyUploadsIsMissed() {
    CompletableFuture<Void> confirmed = start(200);
    bucket.delete("upload-199");
    simulation.runFor(ofSeconds(1));

    assertThatThrownBy(() -> confirmed.getNow(null)).hasMessageContaining("lacks upload-199");
  }

  private void assertFailsAfterAMinute(CompletableFuture<Void> confirmed) {
    simulation.runFor(ofSeconds(59));
    assertThat(confirmed).isNotDone();
    simulation.runFor(ofSeconds(3));
    assertThat(confirmed).isCompletedExceptionally();
  }

  private CompletableFuture<Void> start(int uploads) {
    List<String> names = IntStream.range(0, uploads).mapToObj(at -> "upload-" + at).toList();
    names.forEach(name -> bucket.put(name, ByteBuffer.allocate(1), Priority.BACKGROUND));
    leader.listen(DIRECTORY, CommandLeaseTest::answer);
    return new CommandLease(command, command, List.of(DIRECTORY), store, 7, this::askDirectory)
        .start(ownerRecord, names);
  }

  private CompletableFuture<OwnerRecord> askDirectory() {
    OwnerRecord asked = ownerRecord;
    return after(directoryTime).thenApply(_ -> asked);
  }

  private CompletableFuture<?> after(Duration time) {
    CompletableFuture<Boolean> later = new CompletableFuture<>();
    command.schedule(time.toNanos(), () -> later.complete(true));
    return later;
  }

  private static <T> CompletableFuture<T> failure() {
    return CompletableFuture.failedFuture(
        new BlobException(BlobException.Kind.UNAVAILABLE, "refused"));
  }

  private static void answer(Peer from, int tag, ByteReader body) {
    assertThat(tag).isEqualTo(BarrierRequest.TAG);
    BarrierRequest request = BarrierRequest.read(body);
    BarrierOrder order = new BarrierOrder(request.ticket(), 0, 0, null);
    BarrierRequest.Written written = request.written();
    from.send(
        written == null || written.order() != order.id()
            ? new BarrierReply(request.asker(), 0, null, order)
            : new BarrierReply(
                request.asker(), request.ticket(), order.next(written.nonce()), null));
  }
}
