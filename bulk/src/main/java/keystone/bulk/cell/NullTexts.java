package keystone.bulk.cell;

import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import keystone.bulk.BulkException;
import keystone.model.column.ValueColumn;
import org.jspecify.annotations.Nullable;

/**
 * A column in which some cells stand for no value. In a column of text a quoted one has two
 * readings: R and PostgreSQL quote just those that are values, and other programs quote every cell.
 */
public final class NullTexts implements ColumnType {
  private final ColumnType type;
  private final String column;
  private final Set<String> texts;
  private final @Nullable Boolean quotedNulls;
  private final LongAdder emptied = new LongAdder();
  private final AtomicReference<@Nullable Example> firstQuoted = new AtomicReference<>();

  /**
   * Wraps the type of the column's other cells.
   *
   * @param quotedNulls whether quoted cells count too. Null if nobody has said
   */
  public NullTexts(
      ColumnType type, String column, Set<String> texts, @Nullable Boolean quotedNulls) {
    this.type = type;
    this.column = column;
    this.texts = texts;
    this.quotedNulls = quotedNulls;
  }

  public ColumnType type() {
    return type;
  }

  public String column() {
    return column;
  }

  public long emptiedCells() {
    return emptied.sum();
  }

  /** Forgets all cells, since they are about to come again. */
  public void restart() {
    emptied.reset();
    firstQuoted.set(null);
  }

  /** Once the column's type is settled. */
  public void requireOneReading() {
    Example quoted = firstQuoted.get();
    if (quoted != null && mayHoldText(type)) {
      throw new BulkException(
          "%s, line %d, column %s: %s is in quotes, so it may be a value in spite of --null-text. Pass --no-quoted-nulls if it is, or --quoted-nulls if it is none."
              .formatted(quoted.file(), quoted.line(), column, BadCell.quote(quoted.text())));
    }
  }

  @Override
  public CellParser newParser(String file) {
    CellParser others = type.newParser(file);
    return new CellParser() {
      private boolean sawQuoted;

      @Override
      public void parse(Cell cell, long line, ValueColumn values) {
        if (!texts.contains(cell.trimmed())
            || (cell.isQuoted() && Boolean.FALSE.equals(quotedNulls))) {
          others.parse(cell, line, values);
          return;
        }
        if (cell.isQuoted() && quotedNulls == null && !cell.isBlank() && !sawQuoted) {
          sawQuoted = true;
          Example example = new Example(file, line, cell.trimmed(), "");
          firstQuoted.updateAndGet(known -> known == null ? example : known.orEarlier(example));
        }
        emptied.increment();
        values.addNull();
      }

      @Override
      public void take(Object value, long line, ValueColumn values) {
        others.take(value, line, values);
      }

      @Override
      public boolean finish() {
        return others.finish();
      }
    };
  }

  private static boolean mayHoldText(ColumnType type) {
    return switch (type) {
      case InferredType inferred -> mayHoldText(inferred.resultingType());
      case ListType(ColumnType item) -> mayHoldText(item);
      case ScalarType scalar -> scalar == ScalarType.STRING;
      case ZonedType _, PointType _ -> false;
      default -> true;
    };
  }
}
