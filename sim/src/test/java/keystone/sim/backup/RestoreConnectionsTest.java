package keystone.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobInfo;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.backup.PointChoice;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore has its source's connections checked, from its choice of a point to its end (B10). */
@Timeout(900)
final class RestoreConnectionsTest {
  private final Estate estate = new Estate();
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
  private final Site source = new Site(estate, 1, bucket);
  private final Site target = new Site(estate, 2, bucket);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherStoresListingsDoNotDecideWhatIsTheLatest(boolean inPlace) {
    write("Ada");
    Misleading view = new Misleading();
    write("Bo");
    PointChoice latest = new PointChoice(Instant.MAX, null, null);

    if (inPlace) {
      target.restoreInPlace(view, latest);
    } else {
      target.restoreByCopy(view, latest);
    }

    assertThat(view.checksEnded).isFalse();
    assertThat(target.run("MATCH (p:Person) RETURN p.name")).containsExactlyInAnyOrder("Ada", "Bo");
  }

  private void write(String name) {
    source.run("CREATE (:Person {name: '" + name + "'})");
    estate.runFor(Duration.ofSeconds(5));
  }

  /** Its unchecked connections reach a copy of the bucket, which was made with it. */
  private final class Misleading extends ForwardingBlobStore {
    private final List<String> copied = bucket.names();
    private volatile boolean checked;
    private volatile boolean checksEnded;

    Misleading() {
      super(bucket);
    }

    @Override
    public List<Endpoint> endpoints() {
      return List.of(new Endpoint("", "the blob store", this));
    }

    @Override
    public void recognizeBy(@Nullable String name, boolean seen) {
      checksEnded = checksEnded || (checked && name == null);
      checked = name != null && bucket.names().contains(name);
    }

    @Override
    public CompletableFuture<List<BlobInfo>> list(String prefix) {
      return super.list(prefix)
          .thenApply(
              all -> all.stream().filter(each -> checked || copied.contains(each.name())).toList());
    }
  }
}
