package keystone.model.catalog;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.search.Analyzers;
import keystone.model.search.Places;
import keystone.model.search.TermScheme;
import keystone.model.search.Trigrams;
import keystone.model.search.Words;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of index, under Cypher's names. The parser, the directory, the store, SHOW INDEXES and
 * export all ask here what a kind is. A new one needs a {@link TermScheme}, and a rule in the
 * planner that turns its predicates into terms. Positions are stored, so it goes last.
 */
public enum IndexKind {
  /** Sorted values of one or more properties. */
  RANGE,
  /** Parts of strings. */
  TEXT,
  /** Words, of several properties and several labels or types. */
  FULLTEXT,
  POINT;

  private static final String ANALYZER = "fulltext.analyzer";
  private static final String EVENTUAL = "fulltext.eventually_consistent";

  /** The kind that Cypher calls so, in any letter case, or null. */
  public static @Nullable IndexKind named(String word) {
    return Stream.of(values())
        .filter(kind -> kind.name().equalsIgnoreCase(word))
        .findAny()
        .orElse(null);
  }

  public boolean takesSeveralProperties() {
    return this == RANGE || this == FULLTEXT;
  }

  /**
   * The type that the {@code indexConfig} of a command's OPTIONS asks for. Of Neo4j's settings only
   * the analyzer has an effect, since every index is exact, and none has bounds.
   */
  public IndexType configured(Map<String, ?> settings) {
    settings.forEach((name, value) -> {
      if (!takes(name, value)) {
        throw new KeystoneException(
            ErrorCode.ARGUMENT,
            "A %s index has no setting `%s` that takes such a value".formatted(this, name));
      }
    });
    if (settings.get(ANALYZER) instanceof String analyzer) {
      var _ = Analyzers.named(analyzer);
      return new IndexType(this, analyzer);
    }
    return new IndexType(this, this == FULLTEXT ? Analyzers.DEFAULT : "");
  }

  private boolean takes(String setting, @Nullable Object value) {
    return switch (this) {
      case RANGE, TEXT -> false;
      case FULLTEXT ->
          value instanceof String
              ? setting.equals(ANALYZER)
              : value instanceof Boolean && setting.equals(EVENTUAL);
      case POINT ->
          value instanceof List
              && setting.matches("spatial\\.(cartesian|wgs-84)(-3d)?\\.(min|max)");
    };
  }

  Map<String, Object> settings(String analyzer) {
    return this == FULLTEXT ? new TreeMap<>(Map.of(ANALYZER, analyzer, EVENTUAL, false)) : Map.of();
  }

  TermScheme terms(String analyzer) {
    return switch (this) {
      case RANGE -> throw new IllegalStateException("a range index holds whole values");
      case TEXT -> new Trigrams();
      case FULLTEXT -> new Words(analyzer);
      case POINT -> new Places();
    };
  }
}
