package keystone.bulk.export;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import keystone.cypher.function.Conversions;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** The type of a Parquet column that holds a value: a single one of a kind, or a list of them. */
record ParquetType(Kind kind, boolean isList) {
  static final Comparator<ParquetType> ORDER =
      Comparator.comparing(ParquetType::isList).thenComparing(ParquetType::kind);

  /** Only types that Spark can read. Everything else is written as Cypher's text of it. */
  enum Kind {
    BOOLEAN(PrimitiveTypeName.BOOLEAN),
    INTEGER(PrimitiveTypeName.INT64),
    FLOAT(PrimitiveTypeName.DOUBLE),
    STRING(PrimitiveTypeName.BINARY),
    BYTES(PrimitiveTypeName.BINARY),
    DATE(PrimitiveTypeName.INT32),
    DATETIME(PrimitiveTypeName.INT64),
    LOCALDATETIME(PrimitiveTypeName.INT64);

    /** Microseconds of so many years fit in 64 bits. */
    private static final int MAX_YEAR = 290_000;

    private final PrimitiveTypeName stored;

    Kind(PrimitiveTypeName stored) {
      this.stored = stored;
    }

    static Kind of(@Nullable Object value) {
      return switch (value) {
        case Boolean _ -> BOOLEAN;
        case Long _ -> INTEGER;
        case Double _ -> FLOAT;
        case byte[] _ -> BYTES;
        case LocalDate date when Math.abs(date.getYear()) <= MAX_YEAR -> DATE;
        case ZonedDateTime time when Math.abs(time.getYear()) <= MAX_YEAR -> DATETIME;
        case LocalDateTime time when Math.abs(time.getYear()) <= MAX_YEAR -> LOCALDATETIME;
        case null, default -> STRING;
      };
    }

    Type field(String name) {
      LogicalTypeAnnotation meaning =
          switch (this) {
            case STRING -> LogicalTypeAnnotation.stringType();
            case DATE -> LogicalTypeAnnotation.dateType();
            case DATETIME, LOCALDATETIME ->
                LogicalTypeAnnotation.timestampType(
                    this == DATETIME, LogicalTypeAnnotation.TimeUnit.MICROS);
            case BOOLEAN, INTEGER, FLOAT, BYTES -> null;
          };
      return Types.optional(stored).as(meaning).named(name);
    }

    void write(RecordConsumer out, Object value) {
      switch (this) {
        case BOOLEAN -> out.addBoolean((Boolean) value);
        case INTEGER -> out.addLong((Long) value);
        case FLOAT -> out.addDouble(((Number) value).doubleValue());
        case STRING -> out.addBinary(Binary.fromString(requireNonNull(Conversions.toText(value))));
        case BYTES -> out.addBinary(Binary.fromConstantByteArray((byte[]) value));
        case DATE -> out.addInteger((int) ((LocalDate) value).toEpochDay());
        case DATETIME -> out.addLong(micros(((ZonedDateTime) value).toInstant()));
        case LOCALDATETIME ->
            out.addLong(micros(((LocalDateTime) value).toInstant(ZoneOffset.UTC)));
      }
    }

    private static long micros(Instant instant) {
      return instant.getEpochSecond() * 1_000_000 + instant.getNano() / 1000;
    }
  }

  /** Null for an empty list, which fits any column of lists. */
  static @Nullable ParquetType of(Object value) {
    if (!(value instanceof List<?> items)) {
      return new ParquetType(Kind.of(value), false);
    }
    Kind mixed = items.stream().allMatch(Number.class::isInstance) ? Kind.FLOAT : Kind.STRING;
    return items.stream()
        .map(Kind::of)
        .reduce((one, other) -> one == other ? one : mixed)
        .map(kind -> new ParquetType(kind, true))
        .orElse(null);
  }

  /** Whether a timestamp would lose the value's time zone, or its last digits. */
  static boolean losesDetail(@Nullable Object value) {
    return switch (value) {
      case ZonedDateTime time ->
          !time.getZone().equals(ZoneOffset.UTC) || losesDetail(time.toLocalDateTime());
      case LocalDateTime time -> !time.truncatedTo(ChronoUnit.MICROS).equals(time);
      case List<?> items -> items.stream().anyMatch(ParquetType::losesDetail);
      case null, default -> false;
    };
  }

  String suffix() {
    return "_" + kind.name().toLowerCase(Locale.ROOT) + (isList ? "_list" : "");
  }

  Type field(String name) {
    return isList
        ? Types.optionalList().element(kind.field("element")).named(name)
        : kind.field(name);
  }

  void write(RecordConsumer out, Object value) {
    if (!(value instanceof List<?> items)) {
      kind.write(out, value);
      return;
    }
    out.startGroup();
    if (!items.isEmpty()) {
      out.startField("list", 0);
      for (Object item : items) {
        out.startGroup();
        out.startField("element", 0);
        kind.write(out, requireNonNull(item));
        out.endField("element", 0);
        out.endGroup();
      }
      out.endField("list", 0);
    }
    out.endGroup();
  }
}
