package keystone.proxy.access;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Privilege.Target;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import keystone.model.read.ReadSpec;

/**
 * An audit rule, by the tokens of a catalog.
 *
 * @param tokens its types, or the identifying labels of the vertices that can have its label
 */
record AuditRule(Privilege source, BitSet tokens, int property) {

  static List<AuditRule> of(Catalog catalog) {
    return catalog.access().audited().stream().map(rule -> of(rule, catalog)).toList();
  }

  private static AuditRule of(Privilege rule, Catalog catalog) {
    boolean onVertices = rule.target() == Target.NODE;
    Tokens names = onVertices ? catalog.labels() : catalog.types();
    BitSet tokens = new BitSet();
    if (rule.name() == null) {
      tokens.set(0, names.names().size());
    } else if (names.token(rule.name()) != Catalog.UNKNOWN) {
      tokens.set(names.token(rule.name()));
    }
    if (onVertices && rule.name() != null) {
      LabelMarks.giving(rule.name(), names, catalog.properties())
          .forEach(mark -> tokens.set(mark.carrier()));
    }
    int property =
        rule.property() == null ? Catalog.UNKNOWN : catalog.properties().token(rule.property());
    return new AuditRule(rule, tokens, property);
  }

  /** Whether its property is this label's key in the catalog of a read, which may be an old one. */
  boolean isKeyOf(int label, Catalog catalog) {
    Catalog.Key key = source.target() == Target.NODE ? catalog.key(label) : null;
    return key != null && key.property() == property;
  }

  /** Whether it has been that, so that both ids and rows tell of it (U14). */
  boolean wasKeyOf(int label, Catalog catalog) {
    return source.target() == Target.NODE
        && catalog.formerKeys().stream()
            .anyMatch(key -> key.label() == label && key.property() == property);
  }

  boolean is(Action action, Target target) {
    return source.action() == action && source.target() == target;
  }

  /** Whether it covers a token that passes a test: this one, or any if it stands for all. */
  boolean covers(int token, IntPredicate test) {
    return (isOnWholeElements() || property != Catalog.UNKNOWN)
        && (token == ReadSpec.ANY_LABEL
            ? tokens.stream().anyMatch(test)
            : token >= 0 && tokens.get(token) && test.test(token));
  }

  boolean isOnWholeElements() {
    return source.property() == null;
  }
}
