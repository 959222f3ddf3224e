package keystone.bulk.cluster;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.claim.Seals;
import keystone.model.io.ByteReader;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Peer;
import keystone.wire.directory.Seal;
import keystone.wire.directory.SealOrder;
import keystone.wire.directory.SealReply;
import keystone.wire.directory.SealRequest;
import org.junit.jupiter.api.Test;

/** A command that has uploaded everything throws that away only if something has failed. */
final class CommandSealerTest {
  private static final Address DIRECTORY = new Address("directory", 1);
  private static final SealOrder ORDER = new SealOrder(1, 0, 0, null);

  private final Simulation simulation = new Simulation(1);
  private final SimProcess command = simulation.newProcess("command");
  private final SimProcess leader = simulation.newProcess("directory");
  private Duration uploadTime = ofSeconds(90);
  private boolean refusing;

  private final BlobStore store =
      new ForwardingBlobStore(new MemoryBlobStore(Runnable::run)) {
        @Override
        public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
          CompletableFuture<Boolean> crossed = new CompletableFuture<>();
          command.schedule(uploadTime.toNanos(), () -> crossed.complete(true));
          return crossed.thenCompose(_ -> {
            if (refusing) {
              throw new BlobException(BlobException.Kind.UNAVAILABLE, "refused");
            }
            return super.put(name, content, priority);
          });
        }
      };

  @Test
  void itWaitsForAStoreThatIsOnlySlow() {
    CompletableFuture<Seal> sealed = start();

    simulation.runFor(ofMinutes(2));

    assertThat(sealed).isCompleted();
  }

  @Test
  void itGivesUpOnAStoreThatKeepsFailing() {
    uploadTime = ofSeconds(1);
    refusing = true;

    assertFailsAfterAMinute(start());
  }

  @Test
  void itGivesUpOnADirectoryThatHasFallenSilent() {
    CompletableFuture<Seal> sealed = start();
    simulation.runFor(ofSeconds(20));
    leader.pause();

    assertFailsAfterAMinute(sealed);
  }

  private void assertFailsAfterAMinute(CompletableFuture<Seal> sealed) {
    simulation.runFor(ofSeconds(59));
    assertThat(sealed).isNotDone();
    simulation.runFor(ofSeconds(3));
    assertThat(sealed).isCompletedExceptionally();
  }

  private CompletableFuture<Seal> start() {
    leader.listen(DIRECTORY, CommandSealerTest::answer);
    Seals seals = new Seals(command, store, 7, 0);
    return new CommandSealer(command, command, List.of(DIRECTORY), seals, CompletableFuture::allOf)
        .start();
  }

  private static void answer(Peer from, int tag, ByteReader body) {
    assertThat(tag).isEqualTo(SealRequest.TAG);
    SealRequest request = SealRequest.read(body);
    SealRequest.Written written = request.written();
    from.send(
        written == null
            ? new SealReply(request.asker(), 0, null, ORDER)
            : new SealReply(request.asker(), request.ticket(), ORDER.next(written.nonce()), null));
  }
}
