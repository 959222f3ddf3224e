package keystone.cypher.ast;

import java.util.List;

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
    };
  }

  /** The names in it, in order and each once. */
  default List<String> names() {
    return switch (this) {
      case Name(String name) -> List.of(name);
      case AllOf(var parts) -> namesOf(parts);
      case AnyOf(var parts) -> namesOf(parts);
      case Not(var operand) -> operand.names();
      case Wildcard _, IdentifiedBy _ -> List.of();
    };
  }

  /** Whether it only lists labels that a vertex must have. */
  default boolean isPlainList() {
    return this instanceof Name
        || (this instanceof AllOf(var parts)
            && parts.stream().allMatch(LabelExpression::isPlainList));
  }

  private static List<String> namesOf(List<LabelExpression> parts) {
    return parts.stream().flatMap(part -> part.names().stream()).distinct().toList();
  }
}
