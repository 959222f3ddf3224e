package keystone.model.read;

import java.util.List;
import java.util.Objects;
import keystone.model.value.IndexedList;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/** A test of a stored value that storage nodes can make. It passes only where Cypher gives true. */
public enum Comparison {
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL,
  GREATER,
  GREATER_OR_EQUAL,
  /** The operand is a list. */
  IN,
  STARTS_WITH,
  IS_NULL,
  IS_NOT_NULL,
  /**
   * The value is not identical to the operand, which may be null. A scan with it as its first
   * filter reads no row where an index serves, so it may give other vertices too. It gives only
   * their {@link keystone.model.VertexId#key()}s.
   */
  MAY_DIFFER,
  /**
   * Every row passes, but a scan may leave out those that an index shows to lack what the operand,
   * a {@link keystone.model.search.Search}, asks for. So the reader must test the rows itself.
   */
  MAY_MATCH;

  public boolean test(@Nullable Object stored, @Nullable Object operand) {
    return switch (this) {
      case EQUAL -> Boolean.TRUE.equals(Values.equal(stored, operand));
      case NOT_EQUAL -> Boolean.FALSE.equals(Values.equal(stored, operand));
      case LESS -> Boolean.TRUE.equals(Values.less(stored, operand));
      case LESS_OR_EQUAL -> Boolean.TRUE.equals(Values.lessOrEqual(stored, operand));
      case GREATER -> Boolean.TRUE.equals(Values.less(operand, stored));
      case GREATER_OR_EQUAL -> Boolean.TRUE.equals(Values.lessOrEqual(operand, stored));
      case IN ->
          operand instanceof List<?> list && Boolean.TRUE.equals(IndexedList.isIn(stored, list));
      case STARTS_WITH ->
          stored instanceof String text
              && operand instanceof String prefix
              && text.startsWith(prefix);
      case IS_NULL -> stored == null;
      case IS_NOT_NULL -> stored != null;
      case MAY_DIFFER -> !Objects.equals(stored, operand);
      case MAY_MATCH -> true;
    };
  }
}
