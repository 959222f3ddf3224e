package keystone.query.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.query.expression.Call;
import keystone.query.expression.Infix;
import keystone.query.expression.Slot;
import keystone.query.path.Trail;
import keystone.query.read.EdgeSlots;
import keystone.query.relational.FilterStep;

/**
 * Keeps one MATCH from binding an edge twice, and finds where nothing need be done about that:
 * between edges of different types, and between edges that the WHERE puts in a strict order.
 */
final class Uniqueness {
  private static final String DETAILS = "no relationship twice";

  private final Builder builder;
  // For each property of a variable, those that the WHERE says are greater.
  private final Map<Expression, List<Expression>> greater = new LinkedHashMap<>();
  private final Map<Link, EdgeSlots> edges = new LinkedHashMap<>();
  private final List<Repeated> trails = new ArrayList<>();

  private record Repeated(int trailSlot, List<EdgeSlots> edges) {
    boolean sharesTypeWith(EdgeSlots edge) {
      return edges.stream().anyMatch(edge::sharesTypeWith);
    }
  }

  Uniqueness(Builder builder, List<Expression> predicates) {
    this.builder = builder;
    for (Expression predicate : predicates) {
      if (builder.context.uses(Optimisation.ORDERED_EDGES)
          && predicate
              instanceof
              Expression.Binary(var operator, Expression.Property a, Expression.Property b)) {
        if (operator == BinaryOperator.LESS) {
          greater.computeIfAbsent(a, _ -> new ArrayList<>()).add(b);
        } else if (operator == BinaryOperator.GREATER) {
          greater.computeIfAbsent(b, _ -> new ArrayList<>()).add(a);
        }
      }
    }
  }

  /** The earlier single edges that a hop must check its own against. */
  List<EdgeSlots> rivalsOf(Link link, EdgeSlots edge) {
    List<EdgeSlots> rivals = new ArrayList<>();
    edges.forEach((earlier, other) -> {
      if (earlier.clause() == link.clause()
          && edge.sharesTypeWith(other)
          && !precedes(link.name(), earlier.name())
          && !precedes(earlier.name(), link.name())) {
        rivals.add(other);
      }
    });
    return rivals;
  }

  /** Takes in an edge that a scan has just bound, which has checked nothing. */
  void addScannedEdge(Link link, EdgeSlots edge) {
    for (EdgeSlots rival : rivalsOf(link, edge)) {
      builder.add(different(rival, edge));
    }
    addEdge(link, edge);
  }

  /** Takes in the hop that was just added. */
  void addEdge(Link link, EdgeSlots edge) {
    for (Repeated trail : trails) {
      if (trail.sharesTypeWith(edge)) {
        keepApart(trail.trailSlot, edge.id());
      }
    }
    edges.put(link, edge);
  }

  /** Takes in the repeated link that was just added. */
  void addTrail(int trailSlot, List<EdgeSlots> crossed) {
    Repeated added = new Repeated(trailSlot, crossed);
    for (EdgeSlots edge : edges.values()) {
      if (added.sharesTypeWith(edge)) {
        keepApart(trailSlot, edge.id());
      }
    }
    for (Repeated trail : trails) {
      if (crossed.stream().anyMatch(trail::sharesTypeWith)) {
        keepApart(trailSlot, trail.trailSlot);
      }
    }
    trails.add(added);
  }

  /** Drops the rows of a nested pipeline in which one of its edges is one that is bound so far. */
  void keepOff(Builder inner, List<EdgeSlots> crossed) {
    for (EdgeSlots edge : crossed) {
      edges.values().stream()
          .filter(edge::sharesTypeWith)
          .forEach(rival -> inner.add(different(rival, edge)));
      trails.stream()
          .filter(trail -> trail.sharesTypeWith(edge))
          .forEach(trail -> inner.add(disjoint(trail.trailSlot, edge.id())));
    }
  }

  private void keepApart(int one, int other) {
    builder.add(disjoint(one, other));
  }

  private static FilterStep disjoint(int one, int other) {
    return new FilterStep(
        Call.pure(List.of(new Slot(one), new Slot(other)), (v, _) -> Trail.disjoint(v[0], v[1])),
        DETAILS);
  }

  private static FilterStep different(EdgeSlots one, EdgeSlots other) {
    return new FilterStep(
        new Infix(BinaryOperator.NOT_EQUAL, new Slot(one.id()), new Slot(other.id())), DETAILS);
  }

  /** Whether some property of one variable is less than the same property of the other. */
  private boolean precedes(String one, String other) {
    for (Expression start : greater.keySet()) {
      if (start instanceof Expression.Property(Expression.Variable(var name), var key)
          && name.equals(one)
          && above(start).contains(new Expression.Property(new Expression.Variable(other), key))) {
        return true;
      }
    }
    return false;
  }

  private Set<Expression> above(Expression start) {
    Set<Expression> found = new HashSet<>();
    Deque<Expression> open = new ArrayDeque<>(List.of(start));
    while (!open.isEmpty()) {
      greater.getOrDefault(open.remove(), List.of()).stream().filter(found::add).forEach(open::add);
    }
    return found;
  }
}
