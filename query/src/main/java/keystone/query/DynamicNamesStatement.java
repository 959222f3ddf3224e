package keystone.query;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import keystone.cypher.TokenNames;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.expression.DynamicNames;
import keystone.query.graph.Graph;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/**
 * A query with labels or types from parameters, as in {@code (n:$($labels))}. Each run takes the
 * plan for the same text with those names written in, so keys and indexes are used as usual.
 *
 * @param shape the statement with placeholders for those names
 * @param explains whether it is an EXPLAIN, which keeps the placeholder where it is given no name
 */
record DynamicNamesStatement(
    QueryEngine engine,
    String text,
    List<String> nameParameters,
    PreparedStatement shape,
    boolean explains)
    implements PreparedStatement {
  /** A variant is planned on the statement's own thread, where this takes about 4 ms. */
  static final int MAX_TEXT_CHARS = 8192;

  DynamicNamesStatement {
    if (text.length() > MAX_TEXT_CHARS) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "A statement with labels or types from parameters may have at most "
              + MAX_TEXT_CHARS
              + " characters");
    }
  }

  @Override
  public Kind kind() {
    return shape.kind();
  }

  @Override
  public String redactedText() {
    return shape.redactedText();
  }

  @Override
  public Set<String> parameters() {
    Set<String> all = new HashSet<>(shape.parameters());
    all.addAll(nameParameters);
    return all;
  }

  @Override
  public Kind reportedKind() {
    return shape.reportedKind();
  }

  @Override
  public List<String> columns() {
    return shape.columns();
  }

  @Override
  public boolean isCommand() {
    return shape.isCommand();
  }

  @Override
  public boolean runsInBatches() {
    return shape.runsInBatches();
  }

  @Override
  public boolean isProfiled() {
    return shape.isProfiled();
  }

  @Override
  public int sizeBytes() {
    return shape.sizeBytes();
  }

  @Override
  public Summary run(
      Graph graph, Map<String, ? extends @Nullable Object> parameters, RowSink sink) {
    List<String> given = nameParameters;
    if (explains) {
      given =
          given.stream()
              .filter(parameter -> DynamicNames.areIn(parameters.get(parameter)))
              .toList();
    }
    QueryStatement.checkGiven(given, parameters);
    Map<String, Optional<List<String>>> names = new HashMap<>();
    given.forEach(parameter ->
        names.put(
            parameter,
            Optional.<Object>ofNullable(parameters.get(parameter))
                .filter(DynamicNames::areIn)
                .map(DynamicNames::in)));
    PreparedStatement variant =
        names.isEmpty() ? shape : engine.variant(text, names, graph.catalog());
    Summary summary = variant.run(graph, parameters, sink);
    return explains ? withoutPlaceholders(summary) : summary;
  }

  /** No warning may say that the graph lacks a placeholder. */
  private Summary withoutPlaceholders(Summary summary) {
    List<String> placeholders = nameParameters.stream().map(TokenNames::placeholder).toList();
    return new Summary(
        summary.counters(),
        summary.plan(),
        summary.profile(),
        summary.warnings().stream()
            .filter(unknown -> !placeholders.contains(unknown.name()))
            .toList());
  }
}
