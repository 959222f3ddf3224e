package keystone.sim.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.sim.workload.Graph.Edge;

/** A read, as Cypher and as the rows that a {@link Graph} gives for it. */
public enum Question {
  ACCOUNTS("MATCH (a:Account) RETURN a.id, a.balance, a.mark"),
  GUESTS("UNWIND $guests AS id MATCH (g:Guest {id: id}) RETURN g.id, g.op"),
  OUTGOING(
      "UNWIND range(0, $last) AS id MATCH (a:Account {id: id})-[e]->(b) RETURN type(e), a.id, b.id, e.op, e.touches"),
  INCOMING(
      "UNWIND range(0, $last) AS id MATCH (b:Account {id: id})<-[e]-(a) RETURN type(e), a.id, b.id, e.op, e.touches"),
  VISITS("MATCH (g:Guest) WITH g MATCH (g)<-[e]-(a) RETURN type(e), a.id, g.id, e.op, e.touches"),
  DEGREES("UNWIND $guests AS id MATCH (g:Guest {id: id}) RETURN g.id, COUNT { (g)<--() }"),
  LATER_PAYMENTS(
      "MATCH (:Account {id: 0})-[e:PAID]->(:Account)-[f:PAID]->(c:Account) WHERE e.op < f.op RETURN count(*), count(DISTINCT c)"),
  RINGS(
      "MATCH (a:Account {id: 1})-[:PAID]->(:Account)-[:PAID]->(:Account)-[:PAID]->(a) RETURN count(*)"),
  // Each of these reads, hop by hop, what one transfer changes together.
  PAYEES("MATCH (:Account {id: 2})-[e:PAID]->(b:Account) RETURN e.op, b.id, b.balance"),
  PAYERS(
      "MATCH (b:Account {id: 3})<-[e:PAID]-(a:Account) RETURN e.op, b.balance, a.balance, COUNT { (a)-[:PAID]->() }"),
  // Each count must be that of the commit order, or an update was lost.
  TICKETS("MATCH (t:Ticket) RETURN t.id, t.saw UNION ALL MATCH (t:Stub) RETURN t.id, t.saw"),
  // These go through a filter of outliers while the index of flags has a common value.
  PAYEES_FLAGS(
      "UNWIND range(0, $last) AS id MATCH (:Account {id: id})-[:PAID]->(b:Account) RETURN DISTINCT b.id, b.flag"),
  FLAGGED_PAYEES(
      "UNWIND range(0, $last) AS id MATCH (:Account {id: id})-[:PAID]->(b:Account) WHERE b.flag = true RETURN DISTINCT b.id, b.balance"),
  // These go through the entries of a unique constraint while it is ready.
  SEATED(
      "UNWIND range(0, "
          + Write.SEATS
          + ") AS seat MATCH (m:Member {seat: seat}) RETURN seat, m.id"),
  FRONT_ROW("MATCH (m:Member) WHERE m.seat IN [0.0, 1, 1.0] RETURN toInteger(m.seat), m.id"),
  // These ask only the partitions that locators and the latest commits name for a value.
  SAME_BALANCE("MATCH (a:Account {id: 0}) MATCH (b:Account {balance: a.balance}) RETURN b.id"),
  SAME_MARK("MATCH (a:Account {id: 1}) MATCH (b:Account {mark: a.mark}) RETURN b.id"),
  UNMARKED_PEERS(
      "MATCH (a:Account {id: 2}) MATCH (b:Account {mark: 0, balance: a.balance}) RETURN b.id"),

  // These go through an index where a segment has its file, and must not be able to tell.
  IN_CREDIT("MATCH (a:Account) WHERE a.balance > 0.0 RETURN a.id, a.balance"),
  POOREST("MATCH (a:Account) RETURN a.id, a.balance ORDER BY a.balance, a.id LIMIT 1"),
  UNMARKED_DEBTORS("MATCH (a:Account {mark: 0}) WHERE a.balance <= 0 RETURN a.id"),
  GUESTS_BY_BIRTH("MATCH (g:Guest) WHERE g.op >= 0 RETURN g.id, g.op"),
  TOUCHED(
      "MATCH (a)-[e:PAID]->(b) WHERE e.touches IN [1, 2] RETURN type(e), a.id, b.id, e.op, e.touches"),
  GUESTS_WITH_H("MATCH (g:Guest) WHERE g.id CONTAINS 'h' RETURN g.id, g.op"),
  MEMBERS_WITH_H("MATCH (m:Member) WHERE m.id CONTAINS 'h' RETURN m.id"),
  ODD_MEMOS("MATCH (a:Account) WHERE a.memo ENDS WITH 'odd' RETURN a.id"),
  ODD_PLACES("MATCH (a:Account) WHERE point.distance(a.at, point({x: 1, y: 0})) < 0.5 RETURN a.id"),
  TOUCHED_MEMOS(
      "MATCH (a)-[e:PAID]->(b) WHERE e.memo CONTAINS 'ouch' RETURN type(e), a.id, b.id, e.op, e.touches"),
  ODD_OR_BIRCH(
      "CALL db.index.fulltext.queryNodes('MEMOS', '\"mark odd\" OR burch~1') YIELD node RETURN node.id"),
  TOUCHED_NEARBY(
      "MATCH (a)-[e:PAID]->(b) WHERE point.distance(e.at, point({x: 1, y: 0.1})) < 0.5 RETURN type(e), a.id, b.id, e.op, e.touches"),
  NEWEST_TIPS(
      "MATCH (a)-[e:TIPPED]->(g) RETURN type(e), a.id, g.id, e.op, e.touches ORDER BY e.op DESC LIMIT 2");

  static final Map<String, Object> PARAMETERS =
      Map.of("guests", Write.GUESTS, "last", Write.ACCOUNTS - 1L);

  final String cypher;

  Question(String cypher) {
    this.cypher = cypher;
  }

  /** The rows as text, sorted. */
  public List<String> answer(Graph graph) {
    Stream<? extends List<?>> rows =
        switch (this) {
          case ACCOUNTS ->
              graph.accounts.entrySet().stream()
                  .map(a -> List.of(a.getKey(), a.getValue().balance(), a.getValue().mark()));
          case GUESTS, GUESTS_BY_BIRTH ->
              graph.guestsBornBy.entrySet().stream().map(g -> List.of(g.getKey(), g.getValue()));
          case OUTGOING -> graph.edges(_ -> true).stream().map(Question::row);
          case INCOMING ->
              graph.edges(edge -> edge.to() instanceof Long).stream().map(Question::row);
          case VISITS ->
              graph.edges(edge -> edge.to() instanceof String).stream().map(Question::row);
          case DEGREES ->
              graph.guestsBornBy.keySet().stream()
                  .map(id -> List.of(id, graph.edges(edge -> edge.to().equals(id)).size()));
          case SEATED -> graph.seatedMembers().map(id -> Arrays.asList(graph.seats.get(id), id));
          case FRONT_ROW ->
              graph
                  .seatedMembers()
                  .filter(id -> graph.seats.getOrDefault(id, 0L) < 2)
                  .map(id -> Arrays.asList(graph.seats.get(id), id));
          case TICKETS ->
              graph.tickets.entrySet().stream().map(t -> List.of(t.getKey(), t.getValue().saw()));
          case LATER_PAYMENTS -> Stream.of(laterPayments(graph));
          case PAYEES_FLAGS -> payees(graph).map(id -> Arrays.asList(id, graph.flag(id)));
          case FLAGGED_PAYEES ->
              payees(graph)
                  .filter(id -> Boolean.TRUE.equals(graph.flag(id)))
                  .map(id -> List.of(id, graph.account(id).balance()));
          case PAYEES ->
              payments(graph, 2L).stream()
                  .map(e -> List.of(e.operation(), e.to(), graph.account((Long) e.to()).balance()));
          case PAYERS ->
              graph.edges(edge -> edge.type().equals("PAID") && edge.to().equals(3L)).stream()
                  .map(e ->
                      List.of(
                          e.operation(),
                          graph.account(3).balance(),
                          graph.account(e.from()).balance(),
                          payments(graph, e.from()).size()));
          case RINGS -> Stream.of(List.of(rings(graph)));
          case IN_CREDIT ->
              graph.accounts.entrySet().stream()
                  .filter(a -> a.getValue().balance() > 0)
                  .map(a -> List.of(a.getKey(), a.getValue().balance()));
          case POOREST ->
              graph.accounts.entrySet().stream()
                  .sorted(Comparator.comparingLong(a -> a.getValue().balance()))
                  .limit(1)
                  .map(a -> List.of(a.getKey(), a.getValue().balance()));
          case UNMARKED_DEBTORS -> accounts(graph, a -> a.mark() == 0 && a.balance() <= 0);
          case SAME_BALANCE -> accounts(graph, b -> b.balance() == graph.account(0).balance());
          case SAME_MARK -> accounts(graph, b -> b.mark() == graph.account(1).mark());
          case UNMARKED_PEERS ->
              accounts(graph, b -> b.mark() == 0 && b.balance() == graph.account(2).balance());
          case TOUCHED ->
              graph.edges(edge -> edge.touches() == 1 || edge.touches() == 2).stream()
                  .map(Question::row);
          case GUESTS_WITH_H ->
              graph.guestsBornBy.entrySet().stream()
                  .filter(g -> g.getKey().contains("h"))
                  .map(g -> List.of(g.getKey(), g.getValue()));
          case MEMBERS_WITH_H ->
              graph.members.stream().filter(id -> id.toString().contains("h")).map(List::of);
          case ODD_MEMOS, ODD_PLACES -> accounts(graph, a -> a.mark() % 2 == 1);
          case TOUCHED_MEMOS -> graph.edges(edge -> edge.touches() > 0).stream().map(Question::row);
          case ODD_OR_BIRCH ->
              Stream.concat(
                      graph.accounts.keySet().stream()
                          .filter(id -> graph.account(id).mark() % 2 == 1),
                      graph.members.stream().filter("birch"::equals))
                  .map(List::of);
          case TOUCHED_NEARBY ->
              graph.edges(edge -> edge.touches() > 0 && edge.operation() % 2 == 1).stream()
                  .map(Question::row);
          case NEWEST_TIPS ->
              graph.edges(edge -> edge.type().equals("TIPPED")).reversed().stream()
                  .limit(2)
                  .map(Question::row);
        };
    return rows.map(Object::toString).sorted().toList();
  }

  private static List<Object> row(Edge edge) {
    return List.of(edge.type(), edge.from(), edge.to(), edge.operation(), edge.touches());
  }

  private static Stream<List<Long>> accounts(Graph graph, Predicate<Graph.Account> test) {
    return graph.accounts.entrySet().stream()
        .filter(a -> test.test(a.getValue()))
        .map(a -> List.of(a.getKey()));
  }

  private static Stream<Long> payees(Graph graph) {
    return graph.edges(edge -> edge.type().equals("PAID")).stream()
        .map(edge -> (Long) edge.to())
        .distinct();
  }

  private static List<Object> laterPayments(Graph graph) {
    List<Object> ends = new ArrayList<>();
    for (Edge first : payments(graph, 0L)) {
      payments(graph, first.to()).stream()
          .filter(second -> first.operation() < second.operation())
          .map(Edge::to)
          .forEach(ends::add);
    }
    return List.of(ends.size(), ends.stream().distinct().count());
  }

  private static long rings(Graph graph) {
    long count = 0;
    for (Edge first : payments(graph, 1L)) {
      for (Edge second : payments(graph, first.to())) {
        for (Edge third : payments(graph, second.to())) {
          boolean distinct = !first.equals(second) && !second.equals(third) && !first.equals(third);
          count += distinct && third.to().equals(1L) ? 1 : 0;
        }
      }
    }
    return count;
  }

  private static List<Edge> payments(Graph graph, Object from) {
    return graph.edges(edge -> edge.type().equals("PAID") && from.equals(edge.from()));
  }
}
