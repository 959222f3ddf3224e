package keystone.proxy.outliers;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import keystone.model.catalog.Catalog;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.read.ReadView;
import keystone.query.graph.ForwardingRead;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * A fetch that asks storage nodes only about possible outliers. The other vertices have the common
 * values, so either they all fail one of the fetch's tests, or their rows can be made here.
 */
public final class FilteredFetch extends ForwardingRead {
  private final int[] asked;
  private @Nullable Rows madeHere;

  /**
   * The view that a fetch reads. The transaction must have no changes of its own for it to see.
   *
   * @param allExist whether the fetched vertices are known to exist at this version
   */
  public record View(OutlierFilters filters, ReadView reads, boolean allExist) {
    private Catalog catalog() {
      return reads.snapshot().catalog();
    }

    /** A filter must hold at both ends of a speculative read (T7), so it waits for the version. */
    private @Nullable OutlierFilter filter(VertexColumn vertices, int property) {
      OutlierFilter filter = filters.find(vertices, property, catalog(), reads.oldestVersion());
      if (filter != null) {
        reads.awaitVersion();
      }
      return filter != null && filter.isValid() ? filter : null;
    }
  }

  private FilteredFetch(int[] asked, Read rest, @Nullable Rows madeHere) {
    super(rest);
    this.asked = asked;
    this.madeHere = madeHere;
  }

  /** Starts a fetch, of which {@code storage} gets whatever the filters cannot answer. */
  public static Read open(
      ReadSpec.Fetch spec, ReadInput input, View view, Function<ReadInput, Read> storage) {
    VertexColumn vertices = input.vertices();
    if (view.catalog().indexes().isEmpty() || !haveOneLabel(vertices)) {
      return storage.apply(input);
    }
    List<OutlierFilter> needed = new ArrayList<>();
    boolean canMakeRows = view.allExist && hasOnlyProperties(spec);
    for (Filter test : spec.filters()) {
      OutlierFilter filter = view.filter(vertices, test.property());
      if (filter == null) {
        canMakeRows = false;
      } else if (test.comparison().test(filter.common.value(), test.operand())) {
        needed.add(filter);
      } else {
        return divide(input, List.of(filter), null, spec, view, storage);
      }
    }
    int[] properties = spec.projection().properties();
    @Nullable Object[] row = new Object[properties.length];
    int key = view.catalog().keyProperty(vertices.label(0));
    for (int i = 0; i < properties.length && canMakeRows; i++) {
      // A key is not stored as a property, so a node would give null too.
      if (properties[i] != key) {
        OutlierFilter filter = view.filter(vertices, properties[i]);
        if (filter == null) {
          return storage.apply(input);
        }
        needed.add(filter);
        row[i] = filter.common.value();
      }
    }
    return canMakeRows && !needed.isEmpty()
        ? divide(input, needed, row, spec, view, storage)
        : storage.apply(input);
  }

  /** Gives each vertex that none of the filters has this row, or none if it is null. */
  private static Read divide(
      ReadInput input,
      List<OutlierFilter> filters,
      @Nullable Object @Nullable [] row,
      ReadSpec.Fetch spec,
      View view,
      Function<ReadInput, Read> storage) {
    int[] asked = new int[input.size()];
    int count = selectPossibleOutliers(input.vertices(), filters, asked);
    Rows rows = null;
    if (row != null && count < asked.length) {
      rows = new Rows(spec.projection(), asked.length - count);
      for (int vertex = 0, next = 0; vertex < asked.length; vertex++) {
        if (next < count && asked[next] == vertex) {
          next++;
          continue;
        }
        rows.endGroup(vertex, 1);
      }
      for (int i = 0; i < row.length; i++) {
        rows.property(i).addCopies(row[i], asked.length - count);
      }
    }
    view.filters.spared.add(asked.length - count);
    return new FilteredFetch(
        asked, count == 0 ? Read.of(null) : storage.apply(input.gather(asked, count)), rows);
  }

  /**
   * Returns how many it has listed. The loop does nothing else, so that its cache misses overlap.
   */
  private static int selectPossibleOutliers(
      VertexColumn vertices, List<OutlierFilter> filters, int[] selected) {
    int count = 0;
    for (int vertex = 0; vertex < selected.length; vertex++) {
      long hash = vertices.hash(vertex);
      boolean possible = false;
      for (int i = 0; i < filters.size(); i++) {
        possible |= filters.get(i).mayContain(hash);
      }
      selected[count] = vertex;
      count += possible ? 1 : 0;
    }
    return count;
  }

  private static boolean hasOnlyProperties(ReadSpec.Fetch spec) {
    return !spec.projection().wholeRows() && !spec.projection().vertices();
  }

  private static boolean haveOneLabel(VertexColumn vertices) {
    for (int row = 1; !vertices.isPlain() && row < vertices.size(); row++) {
      if (vertices.label(row) != vertices.label(0)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public @Nullable Rows next() {
    Rows rows = madeHere;
    if (rows != null) {
      madeHere = null;
      return rows;
    }
    rows = source.next();
    if (rows != null) {
      rows.renumberInputs(asked);
    }
    return rows;
  }
}
