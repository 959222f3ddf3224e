package keystone.cypher.parse;

import java.util.List;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.LabelExpression;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AnyLabelContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DynamicAnyAllExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DynamicLabelContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelExpression2Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelExpression3Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelExpression4Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelNameContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ParenthesizedLabelExpressionContext;

/** Converts tests of labels and edge types. */
final class LabelConverter {
  private final Conversion conversion;

  LabelConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  LabelExpression convert(LabelExpression4Context context) {
    List<LabelExpression> parts = context.labelExpression3().stream().map(this::all).toList();
    return parts.size() == 1 ? parts.getFirst() : new LabelExpression.AnyOf(parts);
  }

  private LabelExpression all(LabelExpression3Context context) {
    List<LabelExpression> parts =
        context.labelExpression2().stream().map(this::negated).distinct().toList();
    return parts.size() == 1 ? parts.getFirst() : new LabelExpression.AllOf(parts);
  }

  private LabelExpression negated(LabelExpression2Context context) {
    LabelExpression operand =
        switch (context.labelExpression1()) {
          case LabelNameContext name -> new LabelExpression.Name(conversion.tokenName(name));
          case AnyLabelContext _ -> new LabelExpression.Wildcard();
          case ParenthesizedLabelExpressionContext inner -> convert(inner.labelExpression4());
          case DynamicLabelContext dynamic -> dynamic(dynamic.dynamicAnyAllExpression());
          default -> throw conversion.unsupported(context);
        };
    return context.EXCLAMATION_MARK().size() % 2 == 0 ? operand : new LabelExpression.Not(operand);
  }

  private LabelExpression dynamic(DynamicAnyAllExpressionContext context) {
    Expression source = conversion.expression(context.expression());
    LabelExpression.Dynamic dynamic = new LabelExpression.Dynamic(source, context.ANY() != null);
    return conversion.namesGivenBy(source, context).map(dynamic::with).orElse(dynamic);
  }
}
