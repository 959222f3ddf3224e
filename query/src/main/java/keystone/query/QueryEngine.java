package keystone.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import keystone.cypher.CheckedStatement;
import keystone.cypher.Cypher;
import keystone.cypher.Mode;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.SchemaCommand;
import keystone.cypher.parse.Redaction;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Editions;
import keystone.query.procedure.Procedures;

/** Turns text into plans, and remembers them. Thread-safe; one serves a whole process. */
public final class QueryEngine {
  private static final long CACHE_BYTES = 64L << 20;
  private static final int REDACTED_CHARS = 1_000;

  /** A text, with the labels and types that its parameters give. */
  private record Variant(String text, Map<String, Optional<List<String>>> names) {}

  private final Editions editions = Editions.withoutCutoffs();

  private final InnerStatements inner = new InnerStatements(editions);
  // By text, or by variant.
  private final Cache<Object, PreparedStatement> cache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_BYTES)
          .<Object, PreparedStatement>weigher(
              (key, statement) -> Math.max(sizeBytes(key.toString(), 0), statement.sizeBytes()))
          .build();

  /**
   * Parses, checks and plans a statement, or finds its plan in the cache. Never blocks.
   *
   * @param catalog any recent catalog: the statement is planned again if the schema changes
   * @throws KeystoneException if the text is not a statement that can be run
   */
  public PreparedStatement prepare(String text, Catalog catalog) {
    // Two threads may both plan a new text, but neither waits for the other.
    PreparedStatement prepared = cache.getIfPresent(text);
    if (prepared == null) {
      prepared = compile(text, Map.of(), catalog);
      cache.put(text, prepared);
    }
    return prepared;
  }

  /** As {@link #prepare}, once it is known which labels and types its parameters give. */
  PreparedStatement variant(
      String text, Map<String, Optional<List<String>>> names, Catalog catalog) {
    Variant key = new Variant(text, names);
    PreparedStatement prepared = cache.getIfPresent(key);
    if (prepared == null) {
      prepared = compile(text, names, catalog);
      cache.put(key, prepared);
    }
    return prepared;
  }

  /** An estimate of a statement's syntax tree and plan. */
  static int sizeBytes(String text, int expandedSize) {
    return 4096 + Math.max(48 * text.length(), 32 * expandedSize);
  }

  private PreparedStatement compile(
      String text, Map<String, Optional<List<String>>> names, Catalog catalog) {
    try {
      CheckedStatement checked = Cypher.compile(text, names, Procedures::named);
      int sizeBytes = sizeBytes(text, checked.expandedSize());
      String redacted = Redaction.withoutLiterals(text, REDACTED_CHARS);
      return switch (checked.statement()) {
        case Query query when names.isEmpty() && !checked.nameParameters().isEmpty() ->
            new DynamicNamesStatement(
                this,
                text,
                checked.nameParameters(),
                new QueryStatement(redacted, checked, query, catalog, editions, inner, sizeBytes),
                checked.mode() == Mode.EXPLAIN);
        case Query query ->
            new QueryStatement(redacted, checked, query, catalog, editions, inner, sizeBytes);
        case SchemaCommand command when checked.mode() == Mode.RUN ->
            new SchemaStatement(redacted, command);
        case SchemaCommand _ ->
            throw KeystoneException.unsupported(checked.mode() + " of a schema command");
      };
    } catch (StackOverflowError tooDeep) {
      throw QueryStatement.tooComplex();
    }
  }
}
