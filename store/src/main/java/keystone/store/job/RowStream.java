package keystone.store.job;

import java.util.List;
import java.util.concurrent.CompletionException;
import keystone.blob.Urgency;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.runtime.Fiber;
import keystone.store.memory.Visibility;
import keystone.store.partition.PartitionView;
import keystone.store.read.RowResolver;
import keystone.store.segment.VertexKey;
import keystone.store.tier.Fetches;
import keystone.store.tier.Tiers;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows of some vertices at a version, one at a time. Those that need a cold segment are
 * fetched in rounds of a bounded size. Call it on a fiber.
 */
final class RowStream {
  private static final int VERTICES_PER_ROUND = 512;
  static final long BYTES_PER_ROUND = 4 << 20;

  private final PartitionView view;
  private final List<VertexId> vertices;
  private final Fetches fetches;
  private final RowResolver resolver;
  private final VertexKey vertex = new VertexKey();
  private int position;

  RowStream(Tiers tiers, PartitionView view, Visibility visibility, List<VertexId> vertices) {
    this.view = view;
    this.vertices = vertices;
    fetches = new Fetches(tiers);
    resolver = new RowResolver(visibility, fetches, null, RowResolver.ALL_TOKENS);
  }

  boolean isNext(VertexId id) {
    return position < vertices.size() && vertices.get(position).equals(id);
  }

  /** The next vertex's row, or null if it does not exist. */
  @Nullable PropertyMap next() {
    for (boolean first = true; ; first = false) {
      boolean exists = resolve(position);
      if (fetches.wantedCount() == 0) {
        position++;
        return exists ? resolver.properties() : null;
      }
      if (first) {
        fetches.truncateWanted(0);
        fetches.forgetPages();
        resolve(position);
      }
      int end = Math.min(vertices.size(), position + VERTICES_PER_ROUND);
      for (int ahead = position + 1;
          ahead < end && fetches.wantedBytes() < BYTES_PER_ROUND;
          ahead++) {
        resolve(ahead);
      }
      Fiber.await(fetches.load(Urgency.DURABILITY));
    }
  }

  private boolean resolve(int at) {
    boolean exists = resolver.resolve(view, vertex.set(vertices.get(at)));
    Throwable failure = fetches.takeFailure();
    if (failure != null) {
      throw new CompletionException(failure);
    }
    return exists;
  }
}
