package keystone.proxy.access;

import java.util.List;
import java.util.function.IntPredicate;
import keystone.model.PropertyMap;
import keystone.model.access.Action;
import keystone.model.access.Privilege.Target;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.graph.Read;
import keystone.query.graph.Visibility;
import org.jspecify.annotations.Nullable;

/**
 * Finds the audit rules that a transaction's reads and writes meet. A read is recorded as it is
 * asked for, before any of its rows can reach the client.
 */
record AuditedAccess(List<AuditRule> rules, AuditTrail trail) {
  /** Returns the read to use in its place. */
  Read reading(ReadSpec spec, ReadInput input, Read read, Visibility visible) {
    IntPredicate used =
        property -> spec.projection().wholeRows() || spec.usesProperty(each -> each == property);
    switch (spec) {
      case ReadSpec.Fetch _ -> vertices(input.vertices(), used, visible);
      case ReadSpec.Scan scan -> reading(Target.NODE, scan.label(), used, visible);
      case ReadSpec.EdgeScan scan -> {
        reading(Target.RELATIONSHIP, scan.type(), used, visible);
        return new Ends(this, read, visible);
      }
      case ReadSpec.Expand expand -> {
        vertices(input.vertices(), _ -> false, visible);
        for (int type :
            expand.types().length == 0 ? new int[] {ReadSpec.ANY_LABEL} : expand.types()) {
          reading(Target.RELATIONSHIP, type, used, visible);
        }
        return new Ends(this, read, visible);
      }
    }
    return read;
  }

  /** The token may stand for any label or type. A key is read with its vertex's id. */
  void reading(Target target, int token, IntPredicate used, Visibility visible) {
    for (AuditRule rule : rules) {
      if (rule.is(Action.READ, target)
          && (token == ReadSpec.ANY_LABEL
              ? rule.tokens().stream().anyMatch(each -> meets(rule, each, used, visible))
              : token >= 0 && rule.tokens().get(token) && meets(rule, token, used, visible))) {
        trail.record(rule.source());
      }
    }
  }

  /** Null stands for all of the element's properties, as when it is deleted. */
  void writing(Target target, int token, @Nullable PropertyMap properties) {
    for (AuditRule rule : rules) {
      if (rule.is(Action.WRITE, target)
          && rule.tokens().get(token)
          && (rule.isOnWholeElements()
              || properties == null
              || properties.indexOf(rule.property()) >= 0)) {
        trail.record(rule.source());
      }
    }
  }

  private static boolean meets(AuditRule rule, int token, IntPredicate used, Visibility visible) {
    int property = rule.keyed().get(token) ? Filter.KEY : rule.property();
    return (rule.isOnWholeElements() || property == Filter.KEY || used.test(property))
        && (rule.source().target() == Target.NODE
            ? visible.showsOnSomeVertices(token, property)
            : visible.showsEdges(token, property));
  }

  private void vertices(VertexColumn vertices, IntPredicate used, Visibility visible) {
    vertices.forEachLabel(label -> reading(Target.NODE, label, used, visible));
  }

  /** A read of edges, whose ends' labels only its rows tell. */
  private record Ends(AuditedAccess audit, Read edges, Visibility visible) implements Read {
    @Override
    public @Nullable Rows next() {
      Rows rows = edges.next();
      if (rows != null) {
        audit.vertices(rows.vertices(), _ -> false, visible);
        if (rows.hasStarts()) {
          audit.vertices(rows.starts(), _ -> false, visible);
        }
      }
      return rows;
    }

    @Override
    public int nodesAsked() {
      return edges.nodesAsked();
    }

    @Override
    public int coldReads() {
      return edges.coldReads();
    }

    @Override
    public void close() {
      edges.close();
    }
  }
}
