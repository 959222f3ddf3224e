package keystone.bulk.cell;

import java.util.Comparator;
import keystone.bulk.BulkException;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** A cell that a refusal of its column can point to. */
record Example(String file, long line, String text, String advice) {
  static final Comparator<Example> EARLIEST =
      Comparator.comparing(Example::file).thenComparingLong(Example::line);

  Example orEarlier(Example other) {
    return EARLIEST.compare(this, other) <= 0 ? this : other;
  }

  BulkException refusal(String column, String problem) {
    return new BulkException(
        "%s, line %s, column %s: %s %s. To keep the column as text, pass --type %s=string."
            .formatted(file, line, column, BadCell.quote(text), problem, column));
  }

  static Example read(ByteReader in) {
    return new Example(in.readString(), in.readVarLong(), in.readString(), in.readString());
  }

  void write(ByteWriter out) {
    out.writeString(file);
    out.writeVarLong(line);
    out.writeString(text);
    out.writeString(advice);
  }
}
