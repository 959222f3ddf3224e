package keystone.query.plan;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.ast.Assignment;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.UnaryOperator;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.read.ReadSpec;
import keystone.query.execution.NameLookup;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the catalog's {@link LabelMarks marks} which identifying labels can pass a test of
 * labels, and turns what the id cannot decide into tests of those marks.
 */
final class LabelPlanner {
  /**
   * Identifying labels, by token.
   *
   * @param may those of which some vertex may pass
   * @param must those of which every vertex passes
   */
  record Passing(BitSet may, BitSet must) {
    BitSet unsure() {
      BitSet unsure = (BitSet) may.clone();
      unsure.andNot(must);
      return unsure;
    }
  }

  /** Past this many marks, a whole row is less to read than a column for each. */
  private static final int MOST_MARKS_APART = 16;

  private final Catalog catalog;
  private final int labelCount;
  private final NameLookup names;
  private @Nullable Map<String, BitSet> carriers;

  LabelPlanner(Catalog catalog, NameLookup names) {
    this.catalog = catalog;
    this.names = names;
    this.labelCount = catalog.labels().names().size();
  }

  /**
   * For each label, the identifying labels whose vertices may have a mark for it. A plan that never
   * asks this can be blind.
   */
  private Map<String, BitSet> carriers() {
    if (carriers == null) {
      carriers = new HashMap<>();
      names.marks().forEach(mark -> noteMark(mark.carrier(), mark.label()));
    }
    return requireNonNull(carriers);
  }

  /**
   * Notes that from here on the statement may have changed labels, with marks that are not in the
   * catalog yet.
   *
   * @param carrier the target's identifying label, or {@link ReadSpec#ANY_LABEL}
   */
  void noteChange(Assignment.SetLabels change, int carrier) {
    for (String label : change.labels()) {
      int own = names.label(label);
      IntStream possible =
          carrier == ReadSpec.ANY_LABEL ? IntStream.range(0, labelCount) : IntStream.of(carrier);
      possible
          .filter(each -> each >= 0 && (each == own) != change.present())
          .forEach(each -> noteMark(each, label));
    }
  }

  private void noteMark(int carrier, String label) {
    if (!LabelMarks.hasKey(label, catalog)) {
      carriers().computeIfAbsent(label, _ -> new BitSet()).set(carrier);
    }
  }

  /** Whether a vertex of an identifying label, or of {@link ReadSpec#ANY_LABEL}, may have one. */
  boolean mayHaveMarks(int identifying) {
    return carriers().values().stream()
        .anyMatch(marked -> identifying < 0 || marked.get(identifying));
  }

  /** The caller may change the result. */
  Passing passing(LabelExpression test) {
    return switch (test) {
      case LabelExpression.IdentifiedBy(int label) -> new Passing(only(label), only(label));
      case LabelExpression.Name(String name) -> {
        Passing passing = passing(new LabelExpression.IdentifiedBy(names.label(name)));
        passing.may.or(carriersOf(name));
        passing.must.andNot(carriersOf(name));
        yield passing;
      }
      case LabelExpression.Dynamic _ ->
          throw new IllegalStateException("its names are not known yet");
      case LabelExpression.AllOf(var parts) -> joined(parts, true);
      case LabelExpression.AnyOf(var parts) -> joined(parts, false);
      case LabelExpression.Not(var operand) -> {
        Passing inner = passing(operand);
        inner.may.flip(0, labelCount);
        inner.must.flip(0, labelCount);
        yield new Passing(/* may= */ inner.must, /* must= */ inner.may);
      }
      case LabelExpression.Wildcard() -> {
        Passing passing =
            passing(new LabelExpression.Not(new LabelExpression.IdentifiedBy(Catalog.UNLABELLED)));
        carriers()
            .forEach((label, marked) -> {
              passing.may.or(marked);
              int own = names.label(label);
              if (own != Catalog.UNKNOWN && marked.get(own)) {
                passing.must.clear(own);
              }
            });
        yield passing;
      }
    };
  }

  /** The one identifying label that can pass all of these tests, else none or any. */
  int soleLabel(List<LabelExpression> tests) {
    if (tests.isEmpty()) {
      return ReadSpec.ANY_LABEL;
    }
    BitSet may = joined(tests, true).may;
    return may.isEmpty()
        ? Catalog.UNKNOWN
        : may.cardinality() == 1 ? may.nextSetBit(0) : ReadSpec.ANY_LABEL;
  }

  /**
   * The same, but any unless the tests require that label by its name. Otherwise it is the only one
   * just as long as no schema command brings another name, and the order of pages must not go by
   * that.
   */
  int namedSoleLabel(List<LabelExpression> tests) {
    int sole = soleLabel(tests);
    return sole < 0 || required(tests).anyMatch(catalog.labels().name(sole)::equals)
        ? sole
        : ReadSpec.ANY_LABEL;
  }

  /** The labels that some tests name, and that a vertex must have to pass them. */
  Stream<String> required(List<LabelExpression> tests) {
    return tests.stream()
        .flatMap(test ->
            switch (test) {
              case LabelExpression.Name(String name) -> Stream.of(name);
              case LabelExpression.IdentifiedBy(int label) ->
                  Stream.of(catalog.labels().name(label));
              case LabelExpression.AllOf(var parts) -> required(parts);
              case LabelExpression.AnyOf(var parts) when parts.size() == 1 -> required(parts);
              default -> Stream.empty();
            });
  }

  /**
   * A predicate on marks that is true for the vertices of one identifying label that pass. Null if
   * the id decides, or if it would have to name every mark.
   */
  @Nullable Expression onMarks(Expression vertex, int identifying, LabelExpression test) {
    return identifying >= 0 && passing(test).unsure().get(identifying)
        ? rewritten(vertex, identifying, test)
        : null;
  }

  /**
   * The same for a vertex whose identifying label is not known, by each label that needs one. Empty
   * if there is none, or if they cannot all be had.
   */
  Map<Integer, Expression> onMarksOfEach(Expression vertex, LabelExpression test) {
    BitSet unsure = passing(test).unsure();
    if ((long) unsure.cardinality() * test.names().size() > MOST_MARKS_APART) {
      return Map.of();
    }
    Map<Integer, Expression> each = new TreeMap<>();
    unsure.stream()
        .forEach(label -> each.computeIfAbsent(label, _ -> rewritten(vertex, label, test)));
    return each.size() == unsure.cardinality() ? each : Map.of();
  }

  private @Nullable Expression rewritten(Expression vertex, int identifying, LabelExpression test) {
    Passing passing = passing(test);
    if (!passing.unsure().get(identifying)) {
      return new Expression.Literal(passing.must.get(identifying));
    }
    String carrier = catalog.labels().name(identifying);
    return switch (test) {
      case LabelExpression.Name(String name) ->
          new Expression.Unary(
              name.equals(carrier) ? UnaryOperator.IS_NULL : UnaryOperator.IS_NOT_NULL,
              new Expression.Property(vertex, LabelMarks.name(carrier, name)));
      case LabelExpression.Not(var operand) -> negated(rewritten(vertex, identifying, operand));
      case LabelExpression.AllOf(var parts) ->
          rewritten(vertex, identifying, parts, BinaryOperator.AND);
      case LabelExpression.AnyOf(var parts) ->
          rewritten(vertex, identifying, parts, BinaryOperator.OR);
      case LabelExpression.Wildcard _, LabelExpression.IdentifiedBy _, LabelExpression.Dynamic _ ->
          null;
    };
  }

  private @Nullable Expression rewritten(
      Expression vertex, int identifying, List<LabelExpression> parts, BinaryOperator operator) {
    List<Expression> all =
        parts.stream()
            .flatMap(part -> Stream.ofNullable(rewritten(vertex, identifying, part)))
            .toList();
    return all.size() == parts.size() ? Expressions.join(operator, all) : null;
  }

  /** Keeps a test of one mark in a form that storage nodes can make. */
  private static @Nullable Expression negated(@Nullable Expression test) {
    if (test instanceof Expression.Unary(var operator, Expression.Property mark)) {
      return new Expression.Unary(
          operator == UnaryOperator.IS_NULL ? UnaryOperator.IS_NOT_NULL : UnaryOperator.IS_NULL,
          mark);
    }
    return test == null ? null : new Expression.Unary(UnaryOperator.NOT, test);
  }

  private Passing joined(List<LabelExpression> parts, boolean allOf) {
    BiConsumer<BitSet, BitSet> operator = allOf ? BitSet::and : BitSet::or;
    Passing all = new Passing(new BitSet(), new BitSet());
    all.may.set(0, labelCount, allOf);
    all.must.set(0, labelCount, allOf);
    for (LabelExpression part : parts) {
      Passing next = passing(part);
      operator.accept(all.may, next.may);
      operator.accept(all.must, next.must);
    }
    return all;
  }

  private BitSet carriersOf(String label) {
    return LabelMarks.hasKey(label, catalog)
        ? new BitSet()
        : carriers().getOrDefault(label, new BitSet());
  }

  private static BitSet only(int token) {
    BitSet one = new BitSet();
    if (token != Catalog.UNKNOWN) {
      one.set(token);
    }
    return one;
  }
}
