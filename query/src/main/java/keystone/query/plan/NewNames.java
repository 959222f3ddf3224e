package keystone.query.plan;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import java.util.List;

/** Names that need tokens before a plan can run. It must then be planned again. */
public record NewNames(List<String> labels, List<String> types, List<String> properties) {
  public boolean isEmpty() {
    return labels.isEmpty() && types.isEmpty() && properties.isEmpty();
  }

  /** The failure of a write whose name has no token, although one was asked for. */
  static KeystoneException notMade() {
    return new KeystoneException(ErrorCode.INTERNAL, "A name that is written could not be made");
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
