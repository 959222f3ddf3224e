package keystone.query.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Projection;
import org.jspecify.annotations.Nullable;

/**
 * A plain WITH, and a projection after it that has ORDER BY and a literal LIMIT. Neo4j sorts before
 * the WITH, and takes rows only until the limit is reached, so later rows cannot make the WITH's
 * items fail.
 *
 * <p>This is only the form in which it always does so. With a filter or a DISTINCT in between, its
 * estimates decide, and every item is then worked out for every row. So is a guard in any form.
 *
 * @param keys the order, in terms of the first projection's names
 */
record EarlySort(Projection first, Projection next, List<Projection.SortKey> keys) {

  /** Null unless the clauses have that form, and an item whose failure it would spare. */
  static @Nullable EarlySort of(Clause.With with, Projection next, Scope scope) {
    Projection first = with.projection();
    if (with.where() != null
        || !isPlain(first)
        || Mentions.of(with).traits.mustRun()
        || !first.orderBy().isEmpty()
        || first.skip() != null
        || first.limit() != null
        || !isPlain(next)
        || Mentions.of(new Clause.Return(next)).traits.mustRun()
        || next.orderBy().isEmpty()
        || !(next.limit() instanceof Expression.Literal(Long limit) && limit > 0)
        || new Mentions().add(next.skip()).unrepeatable) {
      return null;
    }
    Map<String, Expression> firstItems = byName(first);
    Map<String, Expression> nextItems = byName(next);
    List<Projection.SortKey> keys = new ArrayList<>();
    for (Projection.SortKey key : next.orderBy()) {
      Expression earlier = through(key.expression(), nextItems);
      Expression earliest = earlier == null ? null : through(earlier, firstItems);
      if (earlier == null || earliest == null || !isSimple(earliest)) {
        return null;
      }
      keys.add(new Projection.SortKey(earlier, key.descending()));
    }
    EarlySort both = new EarlySort(first, next, keys);
    Set<String> needed = both.namesInOrder();
    return first.items().stream()
            .anyMatch(
                item -> !needed.contains(item.name()) && Failures.mayFail(item.expression(), scope))
        ? both
        : null;
  }

  Set<String> namesInOrder() {
    Mentions mentions = new Mentions();
    keys.forEach(key -> mentions.add(key.expression()));
    return mentions.variables;
  }

  /** The second projection, for rows that are already in its order. */
  Projection unsorted() {
    return new Projection(false, next.star(), next.items(), List.of(), next.skip(), next.limit());
  }

  /**
   * What a key is before some items. Null unless it is one of them, or a property of a variable.
   */
  private static @Nullable Expression through(Expression key, Map<String, Expression> items) {
    return switch (key) {
      case Expression.Variable(String name) -> items.getOrDefault(name, key);
      case Expression.Property(Expression.Variable subject, String property)
          when items.getOrDefault(subject.name(), subject) instanceof Expression.Variable source
              && Collections.frequency(items.values(), source) <= 1 ->
          new Expression.Property(source, property);
      default -> null;
    };
  }

  private static boolean isSimple(Expression key) {
    Mentions mentions = Mentions.of(key);
    return !mentions.subquery && !mentions.unrepeatable;
  }

  private static boolean isPlain(Projection projection) {
    return !projection.distinct() && !projection.aggregates();
  }

  private static Map<String, Expression> byName(Projection projection) {
    Map<String, Expression> items = new HashMap<>();
    projection.items().forEach(item -> items.put(item.name(), item.expression()));
    return items;
  }
}
