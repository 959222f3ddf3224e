package keystone.cypher.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Parameter;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.PathPattern.Group;
import keystone.cypher.ast.PathPattern.Link;
import keystone.cypher.ast.PathPattern.Node;
import keystone.cypher.ast.PathPattern.Relationship;
import keystone.cypher.type.StaticType;
import org.jspecify.annotations.Nullable;

/** Checks the patterns of one MATCH, and adds their variables to the scope. */
final class PatternChecker {
  private final Checker checker;
  private final Scope scope;
  private final Set<String> relationships = new HashSet<>();

  PatternChecker(Checker checker, Scope scope) {
    this.checker = checker;
    this.scope = scope;
  }

  /** The named nodes and relationships of a pattern, outside its groups. */
  static List<String> variables(PathPattern pattern) {
    List<String> names = new ArrayList<>();
    for (Node node : pattern.nodes()) {
      if (node.variable() != null) {
        names.add(node.variable());
      }
    }
    for (Link link : pattern.links()) {
      if (link instanceof Relationship relationship && relationship.variable() != null) {
        names.add(relationship.variable());
      }
    }
    return names;
  }

  Clause.Match check(Clause.Match match) {
    match.patterns().forEach(this::declare);
    List<PathPattern> patterns = match.patterns().stream().map(p -> check(p, scope)).toList();
    return new Clause.Match(
        match.optional(), patterns, checker.expressions(scope).where(match.where()));
  }

  private void declare(PathPattern pattern) {
    for (int i = 0; i < pattern.nodes().size(); i++) {
      Node node = pattern.nodes().get(i);
      bind(checker, scope, node, node.variable(), StaticType.NODE);
      if (i < pattern.links().size()) {
        declare(pattern.links().get(i));
      }
    }
    if (pattern.variable() != null) {
      checker.declare(scope, pattern, pattern.variable(), StaticType.PATH);
    }
  }

  private void declare(Link link) {
    switch (link) {
      case Relationship relationship -> {
        String name = relationship.variable();
        if (name != null && !relationships.add(name)) {
          throw checker.positions.invalid(
              link, "Cannot use the relationship variable `" + name + "` twice in one MATCH");
        }
        StaticType type = StaticType.RELATIONSHIP;
        bind(checker, scope, link, name, relationship.repeat() == null ? type : type.list());
      }
      case Group group -> {
        Scope single = singles(group, new Scope());
        for (String name : single.ownNames()) {
          checker.declare(scope, group, name, Objects.requireNonNull(single.find(name)).list());
        }
      }
    }
  }

  /** The scope inside a group, in which its variables are single vertices and edges. */
  private Scope singles(Group group, Scope around) {
    Scope own = new Scope();
    new PatternChecker(checker, own).declare(group.body());
    Scope inside = around.nested();
    own.ownNames().forEach(name -> inside.put(name, Objects.requireNonNull(own.find(name))));
    return inside;
  }

  /** Adds a pattern's variable, or checks that the one already there can be of this type. */
  static void bind(
      Checker checker, Scope scope, Object where, @Nullable String name, StaticType type) {
    if (name == null) {
      return;
    }
    checker.requireNotBarred(scope, where, name);
    StaticType known = scope.find(name);
    if (known == null) {
      scope.put(name, type);
    } else if (!known.overlaps(type) || !known.element().overlaps(type.element())) {
      throw checker.positions.invalid(
          where,
          "Type mismatch: `%s` defined with conflicting type %s (expected %s)"
              .formatted(name, known, type));
    }
  }

  private PathPattern check(PathPattern pattern, Scope visible) {
    List<Node> nodes =
        pattern.nodes().stream()
            .map(n ->
                like(
                    n,
                    new Node(
                        n.variable(),
                        checker.expressions(visible).labels(n.labels()),
                        properties(n.properties(), visible))))
            .toList();
    List<Link> links = pattern.links().stream().map(link -> check(link, visible)).toList();
    PathPattern.Selector s = pattern.selector();
    PathPattern.Selector selector =
        new PathPattern.Selector(
            s.form(), s.count(), s.groups(), checker.expressions(visible).where(s.where()));
    return like(pattern, new PathPattern(pattern.variable(), selector, nodes, links));
  }

  private Link check(Link link, Scope visible) {
    return like(
        link,
        switch (link) {
          case Relationship r ->
              new Relationship(
                  r.variable(),
                  checker.expressions(visible).labels(r.types()),
                  properties(r.properties(), visible),
                  r.arrow(),
                  r.repeat());
          case Group group -> {
            Scope inside = singles(group, visible);
            yield new Group(
                check(group.body(), inside),
                checker.expressions(inside).where(group.where()),
                group.repeat());
          }
        });
  }

  private @Nullable Expression properties(@Nullable Expression map, Scope visible) {
    if (map instanceof Parameter) {
      throw checker.positions.invalid(
          map, "Parameter maps cannot be used in MATCH patterns: write {id: $map.id} instead");
    }
    return map == null ? null : checker.expressions(visible).check(map).expression();
  }

  private <T> T like(Object original, T checked) {
    return checker.positions.like(original, checked);
  }
}
