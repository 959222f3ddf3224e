package keystone.bulk.export;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import keystone.model.PropertyMap;
import keystone.model.column.VertexColumn;
import keystone.model.read.Rows;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.RecordConsumer;
import org.jspecify.annotations.Nullable;

/** One writer's Parquet files, of which it has one open for each table. */
final class ParquetFiles implements RowWriter {
  /** A file's rows stay in memory until it ends, so the largest ends once all take this much. */
  private static final long MAX_HELD_BYTES = 32 << 20;

  private record OpenFile(Path path, ParquetWriter<PropertyMap> writer) {}

  private final ExportFolder folder;
  private final ParquetTables tables;
  private final Map<ParquetTables.Name, OpenFile> files = new HashMap<>();

  ParquetFiles(ExportFolder folder, ParquetTables tables) {
    this.folder = folder;
    this.tables = tables;
  }

  @Override
  public void writeVertices(Rows rows) throws IOException {
    tables.vertices(rows, this::write);
    makeRoom();
  }

  @Override
  public void writeEdges(VertexColumn starts, Rows rows) throws IOException {
    tables.edges(starts, rows, this::write);
    makeRoom();
  }

  @Override
  public void finish() throws IOException {
    for (OpenFile file : List.copyOf(files.values())) {
      finish(file);
    }
  }

  @Override
  public void abandon() throws IOException {
    for (OpenFile file : files.values()) {
      file.writer.close();
    }
    files.clear();
  }

  private void write(ParquetTables.Name table, PropertyMap row) throws IOException {
    OpenFile file = files.get(table);
    if (file == null) {
      Path path = folder.newPart(table.edges(), tables.folderOf(table));
      file =
          new OpenFile(
              path,
              new Opener(path, tables.columnsOf(table))
                  .withCompressionCodec(CompressionCodecName.SNAPPY)
                  .withMinRowCountForPageSizeCheck(1)
                  .build());
      files.put(table, file);
    }
    file.writer.write(row);
  }

  private void makeRoom() throws IOException {
    ToLongFunction<OpenFile> sizeBytes = file -> file.writer.getDataSize();
    while (files.values().stream().mapToLong(sizeBytes).sum() > MAX_HELD_BYTES) {
      finish(Collections.max(files.values(), Comparator.comparingLong(sizeBytes)));
    }
  }

  private void finish(OpenFile file) throws IOException {
    files.values().remove(file);
    file.writer.close();
    try (FileChannel written = FileChannel.open(file.path, StandardOpenOption.WRITE)) {
      written.force(true);
    }
  }

  private static final class Opener extends ParquetWriter.Builder<PropertyMap, Opener> {
    private final ParquetColumns columns;

    Opener(Path path, ParquetColumns columns) {
      super(new LocalOutputFile(path));
      this.columns = columns;
    }

    @Override
    protected Opener self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation") // The builder has no other abstract method for it.
    protected WriteSupport<PropertyMap> getWriteSupport(Configuration unused) {
      return new WriteSupport<>() {
        private @Nullable RecordConsumer out;

        @Override
        public WriteContext init(Configuration unused) {
          return new WriteContext(columns.schema(), Map.of());
        }

        @Override
        public void prepareForWrite(RecordConsumer consumer) {
          out = consumer;
        }

        @Override
        public void write(PropertyMap row) {
          columns.write(requireNonNull(out), row);
        }
      };
    }
  }
}
