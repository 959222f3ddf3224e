package keystone.query.fulltext;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.search.Search;
import keystone.model.search.TermQuery;
import keystone.model.search.Words;
import keystone.model.value.EdgeValue;
import keystone.query.execution.Execution;
import keystone.query.execution.ScanOrder;
import keystone.query.graph.LabelScan;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Some of what a full-text index covers, which one scan reads: the edges of a type, or those
 * vertices of one identifying label that pass a test of a mark.
 */
record Corpus(Execution execution, Index index, int labelOrType, List<Filter> filters) {
  private static final int SAMPLE_SIZE = 64;

  /** A vertex or an edge, with its value for each of the index's properties. */
  record Document(Object element, List<@Nullable Object> values) {
    boolean has(int field) {
      return !Words.textsOf(values.get(field)).isEmpty();
    }

    /** Whether the index covers it. An empty list counts as one of strings. */
    boolean isCovered() {
      return IntStream.range(0, values.size())
          .anyMatch(field -> has(field) || List.of().equals(values.get(field)));
    }

    /** How far through the stable order it is, from 0 to 1. */
    double position(ScanOrder order) {
      long hash =
          order.placeOf(element instanceof EdgeValue edge ? edge.start() : (VertexId) element);
      return ((hash >>> 1) + 1.0) / 0x1p63;
    }
  }

  /**
   * The first documents in an order that depends only on the data.
   *
   * @param share about how much of the corpus they are
   */
  record Sample(List<Document> documents, double share) {}

  static List<Corpus> allOf(Execution execution, Index index) {
    Catalog catalog = execution.graph().draftCatalog();
    List<Corpus> all = new ArrayList<>();
    for (int subject : index.declaredOn(catalog.indexes(), catalog.properties())) {
      if (index.onEdges()) {
        all.add(new Corpus(execution, index, subject, List.of()));
      } else {
        LabelScan.allOf(catalog.labels().name(subject), catalog)
            .forEach(scan -> all.add(new Corpus(execution, index, scan.carrier(), scan.filters())));
      }
    }
    return all;
  }

  /** Visits at least the documents that have some terms. */
  void forEachCandidate(TermQuery terms, Consumer<Document> visitor) {
    Search search = searchFor(terms);
    scan(search.asFilter(), Limit.NONE, visitor);
    if (terms.holds(_ -> false)) {
      // Index files list only rows with a text.
      for (int property : search.properties()) {
        if (property != Filter.KEY) {
          scan(new Filter(property, Comparison.EQUAL, List.of()), Limit.NONE, visitor);
        }
      }
    }
  }

  Sample sample() {
    // Storage may also give rows without text, or whose text is hidden from the user.
    for (long asked = SAMPLE_SIZE + SAMPLE_SIZE / 4; ; asked *= 8) {
      List<Document> found = new ArrayList<>();
      long given =
          scan(
              searchFor(TermQuery.all()).asFilter(),
              new Limit(asked, Limit.ANY_ORDER, false, true),
              document -> {
                if (found.size() <= SAMPLE_SIZE
                    && IntStream.range(0, document.values.size()).anyMatch(document::has)) {
                  found.add(document);
                }
              });
      if (found.size() > SAMPLE_SIZE) {
        return new Sample(
            found.subList(0, SAMPLE_SIZE), found.getLast().position(execution.scanOrder()));
      }
      if (given < asked) {
        return new Sample(found, 1);
      }
    }
  }

  private Search searchFor(TermQuery terms) {
    return Search.of(index, labelOrType, execution.graph().draftCatalog(), terms);
  }

  /** Returns how many rows it visited. */
  private long scan(Filter filter, Limit limit, Consumer<Document> visitor) {
    List<Integer> properties =
        Search.storedProperties(index, labelOrType, execution.graph().draftCatalog());
    int[] tokens =
        properties.stream().mapToInt(token -> Math.max(token, Catalog.UNKNOWN)).toArray();
    List<Filter> all = Stream.concat(filters.stream(), Stream.of(filter)).toList();
    ReadSpec spec =
        index.onEdges()
            ? new ReadSpec.EdgeScan(labelOrType, true, all, limit, Projection.EVERYTHING)
            : new ReadSpec.Scan(
                labelOrType, all, limit, new Projection(true, false, tokens, false, false));
    long count = 0;
    try (Read read = execution.open(spec, ReadInput.NONE)) {
      for (Rows rows; count < limit.rows() && (rows = read.next()) != null; ) {
        for (int row = 0; row < rows.size() && count < limit.rows(); row++, count++) {
          Document document = documentAt(rows, row, properties);
          execution.checkpointAt(row);
          document.values.forEach(execution::checkpointIfLarge);
          visitor.accept(document);
        }
      }
    }
    return count;
  }

  private Document documentAt(Rows rows, int row, List<Integer> properties) {
    VertexId vertex = rows.vertices().get(row);
    List<@Nullable Object> values = new ArrayList<>(properties.size());
    if (index.onEdges()) {
      PropertyMap stored = rows.wholeRows().get(row);
      properties.forEach(token -> values.add(stored.get(token)));
      return new Document(
          new EdgeValue(
              rows.edgeIds().getLong(row), labelOrType, rows.starts().get(row), vertex, stored),
          values);
    }
    for (int field = 0; field < properties.size(); field++) {
      boolean isKey =
          properties.get(field) == Filter.KEY
              && execution.graph().visibility().showsKey(labelOrType);
      values.add(isKey ? vertex.text() : rows.property(field).get(row));
    }
    return new Document(vertex, values);
  }
}
