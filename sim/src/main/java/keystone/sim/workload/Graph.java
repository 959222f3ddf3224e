package keystone.sim.workload;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The workload's graph as plain maps: what the cluster should hold, one commit after another. */
public final class Graph {
  final Map<Long, Account> accounts = new TreeMap<>();
  // An account that is not here has the flag false. One that is here with null has none.
  final Map<Long, @Nullable Boolean> flags = new TreeMap<>();
  final Map<String, Long> guestsBornBy = new TreeMap<>();
  final Map<Long, Edge> edges = new TreeMap<>();

  final NavigableMap<Long, Claim.Ticket> tickets = new TreeMap<>();

  // Accounts by their numbers, and guests by their names.
  final Map<Object, Long> seats = new LinkedHashMap<>();
  final Set<Object> members = new LinkedHashSet<>();
  private final Map<String, Long> cutoffs = new TreeMap<>();

  record Account(long balance, long mark) {}

  /** An edge from an account to an account (a number) or a guest (a name), made by an operation. */
  record Edge(String type, long from, Object to, long operation, long touches) {}

  List<Edge> edges(Predicate<Edge> test) {
    return new ArrayList<>(edges.values().stream().filter(test).toList());
  }

  Stream<Object> seatedMembers() {
    return members.stream().filter(seats::containsKey);
  }

  boolean isTaken(long seat, Object asker) {
    return seatedMembers()
        .anyMatch(member -> !member.equals(asker) && Long.valueOf(seat).equals(seats.get(member)));
  }

  /** Whether two members have the same seat. */
  public boolean hasSharedSeat() {
    return seatedMembers().map(seats::get).distinct().count() < seatedMembers().count();
  }

  @Nullable Boolean flag(Object account) {
    return flags.getOrDefault(account, false);
  }

  Account account(long id) {
    Account account = accounts.get(id);
    if (account == null) {
      throw new AssertionError(
          "a write to account " + id + " committed, but there is no such account");
    }
    return account;
  }

  void add(Edge edge) {
    if (edge.to instanceof String guest && !guestsBornBy.containsKey(guest)) {
      throw new AssertionError(edge + " committed, but its guest had been deleted");
    }
    if (edge.operation >= cutoffs.getOrDefault(edge.type, 0L)) {
      edges.put(edge.operation, edge);
    }
  }

  void expire(String type, long before) {
    cutoffs.put(type, before);
    edges.values().removeIf(edge -> edge.type.equals(type) && edge.operation < before);
  }
}
