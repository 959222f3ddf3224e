package keystone.query.plan;

import java.util.List;
import keystone.model.catalog.LabelMarks;
import keystone.query.graph.Graph;

/** Names that need tokens before a plan can run. It must then be planned again. */
public record NewNames(List<String> labels, List<String> types, List<String> properties) {
  public boolean isEmpty() {
    return labels.isEmpty() && types.isEmpty() && properties.isEmpty();
  }

  /** Makes some or all of them. The stamp's name goes by itself, since no team pays for it. */
  void createIn(Graph graph) {
    if (properties.contains(LabelMarks.CREATION_STAMP)) {
      graph.createStampToken();
    } else {
      graph.createTokens(labels, types, properties);
    }
  }

  void addAll(NewNames more) {
    addMissing(labels, more.labels);
    addMissing(types, more.types);
    addMissing(properties, more.properties);
  }

  private static void addMissing(List<String> names, List<String> more) {
    more.stream().filter(name -> !names.contains(name)).forEach(names::add);
  }
}
