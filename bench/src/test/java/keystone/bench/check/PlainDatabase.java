package keystone.bench.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.bench.graph.EdgeList;
import keystone.bench.graph.FraudGraph;
import keystone.bench.workload.Operation;

/** The benchmark's statements over maps of edges, by ids, sharing no logic with the checker. */
final class PlainDatabase {
  private record Edge(long from, long to, long ts, long amount) {}

  private final FraudGraph graph;
  private final Map<Long, List<Edge>> transfers = new HashMap<>();
  private final Map<Long, List<Edge>> usesByAccount = new HashMap<>();
  private final Map<Long, List<Edge>> usesByDevice = new HashMap<>();

  private final Map<Long, Boolean> flags = new HashMap<>();

  PlainDatabase(FraudGraph graph) {
    this.graph = graph;
    EdgeList list = new EdgeList();
    for (long account = 0; account < graph.spec().accounts(); account++) {
      long id = graph.accountId(account);
      graph.transfersFrom(account, list);
      for (int i = 0; i < list.size(); i++) {
        long payee = graph.accountId(list.far(i));
        run(Operation.ADD_TRANSFER, id, payee, list.tsSeconds(i), list.amountCents(i));
      }
      graph.devicesOf(account, list);
      for (int i = 0; i < list.size(); i++) {
        run(Operation.USE_DEVICE, id, graph.deviceId(list.far(i)), list.tsSeconds(i));
      }
    }
  }

  LongList run(Operation operation, long... arguments) {
    long id = arguments[0];
    long second = arguments[1];
    switch (operation) {
      case SHARED_DEVICES, RECENT_SHARED_DEVICES -> {
        List<Long> linked =
            since(usesByAccount, id, second)
                .flatMap(
                    use -> since(usesByDevice, use.to, second).filter(other -> !other.equals(use)))
                .map(Edge::from)
                .distinct()
                .toList();
        return LongList.of(linked.size(), linked.stream().filter(this::flagged).count());
      }
      case TOP_PAYEES -> {
        LongList rows = new LongArrayList();
        since(transfers, id, second)
            .flatMap(first -> since(transfers, first.to, second))
            .collect(Collectors.groupingBy(Edge::to, Collectors.summingLong(Edge::amount)))
            .entrySet()
            .stream()
            .sorted(
                Map.Entry.<Long, Long>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .limit(10)
            .forEach(row -> rows.addAll(LongList.of(row.getKey(), row.getValue())));
        return rows;
      }
      case REACH, RECENT_REACH -> {
        return LongList.of(
            since(transfers, id, second)
                .flatMap(edge -> since(transfers, edge.to, edge.ts + 1))
                .flatMap(edge -> since(transfers, edge.to, edge.ts + 1))
                .map(Edge::to)
                .distinct()
                .count());
      }
      case RINGS, RECENT_RINGS -> {
        return LongList.of(
            since(transfers, id, second)
                .flatMap(edge -> since(transfers, edge.to, second))
                .flatMap(edge -> since(transfers, edge.to, second))
                .filter(edge -> edge.to == id)
                .count());
      }
      case ADD_TRANSFER ->
          list(transfers, id).add(new Edge(id, second, arguments[2], arguments[3]));
      case DELETE_TRANSFER ->
          list(transfers, id).removeIf(edge -> edge.to == second && edge.ts == arguments[2]);
      case USE_DEVICE -> {
        if (list(usesByAccount, id).stream().noneMatch(use -> use.to == second)) {
          Edge use = new Edge(id, second, arguments[2], 0);
          list(usesByAccount, id).add(use);
          list(usesByDevice, second).add(use);
        }
      }
      case SET_FLAGGED -> flags.put(id, second == 1);
      case EXPIRE ->
          Stream.of(transfers, usesByAccount, usesByDevice)
              .flatMap(lists -> lists.values().stream())
              .forEach(list -> list.removeIf(edge -> edge.ts < id));
      case SET_RISK -> {}
    }
    return LongList.of();
  }

  private boolean flagged(long id) {
    return flags.getOrDefault(id, graph.flagged(graph.accountOf(id)));
  }

  private static Stream<Edge> since(Map<Long, List<Edge>> lists, long vertex, long ts) {
    return list(lists, vertex).stream().filter(edge -> edge.ts >= ts);
  }

  private static List<Edge> list(Map<Long, List<Edge>> lists, long vertex) {
    return lists.computeIfAbsent(vertex, _ -> new ArrayList<>());
  }
}
