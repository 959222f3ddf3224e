package keystone.proxy.access;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Privilege.Target;

/**
 * A vertex or an edge, as far as privileges tell them apart.
 *
 * @param identifying its identifying label, or its type
 * @param names all its labels, or its type
 */
record Element(Target target, String identifying, List<String> names) {
  static Element vertex(String identifying, List<String> labels) {
    return new Element(Target.NODE, identifying, labels);
  }

  /** One without marks. */
  static Element vertex(String label) {
    return vertex(label, label.isEmpty() ? List.of() : List.of(label));
  }

  static Element edge(String type) {
    return new Element(Target.RELATIONSHIP, type, List.of(type));
  }

  /** This vertex with a mark, which gives it the label or takes its identifying one away. */
  Element marked(String label) {
    return vertex(identifying, AccessPolicy.with(names, label, !label.equals(identifying)));
  }

  /**
   * This vertex with enough combinations of these marks to show every way in which two privileges
   * can differ on it: one label that grants the first and one that denies the second.
   */
  List<Element> variants(Collection<String> marks) {
    Set<Element> all = new LinkedHashSet<>(List.of(this));
    for (String first : marks) {
      for (String second : marks) {
        Element both = marked(first).marked(second);
        all.add(both);
        all.add(marks.contains(identifying) ? both.marked(identifying) : both);
      }
    }
    return List.copyOf(all);
  }

  /** For a refusal. It leaves out second labels, which are data. */
  @Override
  public String toString() {
    return (identifying.isEmpty() ? "unlabelled" : "'" + identifying + "'")
        + (target == Target.NODE ? " nodes" : " relationships");
  }
}
