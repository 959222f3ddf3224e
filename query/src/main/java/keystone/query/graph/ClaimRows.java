package keystone.query.graph;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import org.jspecify.annotations.Nullable;

/** How to read what a constraint needs of its vertices or edges. */
public final class ClaimRows {
  private final UniqueCover cover;
  private final ConstraintType type;
  private final int[] inputs;

  public ClaimRows(UniqueCover cover) {
    this.cover = cover;
    this.type = cover.unique().type();
    this.inputs = cover.inputs();
  }

  /** A scan for all that may have a claim, or break the constraint by themselves. */
  public ReadSpec scan() {
    return scan(List.of());
  }

  /** A narrower scan, which still finds all that have the values of one of these claims. */
  public ReadSpec scanForRivalsOf(List<EntryTable.Claim> claims) {
    List<Integer> properties = cover.unique().properties();
    return scan(
        IntStream.range(0, properties.size())
            .filter(at -> properties.get(at) != cover.key())
            .mapToObj(at ->
                new Filter(
                    properties.get(at),
                    Comparison.IN,
                    claims.stream().map(claim -> claim.values().get(at)).toList()))
            .toList());
  }

  private ReadSpec scan(List<Filter> further) {
    boolean own = cover.carrier() == cover.unique().label();
    List<Filter> filters = new ArrayList<>(further);
    for (int property : inputs) {
      if (property == cover.mark() ? !own : property != cover.key() && !type.requiresValues()) {
        filters.add(new Filter(property, Comparison.IS_NOT_NULL, null));
      } else if (property != cover.mark() && type.kind() == ConstraintType.Kind.EXISTENCE) {
        filters.add(new Filter(property, Comparison.IS_NULL, null));
      }
    }
    return type.onEdges()
        ? new ReadSpec.EdgeScan(cover.carrier(), true, filters, Limit.NONE, projection())
        : new ReadSpec.Scan(cover.carrier(), filters, Limit.NONE, projection());
  }

  /** The element in a row of the scan. */
  public EntryTable.Owner ownerAt(Rows rows, int row) {
    return type.onEdges()
        ? new EntryTable.Owner(rows.starts().get(row), rows.edgeIds().getLong(row))
        : EntryTable.Owner.of(rows.vertices().get(row));
  }

  /** How a row of the scan breaks the constraint by itself, or null. */
  public @Nullable String breachAt(Rows rows, int row, Catalog catalog) {
    return cover.breachBy(ownerAt(rows, row).vertex(), rowOf(rows, row), catalog);
  }

  /** The claims in a chunk of the scan. */
  public List<EntryTable.Claim> claims(Rows rows) {
    List<EntryTable.Claim> claims = new ArrayList<>(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      addClaim(ownerAt(rows, row), rowOf(rows, row), claims);
    }
    return claims;
  }

  /** The claims that some elements have in a transaction, in one round for each carrier. */
  public static List<EntryTable.Claim> currentClaims(
      Graph graph, Unique unique, Collection<EntryTable.Owner> owners) {
    boolean onEdges = unique.type().onEdges();
    List<EntryTable.Claim> claims = new ArrayList<>(owners.size());
    for (UniqueCover cover : UniqueCover.ofConstraint(unique, graph.catalog())) {
      List<EntryTable.Owner> covered =
          owners.stream()
              .filter(owner ->
                  onEdges ? owner.edge() != null : owner.vertex().label() == cover.carrier())
              .toList();
      if (!covered.isEmpty()) {
        claims.addAll(new ClaimRows(cover).currentClaims(graph, covered));
      }
    }
    return claims;
  }

  private List<EntryTable.Claim> currentClaims(Graph graph, List<EntryTable.Owner> owners) {
    VertexColumn vertices =
        VertexColumn.of(
            owners.stream().map(EntryTable.Owner::vertex).distinct().toArray(VertexId[]::new));
    List<EntryTable.Claim> claims = new ArrayList<>(owners.size());
    try (Read read =
        graph.open(
            type.onEdges() ? edgesAmong(owners) : new ReadSpec.Fetch(List.of(), projection()),
            ReadInput.of(vertices))) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          for (int row = rows.start(group); row < rows.end(group); row++) {
            Long edge = type.onEdges() ? rows.edgeIds().getLong(row) : null;
            addClaim(
                new EntryTable.Owner(vertices.get(rows.input(group)), edge),
                rowOf(rows, row),
                claims);
          }
        }
        graph.checkpoint();
      }
    }
    return claims;
  }

  private ReadSpec edgesAmong(List<EntryTable.Owner> owners) {
    List<Long> ids = owners.stream().map(owner -> requireNonNull(owner.edge())).sorted().toList();
    List<Filter> filters = Filter.ofEdgeIds(ids);
    return new ReadSpec.Expand(
        true,
        false,
        new int[] {cover.carrier()},
        ReadSpec.ANY_LABEL,
        filters,
        null,
        null,
        Limit.NONE,
        projection());
  }

  private Projection projection() {
    return new Projection(!type.onEdges(), type.onEdges(), inputs, false, false);
  }

  private void addClaim(
      EntryTable.Owner owner, IntFunction<@Nullable Object> row, List<EntryTable.Claim> claims) {
    VertexId entry = cover.entryOf(owner.vertex(), row);
    if (entry != null) {
      claims.add(
          new EntryTable.Claim(cover.unique(), entry, owner, cover.values(owner.vertex(), row)));
    }
  }

  private IntFunction<@Nullable Object> rowOf(Rows rows, int row) {
    return property -> rows.property(IntArrayList.wrap(inputs).indexOf(property)).get(row);
  }
}
