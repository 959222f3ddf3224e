package keystone.store.filter;

import java.time.ZonedDateTime;
import keystone.model.column.ValueColumn;
import keystone.model.read.Comparison;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of a column with an operand, which may change from vertex to vertex.
 *
 * <p>{@link Comparison#test} defines the outcome. Against a number, it comes down to a range of
 * integers and a range of floats, and those are tested without unpacking anything into objects.
 */
public final class Condition {
  /** Integers and floats up to this size convert into each other exactly. */
  private static final double EXACT = 0x1p53;

  private final int token;
  private Comparison comparison = Comparison.IS_NOT_NULL;
  private @Nullable Object operand;
  private boolean operandIsLong;
  private long longOperand;
  private boolean active;
  private boolean passesOtherKinds;
  private boolean hasLongRange;
  private long low;
  private long high;
  private boolean hasDoubleRange;
  private double lowDouble;
  private double highDouble;

  /** A condition that passes everything until it is set. */
  public Condition(int token) {
    this.token = token;
  }

  public int token() {
    return token;
  }

  public Comparison comparison() {
    return comparison;
  }

  public @Nullable Object operand() {
    return operandIsLong ? (Object) longOperand : operand;
  }

  public boolean isActive() {
    return active;
  }

  public void clear() {
    active = false;
  }

  public Condition set(Comparison newComparison, @Nullable Object value) {
    if (value instanceof Long number) {
      return setLong(newComparison, number);
    }
    start(newComparison);
    operand = value;
    if (value instanceof Double number && Math.abs(number) < EXACT && isRange()) {
      setDoubleRange(number);
      hasLongRange = true;
      low = (long) Math.ceil(lowDouble);
      high = (long) Math.floor(highDouble);
    }
    return this;
  }

  public void set(Comparison newComparison, ValueColumn operands, int row) {
    if (operands.kind(row) == ValueColumn.LONG) {
      setLong(newComparison, operands.getLong(row));
    } else {
      set(newComparison, operands.get(row));
    }
  }

  public Condition setLong(Comparison newComparison, long value) {
    start(newComparison);
    operandIsLong = true;
    longOperand = value;
    hasLongRange = true;
    switch (newComparison) {
      case EQUAL -> setRange(value, value, true);
      case LESS -> setRange(Long.MIN_VALUE, value - 1, value != Long.MIN_VALUE);
      case LESS_OR_EQUAL -> setRange(Long.MIN_VALUE, value, true);
      case GREATER -> setRange(value + 1, Long.MAX_VALUE, value != Long.MAX_VALUE);
      case GREATER_OR_EQUAL -> setRange(value, Long.MAX_VALUE, true);
      default -> hasLongRange = false;
    }
    if (hasLongRange && Math.abs((double) value) < EXACT) {
      setDoubleRange((double) value);
    }
    return this;
  }

  /**
   * Drops only the rows of integer columns that lie outside a range. It serves a limit, where any
   * row of which nothing is known has to be kept.
   */
  public void setLenient(long newLow, long newHigh) {
    start(Comparison.IS_NOT_NULL);
    passesOtherKinds = true;
    hasLongRange = true;
    low = newLow;
    high = newHigh;
  }

  /**
   * On a column of {@link Shape#secondsOf}, drops the rows whose datetime is sure to fail a
   * comparison. Against any other operand it passes everything.
   */
  public void setSeconds(Comparison newComparison, @Nullable Object value) {
    if (!(value instanceof ZonedDateTime time)) {
      clear();
      return;
    }
    long seconds = time.toEpochSecond();
    switch (newComparison) {
      case EQUAL -> setLenient(seconds, seconds);
      case LESS, LESS_OR_EQUAL -> setLenient(Long.MIN_VALUE, seconds);
      case GREATER, GREATER_OR_EQUAL -> setLenient(seconds, Long.MAX_VALUE);
      default -> clear();
    }
  }

  /** No integer below this passes. */
  public long low() {
    return active && hasLongRange ? low : Long.MIN_VALUE;
  }

  public long high() {
    return active && hasLongRange ? high : Long.MAX_VALUE;
  }

  /** Whether no row with these bounds can pass. */
  public boolean excludes(Shape summary) {
    int column = active && hasLongRange ? summary.findLongs(token) : -1;
    return column >= 0 && isOutside(summary, column);
  }

  /** Whether every row passes, by bounds in which no row lacks an integer column. */
  public boolean includes(Shape summary) {
    int column = active && hasLongRange ? summary.findLongs(token) : -1;
    return !active || (column >= 0 && low <= summary.min(column) && high >= summary.max(column));
  }

  public boolean test(@Nullable Object stored) {
    return !active || passesOtherKinds || comparison.test(stored, operand());
  }

  /** Narrows a selection, and returns its new size. */
  public int narrow(Chunk chunk, int[] selection, int count) {
    if (!active) {
      return count;
    }
    Shape shape = chunk.shape();
    int column = shape.find(token);
    if (column < 0 || !hasLongRange || shape.kind(column) != Shape.LONG) {
      return narrowOtherKinds(chunk, column, selection, count);
    }
    if (low <= shape.min(column) && high >= shape.max(column)) {
      return count;
    }
    return isOutside(shape, column) ? 0 : chunk.keepBetween(column, low, high, selection, count);
  }

  private int narrowOtherKinds(Chunk chunk, int column, int[] selection, int count) {
    if (passesOtherKinds || column < 0) {
      return test(null) ? count : 0;
    }
    boolean doubles = hasDoubleRange && chunk.shape().kind(column) == Shape.DOUBLE;
    Object against = doubles ? null : operand();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      if (doubles
          ? isInDoubleRange(Double.longBitsToDouble(chunk.bits(column, row)))
          : comparison.test(chunk.value(column, row), against)) {
        selection[kept++] = row;
      }
    }
    return kept;
  }

  private boolean isInDoubleRange(double value) {
    return value >= lowDouble && value <= highDouble;
  }

  private boolean isOutside(Shape shape, int column) {
    return low > high || low > shape.max(column) || high < shape.min(column);
  }

  private void start(Comparison newComparison) {
    comparison = newComparison;
    active = true;
    operandIsLong = false;
    passesOtherKinds = false;
    hasLongRange = false;
    hasDoubleRange = false;
  }

  private boolean isRange() {
    return switch (comparison) {
      case EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
      default -> false;
    };
  }

  private void setRange(long newLow, long newHigh, boolean possible) {
    low = possible ? newLow : 1;
    high = possible ? newHigh : 0;
  }

  private void setDoubleRange(double value) {
    hasDoubleRange = true;
    lowDouble =
        switch (comparison) {
          case GREATER -> Math.nextUp(value);
          case EQUAL, GREATER_OR_EQUAL -> value;
          default -> Double.NEGATIVE_INFINITY;
        };
    highDouble =
        switch (comparison) {
          case LESS -> Math.nextDown(value);
          case EQUAL, LESS_OR_EQUAL -> value;
          default -> Double.POSITIVE_INFINITY;
        };
  }
}
