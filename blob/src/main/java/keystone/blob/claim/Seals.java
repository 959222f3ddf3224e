package keystone.blob.claim;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Retries;
import keystone.blob.Urgency;
import keystone.runtime.Loop;
import keystone.wire.directory.Seal;

/**
 * Reads and writes one endpoint's seals (B8). Each is an object of one byte, named {@code
 * <cluster>/claim-seal-<endpoint>-<tenure>-<number>-<nonce>}. Any thread may call.
 */
public final class Seals {
  private static final Pattern NAME =
      Pattern.compile(".*/claim-seal-\\d+-(\\d{1,9})-(\\d{1,18})-\\p{XDigit}{16}");

  private final Loop loop;
  private final BlobStore store;
  private final long clusterId;
  private final int endpoint;
  private final Urgency urgency;

  /** Makes one for a node, whose reads are as short as those of the marker. */
  public Seals(Loop loop, BlobStore store, long clusterId, int endpoint) {
    this(loop, store, clusterId, endpoint, Markers.PROMPT);
  }

  /**
   * Makes one for an endpoint.
   *
   * @param store sends every name there
   */
  public Seals(Loop loop, BlobStore store, long clusterId, int endpoint, Urgency urgency) {
    this.urgency = urgency;
    this.loop = loop;
    this.store = store;
    this.clusterId = clusterId;
    this.endpoint = endpoint;
  }

  public static boolean isSeal(String name) {
    return NAME.matcher(name).matches();
  }

  public String nameOf(Seal seal) {
    return prefix() + seal.tenure() + "-" + seal.number() + "-%016x".formatted(seal.nonce());
  }

  /** The future fails if the endpoint does not answer. */
  public CompletableFuture<Boolean> has(Seal seal) {
    return Markers.found(Retries.ifThrottled(loop, () -> store.get(nameOf(seal), 0, 1, urgency)))
        .thenApply(Optional::isPresent);
  }

  /** The future fails unless the endpoint has it. */
  public CompletableFuture<Void> require(Seal seal) {
    return has(seal)
        .thenAccept(has -> {
          if (!has) {
            throw new BlobException(
                BlobException.Kind.UNAVAILABLE,
                "the bucket lacks " + nameOf(seal) + ", so another must have taken its place");
          }
        });
  }

  /** The names of those that came before a seal, or lost to it, by a listing of all endpoints. */
  public CompletableFuture<List<String>> before(Seal seal, BlobStore all) {
    return all.list(prefix())
        .thenApply(
            found -> found.stream().map(BlobInfo::name).filter(at -> isBefore(at, seal)).toList());
  }

  public CompletableFuture<Void> delete(String name) {
    return store.delete(name);
  }

  CompletableFuture<Void> write(Seal seal) {
    return store.put(nameOf(seal), ByteBuffer.allocate(1), Priority.DURABILITY);
  }

  long clusterId() {
    return clusterId;
  }

  int endpoint() {
    return endpoint;
  }

  private boolean isBefore(String name, Seal seal) {
    Matcher fields = NAME.matcher(name);
    if (!fields.matches() || name.equals(nameOf(seal))) {
      return false;
    }
    int tenure = Integer.parseInt(fields.group(1));
    return tenure < seal.tenure()
        || (tenure == seal.tenure() && Long.parseLong(fields.group(2)) <= seal.number());
  }

  private String prefix() {
    return Markers.folderOf(clusterId) + "claim-seal-" + endpoint + "-";
  }
}
