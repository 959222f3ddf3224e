package keystone.cypher.ast;

/** Operators with one operand. {@code Operators.apply} evaluates them. */
public enum UnaryOperator {
  NOT,
  NEGATE,
  PLUS,
  IS_NULL,
  IS_NOT_NULL,
  /** Whether a list has no vertex twice. No text has it, but {@code ACYCLIC} becomes it. */
  ALL_DIFFERENT
}
