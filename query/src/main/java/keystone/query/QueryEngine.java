package keystone.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import keystone.cypher.CheckedStatement;
import keystone.cypher.Cypher;
import keystone.cypher.Mode;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;

/** Turns text into plans, and remembers them. Thread-safe; one serves a whole process. */
public final class QueryEngine {
  private static final long CACHE_BYTES = 64L << 20;
  private final Cache<String, PreparedStatement> cache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_BYTES)
          .<String, PreparedStatement>weigher((text, _) -> sizeBytes(text))
          .build();

  /**
   * Parses, checks and plans a statement, or finds its plan in the cache. Never blocks.
   *
   * @param catalog any recent catalog: the statement is planned again if it runs under another
   * @throws KeystoneException if the text is not a statement that can be run
   */
  public PreparedStatement prepare(String text, Catalog catalog) {
    // Two threads may both plan a new text, but neither waits for the other.
    PreparedStatement prepared = cache.getIfPresent(text);
    if (prepared == null) {
      prepared = compile(text, catalog);
      cache.put(text, prepared);
    }
    return prepared;
  }

  /** An estimate of a statement's syntax tree and plan. */
  private static int sizeBytes(String text) {
    return 4096 + 48 * text.length();
  }

  private static PreparedStatement compile(String text, Catalog catalog) {
    try {
      CheckedStatement checked = Cypher.compile(text);
      return switch (checked.statement()) {
        case Query query -> new QueryStatement(checked, query, catalog, sizeBytes(text));
        case SchemaCommand command when checked.mode() == Mode.RUN -> new SchemaStatement(command);
        case SchemaCommand _ ->
            throw KeystoneException.unsupported(checked.mode() + " of a schema command");
      };
    } catch (StackOverflowError tooDeep) {
      throw QueryStatement.tooComplex();
    }
  }
}
