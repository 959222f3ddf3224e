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

    boolean hasText() {
      return IntStream.range(0, values.size()).anyMatch(this::has);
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
   * What the first documents tell of the rest.
   *
   * @param documentsByField how many of them have each field
   * @param share about how much of the corpus they are
   */
  record Sample(int[] documentsByField, double share) {}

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
    // A hit that is an edge takes its row along.
    Projection whole = index.onEdges() ? Projection.EVERYTHING : indexedProperties();
    scan(search.asFilter(), Limit.NONE, whole, visitor);
    if (terms.holds(_ -> false)) {
      // Index files list only rows with a text.
      for (int property : search.properties()) {
        if (property != Filter.KEY) {
          scan(new Filter(property, Comparison.EQUAL, List.of()), Limit.NONE, whole, visitor);
        }
      }
    }
  }

  /**
   * Visits the first documents in an order that depends only on the data and on the user's sight,
   * some perhaps twice. It keeps none of them, and an edge comes without its row.
   */
  Sample sample(Consumer<Document> visitor) {
    // Storage may also give rows without text, or whose text is hidden from the user.
    for (long asked = SAMPLE_SIZE + SAMPLE_SIZE / 4; ; asked *= 8) {
      Sampler sampler = new Sampler(visitor);
      long given =
          scan(
              searchFor(TermQuery.all()).asFilter(),
              new Limit(asked, Limit.ANY_ORDER, false, true),
              indexedProperties(),
              sampler::offer);
      if (sampler.count > SAMPLE_SIZE || given < asked) {
        return new Sample(sampler.documentsByField, sampler.share);
      }
    }
  }

  /** The document after the sample's last tells how far the sample reaches. */
  private final class Sampler {
    private final Consumer<Document> visitor;
    private final int[] documentsByField = new int[index.properties().size()];
    private int count;
    private double share = 1;

    Sampler(Consumer<Document> visitor) {
      this.visitor = visitor;
    }

    void offer(Document document) {
      if (count > SAMPLE_SIZE || !document.hasText()) {
        return;
      }
      if (count++ == SAMPLE_SIZE) {
        share = document.position(execution.readersScanOrder());
        return;
      }
      for (int field = 0; field < documentsByField.length; field++) {
        documentsByField[field] += document.has(field) ? 1 : 0;
      }
      visitor.accept(document);
    }
  }

  private List<Integer> storedProperties() {
    return Search.storedProperties(index, labelOrType, execution.graph().draftCatalog());
  }

  private Projection indexedProperties() {
    int[] tokens =
        storedProperties().stream().mapToInt(token -> Math.max(token, Catalog.UNKNOWN)).toArray();
    return new Projection(true, index.onEdges(), tokens, false, false);
  }

  private Search searchFor(TermQuery terms) {
    return Search.of(index, labelOrType, execution.graph().draftCatalog(), terms);
  }

  /** Returns how many rows it visited. */
  private long scan(Filter filter, Limit limit, Projection projection, Consumer<Document> visitor) {
    List<Integer> properties = storedProperties();
    List<Filter> all = Stream.concat(filters.stream(), Stream.of(filter)).toList();
    ReadSpec spec =
        index.onEdges()
            ? new ReadSpec.EdgeScan(labelOrType, true, all, limit, projection)
            : new ReadSpec.Scan(labelOrType, all, limit, projection);
    long count = 0;
    try (Read read = execution.openInReadersOrder(spec)) {
      for (Rows rows; count < limit.rows() && (rows = read.next()) != null; ) {
        for (int row = 0; row < rows.size() && count < limit.rows(); row++, count++) {
          Document document = documentAt(rows, row, properties, projection.wholeRows());
          execution.checkpointAt(row);
          document.values.forEach(execution::checkpointIfLarge);
          visitor.accept(document);
        }
      }
    }
    return count;
  }

  private Document documentAt(Rows rows, int row, List<Integer> properties, boolean isWhole) {
    VertexId vertex = rows.vertices().get(row);
    List<@Nullable Object> values = new ArrayList<>(properties.size());
    if (index.onEdges()) {
      PropertyMap stored = isWhole ? rows.wholeRows().get(row) : PropertyMap.EMPTY;
      for (int field = 0; field < properties.size(); field++) {
        values.add(isWhole ? stored.get(properties.get(field)) : rows.property(field).get(row));
      }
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
