package keystone.query.result;

import org.jspecify.annotations.Nullable;

/** Takes a statement's rows, on the statement's fiber. */
@FunctionalInterface
public interface RowSink {
  /**
   * Takes one row, and keeps the array if it likes. May block to slow the statement, or throw to
   * end it.
   *
   * @param values each is a value that a property can hold, a list, a map with string keys, a
   *     {@link ResultNode}, a {@link ResultRelationship} or a {@link ResultPath}
   */
  void row(@Nullable Object[] values);

  /** Takes a row that the statement might as well have given before the last one. */
  default void tiedRow(@Nullable Object[] values) {
    row(values);
  }
}
