package keystone.node.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.store.history.ReadAhead;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.history.EndProperties;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.ReadEnds;

/** Reads the labels and keys of vertices in any partitions, from whichever copies answer (D10). */
final class EndPoll {
  private static final int VERTICES_A_REQUEST = 1_024;

  private final NodeCalls calls;

  /** By node. The copy that has failed least is asked, which leads round a cut link (A13). */
  private final Map<Integer, Integer> failures = new HashMap<>();

  private record Request(NodeInfo node, List<ReadEnds.Share> shares, int size) {}

  EndPoll(NodeCalls calls) {
    this.calls = calls;
  }

  /**
   * Blocks the calling fiber. It leaves out those that it could not read at the turn's version, and
   * stops asking once {@code all}, to which it adds them, is full.
   */
  Map<VertexId, PropertyMap> read(
      Coordinator turn, Set<VertexId> vertices, EndProperties ends, FoundEnds all) {
    Map<VertexId, PropertyMap> found = new HashMap<>();
    HistoryReply now = turn.now();
    ReadAhead.forEach(
        requestsFor(vertices, turn.image()),
        request ->
            all.isFull()
                ? CompletableFuture.completedFuture(Map.<VertexId, PropertyMap>of())
                : calls
                    .readEnds(
                        request.node.coreAddress(),
                        id ->
                            new ReadEnds(
                                id,
                                request.node.process(),
                                now.version(),
                                now.decisions(),
                                ends,
                                request.shares))
                    .thenApply(ReadEnds.Reply::ends)
                    .exceptionally(_ -> Map.of()),
        (request, answered) -> {
          found.putAll(answered);
          answered.forEach(all::addIfAbsent);
          if (answered.size() < request.size && !all.isFull()) {
            failures.merge(request.node.id(), 1, Integer::sum);
          }
        });
    return found;
  }

  private List<Request> requestsFor(Set<VertexId> vertices, ClusterImage image) {
    Function<VertexId, Integer> partitionOf = vertex -> vertex.partition(image.partitionCount());
    Map<Integer, CopyId> copies = new HashMap<>();
    Map<Integer, List<VertexId>> byNode = new TreeMap<>();
    for (VertexId vertex : vertices) {
      CopyId copy =
          copies.computeIfAbsent(partitionOf.apply(vertex), partition -> copyOf(partition, image));
      byNode.computeIfAbsent(copy.node(), _ -> new ArrayList<>()).add(vertex);
    }
    List<Request> requests = new ArrayList<>();
    byNode.forEach((node, held) -> {
      for (List<VertexId> some :
          held.stream().gather(Gatherers.windowFixed(VERTICES_A_REQUEST)).toList()) {
        List<ReadEnds.Share> shares = new ArrayList<>();
        some.stream()
            .collect(Collectors.groupingBy(partitionOf))
            .forEach((partition, own) ->
                shares.add(
                    new ReadEnds.Share(
                        partition, requireNonNull(copies.get(partition)).serial(), own)));
        requests.add(new Request(image.node(node), shares, some.size()));
      }
    });
    return requests;
  }

  private CopyId copyOf(int partition, ClusterImage image) {
    return image.placement(partition).inSync().stream()
        .filter(image::isAlive)
        .min(Comparator.comparingInt(copy -> failures.getOrDefault(copy.node(), 0)))
        .orElseThrow(() ->
            new KeystoneException(ErrorCode.UNAVAILABLE, "partition " + partition + " is down"));
  }
}
