package keystone.query.walk;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.query.execution.Execution;
import keystone.query.execution.NameLookup;
import keystone.query.result.UnknownName;

/** A walk tells of the labels and types that its filters name, even if it meets none of them. */
public final class FilterNames {
  private FilterNames() {}

  /** Notes them as a pattern's names are noted. Each text is one step of a filter. */
  public static void note(Execution execution, List<String> labelSteps, List<String> edgeSteps) {
    NameLookup names = execution.names();
    BitSet labels = new BitSet();
    List<UnknownName> unknown = new ArrayList<>();
    for (String step : labelSteps) {
      for (FilterText.LabelItem item : FilterText.labels(step)) {
        for (String label : item.labels()) {
          int token = names.label(label);
          if (token == Catalog.UNKNOWN) {
            unknown.add(new UnknownName(UnknownName.Kind.LABEL, label));
          } else {
            labels.set(token);
          }
          names.marks().stream()
              .filter(mark -> mark.label().equals(label))
              .forEach(mark -> labels.set(mark.carrier()));
        }
      }
    }
    for (String step : edgeSteps) {
      for (FilterText.TypeItem item : FilterText.types(step)) {
        String type = item.type();
        if (type != null && names.type(type) == Catalog.UNKNOWN) {
          unknown.add(new UnknownName(UnknownName.Kind.RELATIONSHIP_TYPE, type));
        }
      }
    }
    execution.graph().noteNamed(labels, unknown);
  }
}
