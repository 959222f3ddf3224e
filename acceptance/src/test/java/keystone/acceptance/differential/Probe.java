package keystone.acceptance.differential;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A generated statement.
 *
 * @param forNeo4j the same statement, in words that Neo4j is known to get right
 * @param ordered whether its ORDER BY fixes the order of its rows
 */
record Probe(String text, String forNeo4j, boolean ordered) {
  private static final Pattern EITHER = Pattern.compile("«(.*?)¦(.*?)»");

  static final Map<String, @Nullable Object> PARAMETERS = parameters();

  /** Takes a text in which {@code «a¦b»} stands for a on Keystone, and for b on Neo4j. */
  Probe(String both, boolean ordered) {
    this(EITHER.matcher(both).replaceAll("$1"), EITHER.matcher(both).replaceAll("$2"), ordered);
  }

  private static Map<String, @Nullable Object> parameters() {
    Map<String, @Nullable Object> parameters = new HashMap<>();
    parameters.put("one", 1L);
    parameters.put("nothing", null);
    return Collections.unmodifiableMap(parameters);
  }
}
