package keystone.cypher;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import keystone.cypher.ast.Positions;
import keystone.cypher.ast.Statement;

/**
 * A statement whose variables are all defined and used as their types allow. Immutable.
 *
 * @param parameters the names of the parameters that it uses
 * @param nameParameters those of them that give labels or types
 * @param writes whether it can change the graph or the catalog
 * @param batches whether it has a {@code CALL { } IN TRANSACTIONS}
 * @param expandedSize its expressions and variables, once shorthand such as {@code *} is expanded
 * @param positions for errors that the planner finds
 */
public record CheckedStatement(
    Mode mode,
    Set<Optimisation> disabled,
    Statement statement,
    Set<String> parameters,
    List<String> nameParameters,
    boolean writes,
    boolean batches,
    int expandedSize,
    Positions positions) {

  /** The same, to be planned for a transaction in which others have written, and may go on to. */
  public CheckedStatement asPartOfBatch() {
    return new CheckedStatement(
        mode,
        disabled,
        statement,
        parameters,
        nameParameters,
        writes,
        true,
        expandedSize,
        positions);
  }

  /** The same, with one more optimisation turned off. */
  public CheckedStatement without(Optimisation optimisation) {
    Set<Optimisation> more = EnumSet.of(optimisation);
    more.addAll(disabled);
    return new CheckedStatement(
        mode,
        more,
        statement,
        parameters,
        nameParameters,
        writes,
        batches,
        expandedSize,
        positions);
  }
}
