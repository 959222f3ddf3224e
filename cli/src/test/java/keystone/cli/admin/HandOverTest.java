package keystone.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.lease.Markers;
import keystone.blob.lease.Standing;
import keystone.store.history.HistoryLayout;
import keystone.wire.Address;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.OwnerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hand-over stops the copy that has the bucket, though no marker says which that is (B5). */
final class HandOverTest {
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
  private final Markers markers = new Markers(bucket, 7);
  private final OwnerRecord original = at("original", OwnerRecord.NONE).renewed(0, 1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void ifTheMarkerIsLost(int ownerEpochs) {
    OwnerRecord holder = handedOver(ownerEpochs);
    bucket.delete("0000000000000007/claim-0").join();

    assertIsStoppedByAnotherCopy(holder, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void ifALateWriteHasSetTheMarkerBack(int ownerEpochs) {
    OwnerRecord holder = handedOver(ownerEpochs);
    markers.write(original).join();

    assertIsStoppedByAnotherCopy(holder, false);
  }

  @Test
  void aMoveIsFollowedOnceTheBucketAnswers() {
    markers.write(original).join();
    OwnerRecord moved = at("copy", original);
    List<AdminCommand> commands = new ArrayList<>();
    BlobStore silent = failingReads(BlobException.Kind.UNAVAILABLE, () -> true);

    assertThat(new HandOver(7, moved, commands::add, silent).followMove())
        .hasValueSatisfying(why -> assertThat(why).contains("no answer"));
    assertThat(commands).isEmpty();

    assertThat(new HandOver(7, moved, commands::add, bucket).followMove()).isEmpty();
    assertThat(commands).singleElement().isInstanceOf(AdminCommand.TakeBucket.class);
  }

  @Test
  void renewalsBeforeASlowCommandsMarkersDoNotOutdateThem() {
    OwnerRecord renewed = original.renewed(1, 2).renewed(2, 3);
    markers.write(renewed).join();
    Iterator<OwnerRecord> answers = Stream.iterate(original, _ -> renewed).iterator();
    List<AdminCommand> commands = new ArrayList<>();

    new HandOver(7, original, answers::next, commands::add, bucket).run(false, Duration.ZERO);

    AdminCommand.TakeBucket taken = (AdminCommand.TakeBucket) commands.getFirst();
    assertThat(renewed.serial()).isEqualTo(original.serial() + 2);
    assertThat(
            markers
                .judge(renewed.takenOver(taken.ownerEpoch(), taken.token()))
                .join()
                .permitsWrites())
        .isTrue();
  }

  @Test
  void anEndpointThatThrottlesSevenInTenIsWaitedFor() {
    markers.write(original).join();
    AtomicInteger reads = new AtomicInteger();
    BlobStore throttling =
        failingReads(BlobException.Kind.THROTTLED, () -> reads.getAndIncrement() % 10 < 7);

    new HandOver(7, at("taker", original), _ -> {}, throttling).run(false, Duration.ZERO);

    assertThat(markers.judge(original).join().kind()).isEqualTo(Standing.Kind.HANDED_OVER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClusterThatHasAnHeirIsRefusedAndWritesNothing(boolean unmarked) {
    markers.write(original).join();
    recordHeir();
    List<String> before = List.copyOf(bucket.names());
    List<AdminCommand> commands = new ArrayList<>();

    assertThatThrownBy(
            () -> new HandOver(7, original, commands::add, bucket).run(unmarked, Duration.ZERO))
        .hasMessageContaining("0000000000000009");

    assertThat(commands).isEmpty();
    assertThat(bucket.names()).containsExactlyElementsOf(before);
  }

  @Test
  void soIsOneThatGainsAnHeirWhileItsMarkersAreWritten() {
    markers.write(original).join();
    List<AdminCommand> commands = new ArrayList<>();
    Supplier<OwnerRecord> latest =
        () -> {
          recordHeir();
          return original;
        };

    assertThatThrownBy(() ->
            new HandOver(7, original, latest, commands::add, bucket).run(false, Duration.ZERO))
        .hasMessageContaining("0000000000000009");

    assertThat(commands).isEmpty();
  }

  private void recordHeir() {
    bucket.put(HistoryLayout.heir(9, 7), ByteBuffer.allocate(1), Priority.DURABILITY).join();
  }

  private BlobStore failingReads(BlobException.Kind kind, BooleanSupplier fails) {
    return new ForwardingBlobStore(bucket) {
      @Override
      public CompletableFuture<byte[]> get(String name, long at, int length, Urgency urgency) {
        return fails.getAsBoolean()
            ? CompletableFuture.failedFuture(new BlobException(kind, "no answer"))
            : super.get(name, at, length, urgency);
      }

      @Override
      public List<Endpoint> endpoints() {
        return List.of(
            new Endpoint(bucket.endpoints().getFirst().bucket(), "the blob store", this));
      }
    };
  }

  private OwnerRecord handedOver(int ownerEpochs) {
    OwnerRecord holder = at("holder", original);
    for (int ownerEpoch = 1; ownerEpoch <= ownerEpochs; ownerEpoch++) {
      holder = holder.takenOver(ownerEpoch, ownerEpoch);
      markers.write(holder).join();
    }
    return holder;
  }

  private void assertIsStoppedByAnotherCopy(OwnerRecord holder, boolean unmarked) {
    new HandOver(7, at("taker", original), _ -> {}, bucket).run(unmarked, Duration.ZERO);

    assertThat(markers.judge(holder).join().kind()).isEqualTo(Standing.Kind.HANDED_OVER);
  }

  private static OwnerRecord at(String host, OwnerRecord ownerRecord) {
    return ownerRecord.locatedAt(List.of(new Address(host, 1)));
  }
}
