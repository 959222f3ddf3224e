package keystone.cypher.ast;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A test of a vertex's labels, or of an edge's type. */
public sealed interface LabelExpression {

  /** {@code :Account}. */
  record Name(String name) implements LabelExpression {}

  /** {@code :A&B} or {@code :A:B}. */
  record AllOf(List<LabelExpression> parts) implements LabelExpression {}

  /** {@code :A|B}. */
  record AnyOf(List<LabelExpression> parts) implements LabelExpression {}

  /** {@code :!A}. */
  record Not(LabelExpression operand) implements LabelExpression {}

  /** {@code :%}: any label at all. */
  record Wildcard() implements LabelExpression {}

  /**
   * {@code :$(names)}, {@code :$all(names)} or {@code :$any(names)}, where each row gives a string
   * or a list of them. Only patterns hold these, and only until a row's names are filled in.
   */
  record Dynamic(Expression source, boolean any) implements LabelExpression {
    /** What it stands for, given these names. */
    public LabelExpression with(List<String> names) {
      List<LabelExpression> parts = names.stream().<LabelExpression>map(Name::new).toList();
      return parts.size() == 1 ? parts.getFirst() : any ? new AnyOf(parts) : new AllOf(parts);
    }
  }

  /** Made only by the planner: the token of the label in a vertex's id is this one. */
  record IdentifiedBy(int label) implements LabelExpression {}

  /** Whether a vertex with these labels passes, or an edge with this one type. */
  default boolean matches(List<String> labels) {
    return switch (this) {
      case Name(String name) -> labels.contains(name);
      case AllOf(var parts) -> parts.stream().allMatch(part -> part.matches(labels));
      case AnyOf(var parts) -> parts.stream().anyMatch(part -> part.matches(labels));
      case Not(var operand) -> !operand.matches(labels);
      case Wildcard() -> !labels.isEmpty();
      case IdentifiedBy _ -> false;
      case Dynamic _ -> throw new IllegalStateException("its names are not known yet");
    };
  }

  /** The names in it, in order and each once. */
  default List<String> names() {
    return switch (this) {
      case Name(String name) -> List.of(name);
      case AllOf(var parts) -> namesOf(parts);
      case AnyOf(var parts) -> namesOf(parts);
      case Not(var operand) -> operand.names();
      case Wildcard _, IdentifiedBy _, Dynamic _ -> List.of();
    };
  }

  /** Whether it only lists labels that a vertex must have. */
  default boolean isPlainList() {
    return this instanceof Name
        || (this instanceof Dynamic dynamic && !dynamic.any)
        || (this instanceof AllOf(var parts)
            && parts.stream().allMatch(LabelExpression::isPlainList));
  }

  /** The same, with each dynamic part replaced. */
  default LabelExpression mapDynamic(Function<Dynamic, LabelExpression> f) {
    return switch (this) {
      case Dynamic dynamic -> f.apply(dynamic);
      case AllOf(var parts) -> new AllOf(parts.stream().map(part -> part.mapDynamic(f)).toList());
      case AnyOf(var parts) -> new AnyOf(parts.stream().map(part -> part.mapDynamic(f)).toList());
      case Not(var operand) -> new Not(operand.mapDynamic(f));
      case Name _, Wildcard _, IdentifiedBy _ -> this;
    };
  }

  /** The expressions of its dynamic parts. */
  default List<Expression> sources() {
    List<Expression> sources = new ArrayList<>();
    LabelExpression _ =
        mapDynamic(dynamic -> {
          sources.add(dynamic.source);
          return dynamic;
        });
    return sources;
  }

  /** The predicate that applies it to a vertex or an edge. */
  default Expression on(Expression subject) {
    return switch (this) {
      case Dynamic(var source, boolean any) ->
          new Expression.HasDynamicLabels(subject, source, any);
      case AllOf(var parts) when !sources().isEmpty() -> on(subject, BinaryOperator.AND, parts);
      case AnyOf(var parts) when !sources().isEmpty() -> on(subject, BinaryOperator.OR, parts);
      case Not(var operand) when !sources().isEmpty() ->
          new Expression.Unary(UnaryOperator.NOT, operand.on(subject));
      default -> new Expression.HasLabel(subject, this);
    };
  }

  private static Expression on(
      Expression subject, BinaryOperator operator, List<LabelExpression> parts) {
    return Expressions.join(operator, parts.stream().map(part -> part.on(subject)).toList());
  }

  private static List<String> namesOf(List<LabelExpression> parts) {
    return parts.stream().flatMap(part -> part.names().stream()).distinct().toList();
  }
}
