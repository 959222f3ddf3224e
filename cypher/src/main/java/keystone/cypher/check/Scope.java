package keystone.cypher.check;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import keystone.cypher.ast.Expression;
import keystone.cypher.type.StaticType;
import org.jspecify.annotations.Nullable;

/** The variables that are visible at one place in a query, with their types. */
final class Scope {
  private final Map<String, StaticType> own = new HashMap<>();
  // Names that exist around this scope but may not be used in it, each with the reason.
  private final Map<String, String> barred = new HashMap<>();
  private final @Nullable Scope outer;

  Scope() {
    this(null);
  }

  private Scope(@Nullable Scope outer) {
    this.outer = outer;
  }

  /** A scope inside this one. It sees all of these variables, whatever it projects. */
  Scope nested() {
    return new Scope(this);
  }

  /** The scope in which a projection's names will live: only outer variables remain. */
  Scope emptied() {
    return new Scope(outer);
  }

  Scope copy() {
    Scope copy = emptied();
    copy.own.putAll(own);
    return copy;
  }

  /**
   * A scope inside this one, in which these names are neither variables nor free for new ones. A
   * pattern would otherwise take such a name for a new variable, and match the whole graph.
   */
  Scope barring(Collection<String> names, String reason) {
    Scope inner = nested();
    names.forEach(name -> inner.barred.put(name, reason));
    return inner;
  }

  /** The names that are barred here, and no variable. */
  Scope onlyBars() {
    Scope bars = outer == null ? new Scope() : outer.onlyBars();
    bars.barred.putAll(barred);
    bars.barred.keySet().removeAll(own.keySet());
    return bars;
  }

  /** Why a name may not be used, or null. */
  @Nullable String barOn(String name) {
    if (own.containsKey(name)) {
      return null;
    }
    String reason = barred.get(name);
    return reason != null || outer == null ? reason : outer.barOn(name);
  }

  @Nullable StaticType find(String name) {
    StaticType type = own.get(name);
    return type != null || outer == null || barred.containsKey(name) ? type : outer.find(name);
  }

  /** How many variables are its own. */
  int size() {
    return own.size();
  }

  boolean has(String name) {
    return find(name) != null;
  }

  boolean isOuter(String name) {
    return outer != null && outer.has(name);
  }

  void put(String name, StaticType type) {
    own.put(name, type);
  }

  /** What a star stands for, in alphabetical order. */
  List<String> ownNames() {
    return own.keySet().stream()
        .filter(name -> !new Expression.Variable(name).isHidden())
        .sorted()
        .toList();
  }

  /** Every visible name, in alphabetical order. */
  List<String> allNames() {
    Set<String> names = new TreeSet<>(own.keySet());
    if (outer != null) {
      outer.allNames().stream().filter(this::has).forEach(names::add);
    }
    return names.stream().filter(name -> !new Expression.Variable(name).isHidden()).toList();
  }
}
