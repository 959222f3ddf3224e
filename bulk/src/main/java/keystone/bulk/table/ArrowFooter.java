package keystone.bulk.table;

import java.nio.ByteBuffer;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/** Reads the schema that Arrow, pandas and polars leave in a Parquet file's footer. */
final class ArrowFooter {
  /** In the order of Arrow's numbers for them. */
  private static final List<ChronoUnit> UNITS =
      List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

  private ArrowFooter() {}

  /** By the columns' names. */
  static Map<String, ColumnNote> notes(Map<String, String> footer) {
    Map<String, ColumnNote> notes = new HashMap<>();
    String encoded = footer.get("ARROW:schema");
    if (encoded != null) {
      // A message starts with its length, which since Arrow 0.15 follows a -1.
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encoded));
      bytes.position(bytes.getInt(0) == -1 ? Long.BYTES : Integer.BYTES);
      Schema schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
      for (int at = 0; at < schema.fieldsLength(); at++) {
        ColumnNote note = noteOf(schema.fields(at));
        if (note != null) {
          notes.put(schema.fields(at).name(), note);
        }
      }
    }
    return notes;
  }

  private static @Nullable ColumnNote noteOf(Field field) {
    return switch (field.typeType()) {
      case Type.Timestamp -> {
        String zone = ((Timestamp) field.type(new Timestamp())).timezone();
        yield zone == null || zone.isEmpty() ? null : ColumnNote.ofZone(zone);
      }
      case Type.Duration ->
          new ColumnNote.Durations(UNITS.get(((Duration) field.type(new Duration())).unit()));
      case Type.Int ->
          IntStream.range(0, field.customMetadataLength())
              .mapToObj(field::customMetadata)
              .filter(entry -> "ARROW:extension:name".equals(entry.key()))
              .map(entry -> new ColumnNote.Unreadable("its numbers are codes of " + entry.value()))
              .findFirst()
              .orElse(null);
      default -> field.childrenLength() == 1 ? noteOf(field.children(0)) : null;
    };
  }
}
