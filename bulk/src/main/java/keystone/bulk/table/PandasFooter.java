package keystone.bulk.table;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import keystone.bulk.cell.BadCell;
import org.jspecify.annotations.Nullable;

/** What pandas says of its table in a Parquet file's footer, with either of its engines. */
final class PandasFooter {
  /** What pandas calls an index without a name when it stores it as a column. */
  static final String UNNAMED_INDEX = "__index_level_0__";

  private static final ObjectMapper JSON = new ObjectMapper();

  private final JsonNode root;

  PandasFooter(Map<String, String> footer) throws IOException {
    root = JSON.readTree(footer.getOrDefault("pandas", "{}"));
  }

  /** Those that a user has given to the index, whether or not it is stored as columns. */
  List<String> indexNames() {
    return root.path("index_columns")
        .valueStream()
        .map(index -> index.isTextual() ? index : index.path("name"))
        .filter(name -> name.isTextual() && !name.asText().startsWith("__index_level_"))
        .map(JsonNode::asText)
        .toList();
  }

  /**
   * An index that counts up evenly is kept only as its start and step. The default one says
   * nothing.
   */
  Stream<ImpliedColumn> ranges(long rows) {
    return root.path("index_columns")
        .valueStream()
        .filter(index ->
            index.path("name").isTextual()
                || index.path("start").asLong() != 0
                || index.path("step").asLong(1) != 1)
        .map(range ->
            new ImpliedColumn(range.path("name").asText(UNNAMED_INDEX), valuesOf(range, rows)));
  }

  /** Each part of a partitioned table has the range of the whole, and not which rows it holds. */
  private static LongFunction<@Nullable Object> valuesOf(JsonNode range, long rows) {
    long start = range.path("start").asLong();
    long step = range.path("step").asLong();
    if (Math.ceilDiv(range.path("stop").asLong() - start, step) == rows) {
      return row -> start + row * step;
    }
    BadCell lost =
        new BadCell(
            "pandas did not keep this index's values in the file. Write it again with index=True, or leave it out with --type COLUMN=ignore");
    return _ -> lost;
  }

  /** By the columns' names, for fastparquet, which leaves no schema of Arrow's. */
  Map<String, ColumnNote> notes() {
    Map<String, ColumnNote> notes = new HashMap<>();
    if (root.at("/creator/library").asText().equals("fastparquet")) {
      for (JsonNode column : root.path("columns")) {
        String name = column.path("field_name").asText();
        JsonNode zone = column.at("/metadata/timezone");
        if (zone.isTextual()) {
          notes.put(name, ColumnNote.ofZone(zone.asText()));
        } else if (column.path("pandas_type").asText().equals("timedelta64")) {
          notes.put(name, new ColumnNote.Durations(ChronoUnit.MICROS));
        }
      }
    }
    return notes;
  }
}
