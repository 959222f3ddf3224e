package keystone.cypher.parse;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.cypher.TokenNames;
import keystone.cypher.ast.Assignment;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Binary;
import keystone.cypher.ast.Expression.Literal;
import keystone.cypher.ast.Expression.MapLiteral;
import keystone.cypher.ast.Expression.Property;
import keystone.cypher.ast.Expression.Subquery;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AddPropContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DeleteClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DynamicExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DynamicLabelTypeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression2Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelTypeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LoadCSVClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MergeActionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MergeClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RemoveClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RemoveItemContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RemoveLabelsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RemoveLabelsIsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RemovePropContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetItemContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetLabelsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetLabelsIsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetPropContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SetPropsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.VariableContext;

/** Converts the clauses that write. */
final class WriteConverter {

  private final Conversion conversion;

  WriteConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  Clause convert(ParseTree rule) {
    return switch (rule) {
      case CreateClauseContext create ->
          new Clause.Create(new PatternConverter(conversion, false).patterns(create.patternList()));
      case MergeClauseContext merge -> merge(merge);
      case SetClauseContext set -> new Clause.Update(assignments(set));
      case RemoveClauseContext remove ->
          new Clause.Update(
              remove.removeItem().stream().flatMap(item -> removal(item).stream()).toList());
      case DeleteClauseContext delete ->
          new Clause.Delete(
              delete.DETACH() != null,
              delete.expression().stream().map(conversion::expression).toList());
      case LoadCSVClauseContext _ ->
          throw conversion.unsupported(rule, "LOAD CSV (use keystone import)");
      default -> throw conversion.unsupported(rule);
    };
  }

  private Clause merge(MergeClauseContext context) {
    PathPattern pattern = new PatternConverter(conversion, false).pattern(context.pattern());
    List<Assignment> onCreate = new ArrayList<>();
    List<Assignment> onMatch = new ArrayList<>();
    for (MergeActionContext action : context.mergeAction()) {
      (action.CREATE() != null ? onCreate : onMatch).addAll(assignments(action.setClause()));
    }
    return new Clause.Merge(pattern, List.copyOf(onCreate), List.copyOf(onMatch));
  }

  private List<Assignment> assignments(SetClauseContext context) {
    List<Assignment> all = new ArrayList<>();
    List<Assignment.SetProperty> run = new ArrayList<>();
    for (Assignment next :
        context.setItem().stream().flatMap(item -> assignment(item).stream()).toList()) {
      if (!run.isEmpty()
          && !(next instanceof Assignment.SetProperty
              && next.target().equals(run.getFirst().target()))) {
        all.addAll(lastOfEachName(run));
        run.clear();
      }
      if (next instanceof Assignment.SetProperty property) {
        run.add(property);
      } else {
        all.add(next);
      }
    }
    all.addAll(lastOfEachName(run));
    return List.copyOf(all);
  }

  /** Neighbouring assignments to one element write each property once, with its last value. */
  private static List<Assignment> lastOfEachName(List<Assignment.SetProperty> run) {
    List<Assignment> all = new ArrayList<>();
    Map<String, Assignment.SetProperty> last = new LinkedHashMap<>();
    for (Assignment.SetProperty set : run) {
      Assignment.SetProperty earlier = last.put(set.key(), set);
      if (earlier != null) {
        all.add(new Assignment.Overwritten(earlier.target(), earlier.value()));
      }
    }
    all.addAll(together(List.copyOf(last.values())));
    return all;
  }

  /**
   * Neighbouring assignments to one element all see its old properties, so {@code SET a.x = a.y,
   * a.y = a.x} swaps. Where that can matter, they become one {@code +=}.
   */
  private static List<Assignment> together(List<Assignment.SetProperty> run) {
    Map<String, Expression> values = new LinkedHashMap<>();
    boolean readsWritten = false;
    for (Assignment.SetProperty set : run) {
      readsWritten |=
          Expressions.contains(
              set.value(),
              e ->
                  e instanceof Property read
                      ? values.containsKey(read.key())
                      : !values.isEmpty()
                          && (e instanceof Subquery || Expressions.readsUnnamedProperty(e)));
      values.put(set.key(), set.value());
    }
    return readsWritten
        ? List.of(
            new Assignment.SetProperties(run.getFirst().target(), new MapLiteral(values), false))
        : List.copyOf(run);
  }

  private List<Assignment> assignment(SetItemContext context) {
    return switch (context) {
      case SetPropContext set ->
          List.of(property(set.expression2(), conversion.expression(set.expression())));
      case SetPropsContext set -> List.of(properties(set.variable(), set.expression(), true));
      case AddPropContext add -> List.of(properties(add.variable(), add.expression(), false));
      case SetLabelsContext set -> labels(set.variable(), set.nodeLabels(), true);
      case SetLabelsIsContext set -> labels(set.variable(), set.nodeLabelsIs(), true);
      default -> throw conversion.unsupported(context);
    };
  }

  private List<Assignment> removal(RemoveItemContext context) {
    return switch (context) {
      case RemovePropContext remove -> List.of(property(remove.expression2(), new Literal(null)));
      case RemoveLabelsContext remove -> labels(remove.variable(), remove.nodeLabels(), false);
      case RemoveLabelsIsContext remove -> labels(remove.variable(), remove.nodeLabelsIs(), false);
      default -> throw conversion.unsupported(context);
    };
  }

  /** One item for the labels that are known, and one for each expression that gives more. */
  private List<Assignment> labels(
      VariableContext variable, ParserRuleContext list, boolean present) {
    Expression target = new AtomConverter(conversion).convert(variable);
    List<String> names = new ArrayList<>();
    List<Assignment> items = new ArrayList<>();
    for (ParserRuleContext item : list.getRuleContexts(ParserRuleContext.class)) {
      switch (item instanceof DynamicLabelTypeContext outer ? outer.dynamicExpression() : item) {
        case DynamicExpressionContext dynamic -> {
          Expression source = conversion.expression(dynamic.expression());
          conversion
              .namesGivenBy(source, dynamic)
              .ifPresentOrElse(
                  names::addAll,
                  () -> items.add(new Assignment.SetDynamicLabels(target, source, present)));
        }
        case LabelTypeContext label -> names.add(conversion.tokenName(label.symbolicNameString()));
        default -> names.add(conversion.tokenName(item));
      }
    }
    if (items.isEmpty() || !names.isEmpty()) {
      items.addFirst(new Assignment.SetLabels(target, List.copyOf(names), present));
    }
    return items;
  }

  private Assignment properties(VariableContext target, ExpressionContext value, boolean replace) {
    return new Assignment.SetProperties(
        new AtomConverter(conversion).convert(target), conversion.expression(value), replace);
  }

  private Assignment property(Expression2Context target, Expression value) {
    return switch (new OperatorConverter(conversion).convert(target)) {
      case Property(var subject, var key) -> new Assignment.SetProperty(subject, key, value);
      case Binary(var operator, var subject, var key) when operator == BinaryOperator.SUBSCRIPT ->
          // A name that is written out is a plain one, if a plain one could be spelt so.
          key instanceof Literal(String name) && TokenNames.isValid(name)
              ? new Assignment.SetProperty(subject, name, value)
              : new Assignment.SetComputed(subject, key, value);
      default -> throw conversion.invalid(target, "Invalid input: expected a property");
    };
  }
}
