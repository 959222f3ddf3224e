package keystone.model.search;

import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexType;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import org.jspecify.annotations.Nullable;

/**
 * What a scan asks of an index of terms.
 *
 * @param properties the index's own, with {@link Filter#KEY} for one that is the label's key
 */
public record Search(IndexType type, List<Integer> properties, TermQuery query) {
  /** For an index's part on one label or type, or on a carrier of that label. */
  public static Search of(Index index, int labelOrType, Catalog catalog, TermQuery query) {
    return new Search(index.type(), storedProperties(index, labelOrType, catalog), query);
  }

  /** Where the rows of a label or type have the properties that an index was declared with. */
  public static List<Integer> storedProperties(Index index, int labelOrType, Catalog catalog) {
    int key = index.onEdges() ? Catalog.UNKNOWN : catalog.keyProperty(labelOrType);
    return index.properties().stream()
        .skip(index.isOfCarrier(catalog.properties()) ? 1 : 0)
        .map(property -> property == key ? Filter.KEY : property)
        .toList();
  }

  /** The search among a scan's filters, or null. */
  public static @Nullable Search among(List<Filter> filters) {
    for (Filter filter : filters) {
      if (filter.comparison() == Comparison.MAY_MATCH) {
        return (Search) filter.operand();
      }
    }
    return null;
  }

  public Filter asFilter() {
    return new Filter(Catalog.UNKNOWN, Comparison.MAY_MATCH, this);
  }

  public static Search read(ByteReader in) {
    return new Search(
        IndexType.read(in), List.copyOf(in.readList(ByteReader::readVarInt)), TermQuery.read(in));
  }

  public void write(ByteWriter out) {
    type.write(out);
    out.writeList(properties, (property, to) -> to.writeVarInt(property));
    query.write(out);
  }
}
