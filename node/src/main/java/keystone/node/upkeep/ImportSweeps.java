package keystone.node.upkeep;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import keystone.node.primary.Primary;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.ClusterImage;

/**
 * Deletes what expired sessions uploaded and no import attached (C3). The directory remembers such
 * a session until each partition has been swept, so a later primary finishes what a crash cuts
 * short. Call it on the node's loop only.
 */
public final class ImportSweeps {
  private record Request(Primary primary, Runnable onSwept) {}

  /** One session's state, by partition. */
  private static final class Sweep {
    final Map<Integer, Request> unlisted = new TreeMap<>();
    final BitSet started = new BitSet();
    final BitSet finished = new BitSet();
  }

  private final Garbage garbage;
  private final Map<Long, Sweep> sweeps = new TreeMap<>();

  public ImportSweeps(Garbage garbage) {
    this.garbage = garbage;
  }

  /**
   * Sweeps a partition in which every prepared import has aborted or reached the manifest. It may
   * give up without a word, so ask again until it has answered.
   */
  public void request(Primary primary, long session, Runnable onSwept) {
    Sweep sweep = sweeps.computeIfAbsent(session, _ -> new Sweep());
    if (sweep.finished.get(primary.partition())) {
      onSwept.run();
    } else if (!sweep.started.get(primary.partition())) {
      sweep.started.set(primary.partition());
      sweep.unlisted.put(primary.partition(), new Request(primary, onSwept));
    }
  }

  /** One listing of each folder serves all the partitions that were named since the last tick. */
  public void tick(ClusterImage image) {
    BucketLayout layout = new BucketLayout(image.clusterId(), image.ownerRecord().ownerEpoch());
    sweeps.keySet().retainAll(image.expiredSessions());
    sweeps.forEach((session, sweep) -> {
      List<Request> requests = List.copyOf(sweep.unlisted.values());
      sweep.unlisted.clear();
      if (!requests.isEmpty()) {
        garbage.list(
            requests.stream()
                .flatMap(
                    request -> layout.importFolders(session, request.primary.partition()).stream())
                .distinct()
                .toList(),
            found -> deleteUnattached(sweep, requests, found),
            () -> requests.forEach(request -> sweep.started.clear(request.primary.partition())));
      }
    });
  }

  private void deleteUnattached(Sweep sweep, List<Request> requests, List<String> found) {
    Map<Integer, List<String>> byPartition =
        found.stream()
            .collect(Collectors.groupingBy(name -> (int) BucketLayout.leadingNumber(name)));
    for (Request request : requests) {
      int partition = request.primary.partition();
      if (!request.primary.isInOffice()) {
        sweep.started.clear(partition);
        continue;
      }
      List<String> own = byPartition.getOrDefault(partition, List.of());
      Set<String> needed = own.isEmpty() ? Set.of() : Garbage.namedBy(request.primary.copy());
      garbage.add(
          own.stream().filter(name -> !needed.contains(name)).toList(),
          () -> {
            sweep.finished.set(partition);
            request.onSwept.run();
          });
    }
  }
}
