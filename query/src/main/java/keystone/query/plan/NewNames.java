package keystone.query.plan;

import java.util.List;
import keystone.model.catalog.LabelMarks;
import keystone.query.graph.Graph;

/** Names that need tokens before a plan can run. It must then be planned again. */
public record NewNames(List<String> labels, List<String> types, List<String> properties) {
  /** But for the stamp's. */
  public boolean isEmpty() {
    return labels.isEmpty() && types.isEmpty() && properties.size() == (hasStamp() ? 1 : 0);
  }

  /** That name is made by itself, since no team pays for it and a checkpoint is read without it. */
  public boolean hasStamp() {
    return properties.contains(LabelMarks.CREATION_STAMP);
  }

  void createIn(Graph graph) {
    graph.createTokens(labels, types, properties);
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
