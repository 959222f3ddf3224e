package keystone.query.procedure;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexKind;
import keystone.model.search.Analyzers;
import keystone.query.fulltext.FullTextSearch;

/** The procedures of full-text indexes. */
final class FullTextProcedures {
  private static final int SIDE_BY_SIDE = 8;
  private static final String PARAMETERS =
      "(indexName: STRING, queryString: STRING OR NULL, options?: MAP)";

  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.READ,
              "db.index.fulltext.queryNodes" + PARAMETERS + " (node: NODE, score: FLOAT)",
              "The vertices that match a query, best first. The options are skip, limit and analyzer.",
              queries(false)),
          Definition.of(
              Access.READ,
              "db.index.fulltext.queryRelationships"
                  + PARAMETERS
                  + " (relationship: RELATIONSHIP, score: FLOAT)",
              "The edges that match a query, best first. The options are skip, limit and analyzer.",
              queries(true)),
          Definition.of(
              Access.READ,
              "db.index.fulltext.listAvailableAnalyzers() (analyzer: STRING, description: STRING, stopwords: LIST<STRING>)",
              "The analyzers that a full-text index can have.",
              _ ->
                  Analyzers.names().stream()
                      .map(name ->
                          List.of(
                              name,
                              "Lucene's " + name + " analyzer.",
                              Analyzers.stopWordsOf(name)))),
          Definition.action(
              Access.READ,
              "db.index.fulltext.awaitEventuallyConsistentIndexRefresh()",
              "Does nothing, since every index is always up to date.",
              _ -> {}));

  private FullTextProcedures() {}

  /** Side by side, so that storage nodes search for one row while the proxy scores another. */
  private static Definition.Body queries(boolean onEdges) {
    return new Definition.Batched(
        SIDE_BY_SIDE,
        calls -> {
          List<List<List<?>>> rows = new ArrayList<>(Collections.nCopies(calls.size(), List.of()));
          calls
              .getFirst()
              .execution()
              .sideBySide(
                  1,
                  IntStream.range(0, calls.size())
                      .<Runnable>mapToObj(
                          i -> () -> rows.set(i, query(calls.get(i), onEdges).toList()))
                      .toList());
          return rows;
        });
  }

  private static Stream<List<?>> query(Call call, boolean onEdges) {
    Index index =
        call.catalog().declaredIndexes().stream()
            .filter(each ->
                each.name().equals(call.argument(0))
                    && each.type().kind() == IndexKind.FULLTEXT
                    && each.onEdges() == onEdges)
            .findAny()
            .orElseThrow(() ->
                FullTextSearch.failure(
                    "There is no such fulltext schema index on %s: %s"
                        .formatted(onEdges ? "relationships" : "nodes", call.argument(0))));
    if (!(call.argument(1) instanceof String text)) {
      throw FullTextSearch.failure("The query cannot be null");
    }
    long skip = count(call, "skip", 0);
    long limit = count(call, "limit", Integer.MAX_VALUE);
    String analyzer = Objects.toString(call.map(2).get("analyzer"), index.type().analyzer());
    return new FullTextSearch(call.execution(), index, text, analyzer)
        .best(skip + limit).stream()
            .skip(skip)
            .map(hit -> List.of(hit.element(), (double) hit.score()));
  }

  private static long count(Call call, String option, long ifLeftOut) {
    Object given = call.map(2).get(option);
    if (given == null) {
      return ifLeftOut;
    }
    if (given instanceof Number number && number.doubleValue() >= 0) {
      return Math.min(number.longValue(), Integer.MAX_VALUE);
    }
    throw FullTextSearch.failure("The option " + option + " must be a number that is not negative");
  }
}
