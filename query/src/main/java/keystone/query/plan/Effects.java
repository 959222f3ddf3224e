package keystone.query.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Assignment;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.function.Traits;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.query.procedure.Procedures;
import keystone.query.write.Batching;
import org.jspecify.annotations.Nullable;

/**
 * What a clause may read of the graph and what it may change, as far as its text tells. Clauses
 * whose effects do not meet can run in either order, and so for many rows at once.
 */
final class Effects {
  private enum Kind {
    PROPERTY,
    VERTEX,
    EDGE,
    LABEL
  }

  /**
   * The properties of a name, the existence of a label's vertices or a type's edges, or which
   * vertices have a label. Null is any.
   */
  private record Part(Kind kind, @Nullable String name) {}

  private final PlanContext context;
  private final Set<Part> read = new HashSet<>();
  private final Set<Part> changed = new HashSet<>();
  private final Set<Part> created = new HashSet<>();
  private final Set<String> bound;
  private final List<Assignment.SetLabels> labelChanges = new ArrayList<>();
  // Whether no vertex is waiting for its key, so that no SET can change what a key finds.
  private final boolean keysStay;
  private boolean deletes;
  private boolean createsDynamic;
  private boolean entersWritingCalls = true;

  /** Starts with none, at a place where these variables are in scope. */
  Effects(PlanContext context, Scope scope) {
    this(context, scope.names(), false);
  }

  private Effects(PlanContext context, Set<String> bound, boolean keysStay) {
    this.keysStay = keysStay;
    this.context = context;
    this.bound = bound;
  }

  /**
   * When running each clause for all rows, and then the next, is the same as running all the
   * clauses for each row.
   */
  static Batching batching(PlanContext context, Scope scope, List<Clause> body) {
    List<Clause> steps = new ArrayList<>();
    for (Clause clause : body) {
      if (clause instanceof Clause.Update(var more)
          && !steps.isEmpty()
          && steps.getLast() instanceof Clause.Update(var joined)) {
        joined.addAll(more);
      } else {
        steps.add(
            clause instanceof Clause.Update(var items)
                ? new Clause.Update(new ArrayList<>(items))
                : clause);
      }
    }
    return context.uses(Optimisation.BATCHED_WRITES)
        ? Batching.of(canBatch(context, scope, steps, true), canBatch(context, scope, steps, false))
        : Batching.NEVER;
  }

  /** Whether {@link #batching} counts on these neighbouring clauses being one step. */
  static boolean meet(PlanContext context, Scope scope, List<Clause.Update> run) {
    return run.size() > 1
        && context.uses(Optimisation.BATCHED_WRITES)
        && !canBatch(context, scope, List.copyOf(run), false);
  }

  /** Whether it is the same to run each of them for all rows, or all of them for each row. */
  static boolean areIndependent(PlanContext context, Scope scope, List<Clause> clauses) {
    return canBatch(context, scope, clauses, true);
  }

  private static boolean canBatch(
      PlanContext context, Scope scope, List<Clause> body, boolean keysStay) {
    Set<String> bound = scope.names();
    Effects earlier = new Effects(context, bound, keysStay);
    for (Clause clause : body) {
      Effects own = new Effects(context, bound, keysStay).add(clause);
      // These two evaluate all their rows before they write. The others take their rows in order.
      boolean blindToItself = clause instanceof Clause.Create || clause instanceof Clause.Delete;
      if ((blindToItself && own.disturbs(own)) || own.conflictsWith(earlier)) {
        return false;
      }
      earlier.read.addAll(own.read);
      earlier.changed.addAll(own.changed);
      earlier.created.addAll(own.created);
      earlier.deletes |= own.deletes;
    }
    return true;
  }

  /** Whether it adds or removes labels that its rows give. */
  boolean writesDynamicLabels() {
    return changed.contains(new Part(Kind.LABEL, null));
  }

  /** Whether it writes any labels or types that its rows give. */
  boolean writesDynamicNames() {
    return createsDynamic || writesDynamicLabels();
  }

  /** The vertices and values that are in scope after these clauses. */
  Set<String> bound() {
    return bound;
  }

  List<Assignment.SetLabels> labelChanges() {
    return labelChanges;
  }

  /** Whether what this writes can change what the other reads. */
  boolean disturbs(Effects other) {
    return (deletes && !other.read.isEmpty())
        || meet(changed, other.read)
        || meet(created, other.read);
  }

  /**
   * Whether these writes may as well be made after the later clauses. If they delete, those may
   * still use properties, since they could only have failed for it.
   */
  boolean mayFollow(Effects later) {
    boolean missesDeletes =
        !later.created.isEmpty()
            || later.read.stream().anyMatch(part -> part.kind != Kind.PROPERTY);
    return !(deletes && missesDeletes)
        && !later.deletes
        && !later.disturbs(this)
        && !meet(changed, later.read)
        && !meet(created, later.read)
        && !meet(changed, later.changed);
  }

  /** From here on, a writing call only reads its arguments, its WHERE and a property it names. */
  Effects outsideWritingCalls() {
    entersWritingCalls = false;
    return this;
  }

  /** Counts each name that these look up as a read of that property, be it only a key of a map. */
  Effects addLookups(List<Assignment> assignments) {
    Mentions mentions = new Mentions();
    assignments.forEach(mentions::add);
    mentions.properties.forEach(name -> read.add(new Part(Kind.PROPERTY, name)));
    if (mentions.anyProperty) {
      read.add(new Part(Kind.PROPERTY, null));
    }
    return this;
  }

  /** Creations commute with each other. No other two writes of one part do. */
  private boolean conflictsWith(Effects other) {
    return disturbs(other)
        || other.disturbs(this)
        || meet(changed, other.changed)
        || (deletes && other.writes())
        || (other.deletes && writes());
  }

  private boolean writes() {
    return deletes || !changed.isEmpty() || !created.isEmpty();
  }

  private static boolean meet(Set<Part> some, Set<Part> others) {
    return some.stream()
        .anyMatch(part ->
            part.name == null
                ? others.stream().anyMatch(other -> other.kind == part.kind)
                : others.contains(part) || others.contains(new Part(part.kind, null)));
  }

  Effects addAll(List<Clause> clauses) {
    clauses.forEach(this::add);
    return this;
  }

  private Effects add(Clause clause) {
    switch (clause) {
      case Clause.Match match -> {
        match.patterns().forEach(this::match);
        add(match.where());
      }
      case Clause.Unwind(var list, String name) -> {
        add(list);
        bound.add(name);
      }
      case Clause.With with -> add(with.where()).project(with.projection());
      case Clause.Return last -> project(last.projection());
      case Clause.Create create -> create.patterns().forEach(this::create);
      case Clause.Merge(var pattern, var onCreate, var onMatch) -> {
        Set<String> before = Set.copyOf(bound);
        match(pattern);
        bound.retainAll(before);
        create(pattern);
        addAssignments(onCreate).addAssignments(onMatch);
      }
      case Clause.Update update -> addAssignments(update.assignments());
      case Clause.Delete delete -> {
        delete.targets().forEach(this::add);
        deletes = true;
      }
      case Clause.Foreach each -> add(each.list()).nested(new Query.Single(each.body()), bound);
      case Clause.CallSubquery call -> {
        nested(call.query(), Set.of());
        bound.addAll(call.query().columns());
      }
      case Clause.CallProcedure call -> call(call);
    }
    return this;
  }

  private void call(Clause.CallProcedure call) {
    call.arguments().forEach(add(call.where())::add);
    if (!entersWritingCalls && call.procedure().access() == Procedure.Access.WRITE) {
      if (Procedures.changesOneProperty(call.procedure())
          && call.arguments().get(1) instanceof Expression.Literal(String name)) {
        read.add(new Part(Kind.PROPERTY, name));
      }
      return;
    }
    if (call.procedure().traits().has(Traits.READS_GRAPH)
        && !Procedures.readsOneProperty(call.procedure())) {
      readAll();
    }
    if (Procedures.changesOneProperty(call.procedure())) {
      Part property =
          new Part(
              Kind.PROPERTY,
              call.arguments().get(1) instanceof Expression.Literal(String name) ? name : null);
      read.add(property);
      changed.add(property);
    } else if (call.procedure().access() == Procedure.Access.WRITE) {
      changed.addAll(read);
      deletes = true;
    }
  }

  Effects addAssignments(List<Assignment> assignments) {
    for (Assignment assignment : assignments) {
      add(assignment.target()).add(assignment.value());
      switch (assignment) {
        case Assignment.SetProperty one -> changed.add(new Part(Kind.PROPERTY, one.key()));
        case Assignment.Overwritten _ -> {}
        case Assignment.SetDynamicLabels _ -> changed.add(new Part(Kind.LABEL, null));
        case Assignment.SetLabels change -> {
          labelChanges.add(change);
          change.labels().stream()
              .filter(label -> !LabelMarks.hasKey(label, context.catalog))
              .forEach(label -> changed.add(new Part(Kind.LABEL, label)));
        }
        case Assignment.SetComputed one -> {
          add(one.key());
          changed.add(new Part(Kind.PROPERTY, null));
        }
        case Assignment.SetProperties(_, Expression.MapLiteral(var entries), boolean replace)
            when !replace ->
            entries.keySet().forEach(key -> changed.add(new Part(Kind.PROPERTY, key)));
        case Assignment.SetProperties(_, var value, _) -> {
          changed.add(new Part(Kind.PROPERTY, null));
          if (!(value instanceof Expression.MapLiteral) && mayHoldElement(value)) {
            read.add(new Part(Kind.PROPERTY, null));
          }
        }
      }
    }
    return this;
  }

  Effects add(@Nullable Expression expression) {
    if (expression == null || !mayHoldElement(expression)) {
      return this;
    }
    if (expression instanceof Expression.Subquery subquery) {
      nested(subquery.query(), bound);
    } else if (expression instanceof Expression.Property(var subject, String key)
        && mayHoldElement(subject)) {
      read.add(new Part(Kind.PROPERTY, key));
    } else if (Expressions.readsUnnamedProperty(expression)) {
      read.add(new Part(Kind.PROPERTY, null));
    }
    if (expression instanceof Expression.HasLabel
        || expression instanceof Expression.HasDynamicLabels
        || (expression instanceof Expression.FunctionCall call
            && call.function().traits().has(Traits.READS_LABELS))) {
      read.add(new Part(Kind.LABEL, null));
    }
    Expressions.children(expression).forEach(this::add);
    return this;
  }

  /** Parameters hold no vertex and no edge, so {@code row.amount} reads nothing from the graph. */
  private boolean mayHoldElement(Expression expression) {
    return !context.isData(expression);
  }

  /** Adds a query that sees at least these variables, and whose own are forgotten afterwards. */
  private void nested(Query query, Set<String> visible) {
    Set<String> before = Set.copyOf(bound);
    Set<String> start = Set.copyOf(visible);
    for (Query.Single part :
        query instanceof Query.Union union ? union.parts() : List.of((Query.Single) query)) {
      bound.clear();
      bound.addAll(start);
      addAll(part.clauses());
    }
    bound.clear();
    bound.addAll(before);
  }

  private void project(Projection projection) {
    projection.items().forEach(item -> add(item.expression()));
    projection.orderBy().forEach(key -> add(key.expression()));
    bound.clear();
    bound.addAll(projection.names());
  }

  private void match(PathPattern pattern) {
    add(pattern.selector().where());
    pattern.nameSources().forEach(this::add);
    for (PathPattern.Node node : pattern.nodes()) {
      String label = nameOf(node.labels());
      // A new vertex has no edge, so a pattern with one finds it only through a new edge.
      boolean needsEdge =
          pattern.links().stream()
              .anyMatch(
                  link -> link instanceof PathPattern.Relationship edge && edge.repeat() == null);
      if (isNew(node) && !needsEdge) {
        read.add(new Part(Kind.VERTEX, label));
      }
      if (node.labels() != null && !context.isKeyedLabel(node.labels())) {
        read.add(new Part(Kind.LABEL, label));
      }
      int token = label == null ? Catalog.UNKNOWN : context.names.label(label);
      add(node.properties());
      for (String key : Patterns.entries(node.properties()).keySet()) {
        boolean isKey = context.isKey(token, key);
        if (isKey) {
          read.add(new Part(Kind.VERTEX, label));
        }
        if (!isKey || !keysStay) {
          read.add(new Part(Kind.PROPERTY, key));
        }
      }
    }
    for (PathPattern.Link link : pattern.links()) {
      switch (link) {
        case PathPattern.Relationship edge -> {
          read.add(new Part(Kind.EDGE, nameOf(edge.types())));
          add(edge.properties());
          Patterns.entries(edge.properties())
              .keySet()
              .forEach(key -> read.add(new Part(Kind.PROPERTY, key)));
        }
        case PathPattern.Group _ -> readAll();
      }
    }
  }

  private void create(PathPattern pattern) {
    pattern.nameSources().forEach(this::add);
    createsDynamic |= !pattern.nameSources().isEmpty();
    for (PathPattern.Node node : pattern.nodes()) {
      add(node.properties());
      if (node.labels() != null && !node.labels().sources().isEmpty()) {
        created.add(new Part(Kind.VERTEX, null));
      }
      if (isNew(node)) {
        Patterns.labelsToCreate(node).forEach(label -> created.add(new Part(Kind.VERTEX, label)));
      }
    }
    for (PathPattern.Link link : pattern.links()) {
      PathPattern.Relationship edge = (PathPattern.Relationship) link;
      add(edge.properties());
      created.add(new Part(Kind.EDGE, nameOf(edge.types())));
    }
  }

  private boolean isNew(PathPattern.Node node) {
    return node.variable() == null || bound.add(node.variable());
  }

  private void readAll() {
    for (Kind kind : Kind.values()) {
      read.add(new Part(kind, null));
    }
  }

  private static @Nullable String nameOf(@Nullable LabelExpression labels) {
    return labels instanceof LabelExpression.Name(String name) ? name : null;
  }
}
