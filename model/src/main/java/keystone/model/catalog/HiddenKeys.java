package keystone.model.catalog;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Role;

/** The keys that some user could be unable to read on a vertex that it sees. */
public final class HiddenKeys {
  private HiddenKeys() {}

  /**
   * Their labels. It goes by each role alone, since an identity provider may give a user any of
   * them, and so it may name a label whose key all of today's users can read.
   */
  public static BitSet labelsIn(Catalog catalog) {
    BitSet labels = new BitSet();
    if (catalog.access().equals(AccessPolicy.INITIAL)) {
      return labels;
    }
    List<LabelMarks.Mark> marks = LabelMarks.all(catalog.labels(), catalog.properties());
    catalog.keys().forEach(key -> note(key.label(), key.property(), catalog, marks, labels));
    catalog.formerKeys().forEach(key -> note(key.label(), key.property(), catalog, marks, labels));
    return labels;
  }

  private static void note(
      int label, int property, Catalog catalog, List<LabelMarks.Mark> marks, BitSet hidden) {
    Set<String> names = new HashSet<>(Set.of(catalog.labels().name(label)));
    marks.stream().filter(mark -> mark.carrier() == label).forEach(mark -> names.add(mark.label()));
    Key named = new Key(catalog.labels().name(label), names, catalog.properties().name(property));
    if (catalog.access().roles().stream().anyMatch(named::isHiddenBy)) {
      hidden.set(label);
    }
  }

  /** A label's key, with all the labels that its vertices can have. */
  private record Key(String label, Set<String> allLabels, String property) {
    boolean isHiddenBy(Role role) {
      return role.denied().stream().anyMatch(denial -> reads(denial) && !deniesVertex(denial))
          || role.granted().stream()
              .filter(grant -> concerns(grant, Action.TRAVERSE))
              .anyMatch(sight -> role.granted().stream().noneMatch(read -> covers(read, sight)));
    }

    private static boolean deniesVertex(Privilege denial) {
      return denial.action().includes(Action.TRAVERSE) && denial.property() == null;
    }

    /** Whether a grant shows the key wherever another shows the vertex. */
    private boolean covers(Privilege read, Privilege sight) {
      String name = read.name();
      return reads(read) && (name == null || name.equals(label) || name.equals(sight.name()));
    }

    private boolean reads(Privilege privilege) {
      return concerns(privilege, Action.READ)
          && (privilege.property() == null || property.equals(privilege.property()));
    }

    private boolean concerns(Privilege privilege, Action action) {
      return privilege.action().includes(action)
          && privilege.concerns(Privilege.Target.NODE)
          && (privilege.name() == null || allLabels.contains(privilege.name()));
    }
  }
}
