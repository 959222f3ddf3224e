package keystone.cypher;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.Statement;
import keystone.cypher.check.Checker;
import keystone.cypher.parse.Parsed;
import keystone.cypher.parse.StatementParser;

/** The way in to the front end. Any thread may call. */
public final class Cypher {
  private Cypher() {}

  /**
   * Parses and checks one statement that calls no procedure, without looking at the catalog or the
   * graph.
   *
   * @throws KeystoneException with a position, if the text is invalid, unsupported or too large
   */
  public static CheckedStatement compile(String text) {
    return compile(text, Map.of(), _ -> null);
  }

  /** The same, with procedures, and the labels or types that each of its name parameters gives. */
  public static CheckedStatement compile(
      String text, Map<String, Optional<List<String>>> names, Procedure.Finder procedures) {
    return compile(text, names, procedures, Set.of());
  }

  /** The same, with the parameters that may hold vertices or edges, as no client's do. */
  public static CheckedStatement compile(
      String text,
      Map<String, Optional<List<String>>> names,
      Procedure.Finder procedures,
      Set<String> withElements) {
    Parsed parsed = StatementParser.parse(text, names, procedures, withElements);
    Statement statement = parsed.statement();
    boolean writes = true;
    boolean batches = false;
    int expandedSize = 0;
    if (statement instanceof Query query) {
      Checker checker = new Checker(parsed.positions(), parsed.barePatterns());
      statement = checker.check(query);
      writes = checker.writes();
      batches = checker.batches();
      expandedSize = checker.expandedSize();
    }
    return new CheckedStatement(
        parsed.mode(),
        parsed.disabled(),
        statement,
        parsed.parameters(),
        parsed.nameParameters(),
        writes,
        batches,
        expandedSize,
        parsed.positions());
  }
}
