package keystone.cypher.parse;

import java.util.List;
import java.util.Set;
import keystone.cypher.Mode;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Positions;
import keystone.cypher.ast.Statement;

/**
 * A statement that fits the grammar, and has not been checked yet.
 *
 * @param barePatterns by identity, the EXISTS subqueries that were written as plain patterns, which
 *     have stricter rules
 */
public record Parsed(
    Mode mode,
    Set<Optimisation> disabled,
    Statement statement,
    Set<String> parameters,
    List<String> nameParameters,
    Positions positions,
    Set<Expression> barePatterns) {}
