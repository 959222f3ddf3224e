package keystone.bulk.mapping;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Files of vertices. Without a label here, their header has to give one, or they get none.
 *
 * @param moreLabels those that every vertex has beside its identifying label
 */
public record VertexFiles(@Nullable LabelColumn key, List<String> moreLabels, List<Path> files) {
  /** Reads {@code [LABEL[:LABEL...][.KEY_COLUMN]=]FILE[,FILE...]}. */
  public static VertexFiles parse(String text) {
    FileList list = FileList.parse(text);
    if (list.subject().isEmpty()) {
      return new VertexFiles(null, List.of(), list.files());
    }
    LabelColumn all = LabelColumn.parse(list.subject());
    List<String> labels =
        Stream.of(all.label().split(":", -1)).map(String::strip).distinct().toList();
    if (labels.contains("")) {
      throw new IllegalArgumentException("'" + list.subject() + "' has an empty label");
    }
    return new VertexFiles(
        new LabelColumn(labels.getFirst(), all.column()),
        labels.subList(1, labels.size()),
        list.files());
  }
}
