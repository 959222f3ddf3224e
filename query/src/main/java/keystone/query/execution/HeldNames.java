package keystone.query.execution;

import java.util.List;
import java.util.StringJoiner;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.value.ByteLists;
import org.jspecify.annotations.Nullable;

/**
 * The name that a MERGE holds when it creates a vertex that has no key. Equal properties give equal
 * names in every process, so two such writers conflict. A collision only causes a needless replay.
 */
public final class HeldNames {
  private HeldNames() {}

  public static VertexId of(int label, PropertyMap row, Catalog catalog) {
    StringJoiner text = new StringJoiner(",");
    for (int i = 0; i < row.size(); i++) {
      if (!LabelMarks.isMark(catalog.properties().name(row.keyAt(i)))) {
        text.add(row.keyAt(i) + "=" + canonical(row.valueAt(i)));
      }
    }
    List<String> labels = LabelMarks.labelsOf(label, row, catalog);
    if (labels.size() <= 1) {
      return VertexId.of(label, VertexHash.ofText(text.toString()));
    }
    // Another MERGE may list the same labels in another order, and so be identified by another.
    labels.stream().sorted().forEach(text::add);
    return VertexId.of(Catalog.FIRST_INTERNAL_LABEL, VertexHash.ofText(text.toString()));
  }

  private static String canonical(@Nullable Object value) {
    return switch (value) {
      case Number number -> Double.toString(number.doubleValue() + 0.0);
      case byte[] bytes -> canonical(ByteLists.listOf(bytes));
      case List<?> list -> list.stream().map(HeldNames::canonical).toList().toString();
      case null, default -> String.valueOf(value);
    };
  }
}
