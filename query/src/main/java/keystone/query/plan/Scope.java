package keystone.query.plan;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/** The variables at one point of a query. */
final class Scope {
  // Those of an enclosing query, which no WITH drops.
  private final Map<String, Binding> imports;
  private final Map<String, Binding> variables;

  Scope(Map<String, Binding> imports, Map<String, Binding> variables) {
    this.imports = imports;
    this.variables = new LinkedHashMap<>(variables);
  }

  Scope copy() {
    return new Scope(imports, variables);
  }

  /** What is left after a WITH that names nothing. */
  Scope onlyImports() {
    return new Scope(imports, Map.of());
  }

  /** The scope of a subquery that sees all of this one. */
  Scope forSubquery() {
    Map<String, Binding> all = new HashMap<>(imports);
    all.putAll(variables);
    return new Scope(all, Map.of());
  }

  Map<String, Binding> variables() {
    return variables;
  }

  /** A new set of every name that is in scope. */
  Set<String> names() {
    Set<String> names = new HashSet<>(imports.keySet());
    names.addAll(variables.keySet());
    return names;
  }

  boolean has(String name) {
    return find(name) != null;
  }

  @Nullable Binding find(String name) {
    Binding binding = variables.get(name);
    return binding != null ? binding : imports.get(name);
  }

  Binding get(String name) {
    Binding binding = find(name);
    if (binding == null) {
      throw KeystoneException.unsupported(
          "Using `" + Text.name(name) + "` before the clause that binds it has ended");
    }
    return binding;
  }

  void bind(String name, Binding binding) {
    variables.put(name, binding);
  }
}
