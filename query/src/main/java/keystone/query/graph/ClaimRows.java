package keystone.query.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import keystone.model.VertexId;
import keystone.model.catalog.UniqueCover;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Projection;
import keystone.model.read.Rows;
import org.jspecify.annotations.Nullable;

/** How to read what a unique constraint needs of its vertices. */
public final class ClaimRows {
  private final UniqueCover cover;
  private final int[] inputs;

  public ClaimRows(UniqueCover cover) {
    this.cover = cover;
    this.inputs = cover.inputs();
  }

  public Projection projection() {
    return new Projection(true, false, inputs, false, false);
  }

  /** Filters that every vertex with a claim passes. */
  public List<Filter> filters() {
    boolean own = cover.carrier() == cover.unique().label();
    return Arrays.stream(inputs)
        .filter(property -> property != cover.key() && !(own && property == cover.mark()))
        .mapToObj(property -> new Filter(property, Comparison.IS_NOT_NULL, null))
        .toList();
  }

  /** The claims of a chunk's vertices. */
  public List<EntryTable.Claim> claims(Rows rows) {
    List<EntryTable.Claim> claims = new ArrayList<>(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      VertexId vertex = rows.vertices().get(row);
      VertexId entry = cover.entryOf(vertex, rowOf(rows, row));
      if (entry != null) {
        claims.add(new EntryTable.Claim(cover.unique(), entry, vertex, values(rows, row)));
      }
    }
    return claims;
  }

  public List<@Nullable Object> values(Rows rows, int row) {
    return cover.values(rows.vertices().get(row), rowOf(rows, row));
  }

  private IntFunction<@Nullable Object> rowOf(Rows rows, int row) {
    return property -> rows.property(IntArrayList.wrap(inputs).indexOf(property)).get(row);
  }
}
