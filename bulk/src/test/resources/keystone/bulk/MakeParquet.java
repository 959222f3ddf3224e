import static org.apache.parquet.column.ParquetProperties.WriterVersion.PARQUET_1_0;
import static org.apache.parquet.column.ParquetProperties.WriterVersion.PARQUET_2_0;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/**
 * Writes the files of ParquetMemoryTest into the current folder. It needs parquet-hadoop 1.15 and
 * Hadoop's client jars on the class path. Version 2 of the writer stores text as DELTA_BYTE_ARRAY.
 */
class MakeParquet {
  static final String TEXT = "optional binary name (STRING);";
  static final String LIST = "optional group tags (LIST) { repeated group list { required %s; } }";
  static final String TEXTS = LIST.formatted("binary element (STRING)");

  void main() throws IOException {
    String tall = "x".repeat(20_000);
    // 800 MB when decoded, of which each page stores one value.
    write("shared-prefixes", PARQUET_2_0, TEXT, 40_000, (row, _) -> row.add("name", tall));
    // 300 MB in the first rows, and 30 million nulls that bring the mean down.
    write("uneven-text", PARQUET_1_0, TEXT, 30_000_000, (row, at) -> {
      if (at < 15_000) {
        row.add("name", tall);
      }
    });
    write("uneven-lists", PARQUET_1_0, TEXTS, 30_000_000, (row, at) -> {
      if (at < 100) {
        addTags(row, 150, (item, _) -> item.add("element", tall));
      }
    });
    write("one-long-list", PARQUET_1_0, LIST.formatted("int32 element"), 1,
        (row, _) -> addTags(row, 8_000_000, (item, _) -> item.add("element", 1000)));
    for (WriterVersion version : WriterVersion.values()) {
      write("pages-" + (version.ordinal() + 1), version, "required int32 id;" + TEXT + TEXTS, 3000,
          (row, at) -> {
            row.add("id", at);
            if (at >= 1500) {
              row.add("name", "name " + at);
            }
            addTags(row, at % 3, (item, number) -> item.add("element", "tag " + number));
          });
    }
  }

  static void addTags(Group row, int count, ObjIntConsumer<Group> fill) {
    Group tags = row.addGroup("tags");
    for (int at = 0; at < count; at++) {
      fill.accept(tags.addGroup("list"), at);
    }
  }

  static void write(
      String name, WriterVersion version, String fields, int rows, ObjIntConsumer<Group> fill)
      throws IOException {
    MessageType schema = MessageTypeParser.parseMessageType("message row {" + fields + "}");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(Path.of(name + ".parquet")))
            .withType(schema)
            .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
            .withWriterVersion(version)
            .withDictionaryEncoding(false)
            .withStatisticsEnabled(false)
            .withSizeStatisticsEnabled(false)
            .withCompressionCodec(CompressionCodecName.ZSTD)
            .withRowGroupSize(2L << 30)
            .withPageSize(16 << 20)
            .withPageRowCountLimit(Math.max(1000, rows / 100))
            .build()) {
      for (int at = 0; at < rows; at++) {
        Group row = new SimpleGroup(schema);
        fill.accept(row, at);
        writer.write(row);
      }
    }
  }
}
