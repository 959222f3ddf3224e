package keystone.proxy.access;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import keystone.model.access.Privilege.Target;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.graph.ForwardingRead;
import keystone.query.graph.Read;
import keystone.query.result.UnknownName;
import org.jspecify.annotations.Nullable;

/**
 * Works out which labels, types and properties a read tells of, and notes them in a {@link
 * Clearance}. That comes before any of the read's rows can reach the client.
 */
record ReadScope(Clearance clearance, Catalog catalog) {
  /** A key is read with its vertex's id. */
  private static final IntPredicate IDS = property -> property == Filter.KEY;

  void of(ReadSpec spec, ReadInput input) {
    IntPredicate used =
        IDS.or(property ->
            spec.projection().wholeRows() || spec.usesProperty(each -> each == property));
    switch (spec) {
      case ReadSpec.Fetch _ -> vertices(input.vertices(), used);
      case ReadSpec.Scan scan -> label(scan.label(), used);
      case ReadSpec.EdgeScan scan -> {
        types(scan.types(), used);
        ends(scan.halves().label());
        ends(ReadSpec.ANY_LABEL);
      }
      case ReadSpec.Expand expand -> {
        vertices(input.vertices(), IDS);
        types(expand.types(), used);
        VertexColumn given = givenEnds(expand, input);
        if (given != null) {
          vertices(given, IDS);
        } else {
          ends(expand.farLabel());
        }
      }
    }
  }

  /** The same read, which also notes the labels of its edges' ends as its rows tell them. */
  Read withEnds(ReadSpec spec, ReadInput input, Read read) {
    boolean returnsEnds = spec.projection().vertices();
    return switch (spec) {
      case ReadSpec.Fetch _, ReadSpec.Scan _ -> read;
      case ReadSpec.EdgeScan scan -> new Ends(this, read, !returnsEnds || !scan.starts());
      case ReadSpec.Expand expand ->
          new Ends(
              this,
              read,
              !returnsEnds
                  && expand.farLabel() == ReadSpec.ANY_LABEL
                  && givenEnds(expand, input) == null);
    };
  }

  void everything() {
    label(ReadSpec.ANY_LABEL, _ -> true);
    types(new int[0], _ -> true);
  }

  /** What a statement's text asks for, even if its plan needs no read to answer. */
  void named(BitSet labels, List<UnknownName> unknown) {
    labels.stream().forEach(label -> label(label, _ -> false));
    unknown.forEach(clearance::noteRead);
  }

  private static @Nullable VertexColumn givenEnds(ReadSpec.Expand expand, ReadInput input) {
    return expand.farEnds() != null ? expand.farEnds().vertices() : input.partners();
  }

  private void ends(int label) {
    if (label != ReadSpec.ANY_LABEL) {
      label(label, IDS);
    } else {
      clearance.expectAnyLabel();
    }
  }

  private void types(int[] types, IntPredicate used) {
    for (int type : types.length == 0 ? new int[] {ReadSpec.ANY_LABEL} : types) {
      clearance.noteRead(Target.RELATIONSHIP, type, used, catalog);
    }
  }

  private void vertices(VertexColumn vertices, IntPredicate used) {
    vertices.forEachLabel(label -> label(label, used));
  }

  private void label(int label, IntPredicate used) {
    if (label < Catalog.FIRST_INTERNAL_LABEL) {
      clearance.noteRead(Target.NODE, label, used, catalog);
    } else {
      catalog.uniques().stream()
          .filter(unique -> unique.entryLabel() == label)
          .forEach(this::entries);
    }
  }

  /** An entry, and so the lack of one, tells of its constraint's properties. */
  void entries(Unique unique) {
    Target target = unique.type().onEdges() ? Target.RELATIONSHIP : Target.NODE;
    for (UniqueCover cover : UniqueCover.ofConstraint(unique, catalog)) {
      clearance.noteRead(target, cover.carrier(), IDS.or(unique.properties()::contains), catalog);
    }
  }

  /**
   * A read of edges, whose ends' labels only its rows tell. An end that they leave untold may have
   * any.
   */
  private static final class Ends extends ForwardingRead {
    private final ReadScope scope;
    private final boolean leavesUntold;

    Ends(ReadScope scope, Read edges, boolean leavesUntold) {
      super(edges);
      this.scope = scope;
      this.leavesUntold = leavesUntold;
    }

    @Override
    public @Nullable Rows next() {
      Rows rows = source.next();
      if (rows != null) {
        if (leavesUntold
            && IntStream.range(0, rows.groupCount())
                .anyMatch(at -> rows.end(at) > rows.start(at))) {
          scope.label(ReadSpec.ANY_LABEL, _ -> false);
        }
        scope.vertices(rows.vertices(), IDS);
        if (rows.hasStarts()) {
          scope.vertices(rows.starts(), IDS);
        }
      }
      return rows;
    }
  }
}
