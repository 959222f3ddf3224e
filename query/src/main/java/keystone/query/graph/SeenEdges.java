package keystone.query.graph;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.LongConsumer;
import keystone.model.value.EdgeIds;
import org.jspecify.annotations.Nullable;

/**
 * The places of the edges for which a transaction has made an id that tells none. Libraries collect
 * ids in one statement and load them in the next, which then needs no scan. Forgetting one costs
 * only time.
 */
public final class SeenEdges {
  private static final int SHARE_OF_MEMORY = 64;
  private static final int ENTRY_BYTES = 96;

  private final Long2ObjectMap<EdgeIds.Place> places = new Long2ObjectOpenHashMap<>();
  private final long mostBytes;
  private final LongConsumer charge;
  private long bytes;
  private long chargedBytes;

  /** Takes the transaction's limit, and the means to take memory until its end. */
  public SeenEdges(long memoryLimitBytes, LongConsumer charge) {
    this.mostBytes = memoryLimitBytes / SHARE_OF_MEMORY;
    this.charge = charge;
  }

  public void add(long number, EdgeIds.Place place) {
    if (bytes >= mostBytes) {
      places.clear();
      bytes = 0;
    }
    if (places.put(number, place) == null) {
      bytes += ENTRY_BYTES + Footprint.of(place.start());
    }
    if (bytes > chargedBytes) {
      charge.accept(bytes - chargedBytes);
      chargedBytes = bytes;
    }
  }

  public EdgeIds.@Nullable Place placeOf(long number) {
    return places.get(number);
  }
}
