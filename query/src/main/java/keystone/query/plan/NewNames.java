package keystone.query.plan;

import java.util.List;

/** Names that need tokens before a plan can run. It must then be planned again. */
public record NewNames(List<String> labels, List<String> types, List<String> properties) {
  public boolean isEmpty() {
    return labels.isEmpty() && types.isEmpty() && properties.isEmpty();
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
