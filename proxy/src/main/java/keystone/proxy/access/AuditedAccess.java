package keystone.proxy.access;

import java.util.List;
import java.util.function.IntPredicate;
import keystone.model.PropertyMap;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Privilege.Target;
import keystone.model.catalog.Catalog;
import keystone.model.read.Filter;
import keystone.query.graph.Visibility;
import keystone.query.result.UnknownName;
import org.jspecify.annotations.Nullable;

/** Finds the audit rules that a transaction's reads and writes meet. A token may stand for any. */
record AuditedAccess(List<AuditRule> rules, AuditTrail trail) {
  void reading(Target target, int token, IntPredicate used, Visibility visible, Catalog catalog) {
    for (AuditRule rule : rules) {
      if (rule.is(Action.READ, target)
          && rule.covers(token, each -> tells(rule, each, used, visible, catalog))) {
        trail.record(rule.source());
      }
    }
  }

  /** A name that has no token yet is in no read. */
  void reading(UnknownName unknown) {
    for (AuditRule rule : rules) {
      Privilege source = rule.source();
      String named =
          switch (unknown.kind()) {
            case LABEL -> source.target() == Target.NODE ? source.name() : null;
            case RELATIONSHIP_TYPE -> source.target() == Target.NODE ? null : source.name();
            case PROPERTY_KEY -> source.property();
          };
      if (source.action() == Action.READ && unknown.name().equals(named)) {
        trail.record(source);
      }
    }
  }

  /** Null stands for all of the element's properties, as when it is deleted. */
  void writing(Target target, int token, @Nullable PropertyMap properties) {
    for (AuditRule rule : rules) {
      if (rule.is(Action.WRITE, target)
          && rule.covers(token, _ -> true)
          && (rule.isOnWholeElements()
              || properties == null
              || properties.indexOf(rule.property()) >= 0)) {
        trail.record(rule.source());
      }
    }
  }

  /** A second label may get its token only after this. */
  void relabelling(String label) {
    for (AuditRule rule : rules) {
      if (rule.is(Action.WRITE, Target.NODE)
          && rule.isOnWholeElements()
          && label.equals(rule.source().name())) {
        trail.record(rule.source());
      }
    }
  }

  private static boolean tells(
      AuditRule rule, int token, IntPredicate used, Visibility visible, Catalog catalog) {
    int property = rule.isKeyOf(token, catalog) ? Filter.KEY : rule.property();
    return tellsBy(property, rule, token, used, visible)
        || (rule.wasKeyOf(token, catalog) && tellsBy(Filter.KEY, rule, token, used, visible));
  }

  private static boolean tellsBy(
      int property, AuditRule rule, int token, IntPredicate used, Visibility visible) {
    return (rule.isOnWholeElements() || used.test(property))
        && (rule.source().target() == Target.NODE
            ? visible.showsOnSomeVertices(token, property)
            : visible.showsEdges(token, property));
  }
}
