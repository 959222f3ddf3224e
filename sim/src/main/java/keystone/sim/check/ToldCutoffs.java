package keystone.sim.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.directory.state.DirectoryState;
import keystone.model.PropertyMap;
import keystone.model.catalog.Expiry;
import keystone.model.change.Change;
import keystone.model.io.Level;
import keystone.wire.history.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * The cutoffs by which the change feed must judge each commit's edges (D8). They are the true ones.
 * In the first level's epochs it judges by none (D11).
 */
final class ToldCutoffs {
  private final TreeMap<Long, List<Expiry>> truth = new TreeMap<>(Map.of(0L, List.of()));
  private final Map<String, Epoch> firstLevelHeaders = new HashMap<>();
  private final TreeMap<Long, Epoch> loggedByEnd = new TreeMap<>();

  void onHeader(String name, Epoch epoch) {
    if (!Level.SECOND.isIn(epoch.level())) {
      firstLevelHeaders.put(name, epoch);
    }
  }

  void onEntry(DirectoryState state) {
    truth.put(state.image().catalog().version(), state.image().catalog().expiries());
    Epoch logged = firstLevelHeaders.remove(state.history().state().archive().header());
    if (logged != null) {
      loggedByEnd.put(logged.through(), logged);
    }
  }

  @Nullable PropertyMap unlessExpired(@Nullable PropertyMap row, Change change, long version) {
    Expiry expiry = change instanceof Change.EdgeChange edge ? at(version, edge.type()) : null;
    return row != null && expiry != null && expiry.hasExpired(row.get(expiry.property()))
        ? null
        : row;
  }

  private @Nullable Expiry at(long version, int type) {
    return loggedByEnd.ceilingKey(version) != null
        ? null
        : truth.headMap(version, true).sequencedValues().getLast().stream()
            .filter(expiry -> expiry.type() == type)
            .findAny()
            .orElse(null);
  }
}
