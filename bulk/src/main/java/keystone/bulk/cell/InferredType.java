package keystone.bulk.cell;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.cell.Cell.Look;
import keystone.model.column.ValueColumn;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column that declares none: the one that its property has already, or else the
 * narrowest that changes none of its values.
 *
 * <p>A reading goes by the current guess, and counts what all cells look like. If the counts then
 * call for another type, the column is read again. So the type depends on the whole column, never
 * on where in it a value lies, and yet a right guess costs only one reading.
 */
public final class InferredType implements ColumnType {
  private static final Look[] LOOKS = Look.values();

  private final String column;
  private final SeenTypes seenTypes;
  private final boolean isKey;
  private final long[] counts = new long[LOOKS.length];
  private final Map<Look, Example> examples = new EnumMap<>(Look.class);
  private PointMeanings points = new PointMeanings();
  private ScalarType guess = ScalarType.STRING;
  private @Nullable ColumnType followed;

  // Bit n stands for numbers with n decimals: those that the column has, and those by which one of
  // its padded decimals could be written shorter.
  private long scales;
  private long shorterScales;

  public InferredType(String column, SeenTypes seenTypes, boolean isKey) {
    this.isKey = isKey;
    this.column = column;
    this.seenTypes = seenTypes;
  }

  public synchronized ScalarType type() {
    return guess;
  }

  /** What its cells are read as, which may be a type that no look tells. */
  synchronized ColumnType resultingType() {
    return followed != null && isImposed() ? followed : guess;
  }

  /** Takes the type that the property has already, if any. Call it before anything is read. */
  public synchronized void follow() {
    followed = seenTypes.settledType();
  }

  @Override
  public synchronized CellParser newParser(String file) {
    return followed != null && isImposed()
        ? skippingBlanks(withPlainItems(followed).newParser(file))
        : new Counting(file, guess);
  }

  /** Each item of a list must look like its type, as a value by itself must. */
  private ColumnType withPlainItems(ColumnType type) {
    if (!(type instanceof ListType(ScalarType item)) || !isToldByItsLook(item)) {
      return type instanceof ListType list ? list.refusingBrackets(column) : type;
    }
    return new ListType((cell, _, values) -> {
      if (cell.isBlank()) {
        values.addNull();
      } else if (!item.append(cell, cell.look(), values)) {
        throw new BadCell(
            "%s is not plainly an item of a %s, which the property holds. Say which the column holds, with --type %3$s=%2$s or --type %3$s=string[]"
                .formatted(BadCell.quote(cell.trimmed()), type, column));
      }
    });
  }

  /** Only in a column that is declared can a quoted empty cell be a value. */
  private CellParser skippingBlanks(CellParser parser) {
    return new CellParser() {
      @Override
      public void parse(Cell cell, long line, ValueColumn values) {
        refuseTotals(cell);
        (cell.isBlank() ? IGNORING : parser).parse(cell, line, values);
      }

      @Override
      public void take(Object value, long line, ValueColumn values) {
        parser.take(value, line, values);
      }
    };
  }

  private void refuseTotals(Cell cell) {
    if (isKey && cell.namesATotal()) {
      throw new BadCell(
          "%s may start a row of totals. Remove that, or if it is a key, pass --type %s=string"
              .formatted(BadCell.quote(cell.trimmed()), column));
    }
  }

  /**
   * Has each column take the type that the cells counted so far call for, and forget them. Says
   * whether that changed any type.
   *
   * @param whole every cell was counted, so a column with strays or two readings can be refused
   */
  public static boolean settle(List<InferredType> columns, boolean whole) {
    Set<String> filesWithDecimals = new HashSet<>();
    columns.forEach(column -> filesWithDecimals.addAll(column.filesWithDecimals()));
    boolean changed = false;
    for (InferredType column : columns) {
      changed |= column.settleAmong(filesWithDecimals, whole);
    }
    return changed;
  }

  private synchronized Set<String> filesWithDecimals() {
    return narrowest() == ScalarType.DOUBLE ? points.filesWithDecimals() : Set.of();
  }

  private synchronized boolean settleAmong(Set<String> filesWithDecimals, boolean whole) {
    ScalarType before = guess;
    guess = narrowest();
    if (whole && count(LOOKS) > 0) {
      refuseStrays();
      refuseDoubtfulPoints(filesWithDecimals);
      seenTypes.addFound(guess, Collections.min(examples.values(), Example.EARLIEST).file());
    }
    scales = 0;
    shorterScales = 0;
    points = new PointMeanings();
    examples.clear();
    Arrays.fill(counts, 0);
    return guess != before;
  }

  /** Writes what has been counted, for another process to add to its own. */
  public synchronized void writeCounts(ByteWriter out) {
    out.writeLong(scales);
    out.writeLong(shorterScales);
    out.writeVarInt(examples.size());
    examples.forEach((look, example) -> {
      out.writeEnum(look);
      out.writeVarLong(counts[look.ordinal()]);
      example.write(out);
    });
    points.write(out);
  }

  public synchronized void addCounts(ByteReader in) {
    addScales(in.readLong(), in.readLong());
    for (int looks = in.readVarInt(); looks > 0; looks--) {
      add(in.readEnum(LOOKS), in.readVarLong(), Example.read(in));
    }
    points.addAll(in);
  }

  @Override
  public synchronized String toString() {
    return followed != null && isImposed() ? followed + " (as before)" : guess.toString();
  }

  /** A number or a truth value must still look like one, or it may be a reference after all. */
  private boolean isImposed() {
    return !isToldByItsLook(followed);
  }

  private static boolean isToldByItsLook(@Nullable ColumnType type) {
    return type == ScalarType.LONG || type == ScalarType.DOUBLE || type == ScalarType.BOOLEAN;
  }

  private ScalarType narrowest() {
    long all = count(LOOKS);
    if (all == 0) {
      return followed == ScalarType.LONG ? ScalarType.LONG : ScalarType.STRING;
    }
    boolean doubles = !isKey && all == count(Look.INTEGER, Look.DECIMAL, Look.PADDED_DECIMAL);
    if (all == count(Look.INTEGER, Look.LARGE_INTEGER)
        && !(doubles && followed == ScalarType.DOUBLE)) {
      return ScalarType.LONG;
    }
    if (doubles) {
      return ScalarType.DOUBLE;
    }
    return !isKey && all == count(Look.BOOLEAN) ? ScalarType.BOOLEAN : ScalarType.STRING;
  }

  /** One "N/A" must not quietly turn a million amounts into text. */
  private void refuseStrays() {
    // However many placeholders there are, they say nothing of the column's type.
    long all = count(LOOKS) - count(Look.PLACEHOLDER);
    if (count(Look.BOOLEAN) * 2 > all && count(Look.BOOLEAN) < count(LOOKS)) {
      throw stray("true or false", Stream.of(LOOKS).filter(look -> look != Look.BOOLEAN));
    }
    long decimals = count(Look.DECIMAL, Look.PADDED_DECIMAL, Look.LONG_DECIMAL);
    long codes = isKey ? 0 : count(Look.CODE);
    if ((count(Look.INTEGER, Look.LARGE_INTEGER, Look.FORMATTED_NUMBER) + decimals + codes) * 2
        <= all) {
      return;
    }
    if (count(Look.TEXT, Look.BOOLEAN, Look.PLACEHOLDER) > 0) {
      throw stray("numbers", Stream.of(Look.TEXT, Look.BOOLEAN, Look.PLACEHOLDER));
    }
    Example formatted = examples.get(Look.FORMATTED_NUMBER);
    if (formatted != null) {
      throw refusal(
          Stream.of(Look.FORMATTED_NUMBER), "is not plainly a number. " + formatted.advice());
    }
    if (decimals > 0 && isKey) {
      throw refusal(
          Stream.of(Look.DECIMAL, Look.PADDED_DECIMAL, Look.LONG_DECIMAL),
          "is no key: those are integers or text. Correct it");
    }
    if (decimals + codes > 0) {
      refuseLosses();
    }
  }

  /** A column of numbers must not hold two that differ only as text, as references can. */
  private void refuseLosses() {
    String allow = ". To read it as a number even so, pass --type " + column + "=double";
    if (count(Look.LARGE_INTEGER, Look.DIGITS, Look.LONG_DECIMAL) > 0) {
      throw refusal(
          Stream.of(Look.LARGE_INTEGER, Look.DIGITS, Look.LONG_DECIMAL),
          "would change if read as a decimal number" + allow);
    }
    if (count(Look.CODE) > 0) {
      throw refusal(Stream.of(Look.CODE), "may be a reference, and not a power of ten" + allow);
    }
    if ((scales & shorterScales) != 0 && followed != ScalarType.DOUBLE) {
      throw refusal(
          Stream.of(Look.PADDED_DECIMAL),
          "ends in a zero that other numbers in its column do without, so it may be a reference"
              + allow);
    }
  }

  private void refuseDoubtfulPoints(Set<String> filesWithDecimals) {
    Optional<Example> doubtful = points.firstDoubtful(filesWithDecimals);
    if (guess == ScalarType.DOUBLE && doubtful.isPresent()) {
      throw doubtful
          .get()
          .refusal(
              column,
              "has two readings in a file with semicolons. If its point groups thousands, pass --decimal-comma --thousands-separator \".\". If it marks decimals, pass --type %s=double"
                  .formatted(column));
    }
  }

  private BulkException stray(String majority, Stream<Look> strays) {
    Example first = earliest(strays);
    String flag = column + "=" + first.text();
    return first.refusal(
        column,
        "is in a column of %s. Correct it, or if it stands for no value, pass --null-text %s"
            .formatted(majority, flag.matches("[\\w./=-]{1,80}") ? flag : BadCell.quote(flag)));
  }

  private BulkException refusal(Stream<Look> looks, String problem) {
    return earliest(looks).refusal(column, problem);
  }

  private Example earliest(Stream<Look> looks) {
    return looks
        .filter(examples::containsKey)
        .map(examples::get)
        .min(Example.EARLIEST)
        .orElseThrow();
  }

  private long count(Look... looks) {
    return Stream.of(looks).mapToLong(look -> counts[look.ordinal()]).sum();
  }

  private synchronized void add(Look look, long count, Example example) {
    counts[look.ordinal()] += count;
    examples.merge(look, example, Example::orEarlier);
  }

  private synchronized void addScales(long seen, long shorter) {
    scales |= seen;
    shorterScales |= shorter;
  }

  private synchronized void addPoints(PointMeanings seen) {
    points.addAll(seen);
  }

  private final class Counting implements CellParser {
    private final String file;
    private final ScalarType type;
    private final long[] seen = new long[LOOKS.length];
    private final @Nullable Example[] first = new Example[LOOKS.length];
    private final PointMeanings seenPoints = new PointMeanings();
    private long seenScales;
    private long seenShorter;
    private boolean fits = true;

    Counting(String file, ScalarType type) {
      this.file = file;
      this.type = type;
    }

    @Override
    public void parse(Cell cell, long line, ValueColumn values) {
      if (cell.isBlank()) {
        values.addNull();
        return;
      }
      refuseTotals(cell);
      append(cell, cell.look(), line, values);
    }

    /** Text that a file has typed as text stays so, whatever it looks like. */
    @Override
    public void take(Object value, long line, ValueColumn values) {
      if (value instanceof String text) {
        append(new Cell(NumberStyle.PLAIN).set(text), Look.TEXT, line, values);
      } else {
        CellParser.super.take(value, line, values);
      }
    }

    private void append(Cell cell, Look look, long line, ValueColumn values) {
      if (seen[look.ordinal()]++ == 0) {
        String advice = look == Look.FORMATTED_NUMBER ? cell.advice() : "";
        first[look.ordinal()] = new Example(file, line, cell.trimmed(), advice);
      }
      if (look == Look.INTEGER) {
        seenScales |= 1;
      } else if ((look == Look.DECIMAL || look == Look.PADDED_DECIMAL) && cell.scale() >= 0) {
        long own = bitOf(cell.scale());
        seenScales |= own;
        seenShorter |= own - bitOf(cell.scale() - cell.trailingZeros());
      }
      if (cell.pointMayGroup()) {
        seenPoints.note(cell, look, file, line);
      }
      if (!type.append(cell, look, values)) {
        fits = false;
        values.addNull();
      }
    }

    private static long bitOf(int scale) {
      return 1L << Math.min(scale, Long.SIZE - 2);
    }

    @Override
    public boolean finish() {
      addScales(seenScales, seenShorter);
      addPoints(seenPoints);
      for (Look look : LOOKS) {
        Example example = first[look.ordinal()];
        if (example != null) {
          add(look, seen[look.ordinal()], example);
        }
      }
      return fits;
    }
  }
}
