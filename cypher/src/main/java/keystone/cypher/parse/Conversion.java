package keystone.cypher.parse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import keystone.cypher.TokenNames;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Positions;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.StatementText;
import keystone.cypher.function.ScalarFunction;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser;

/** What the converters of one statement share: positions, names, limits and each other. */
final class Conversion {
  final Set<String> parameters = new LinkedHashSet<>();
  final Set<Expression> barePatterns = Collections.newSetFromMap(new IdentityHashMap<>());

  final Set<String> nameParameters = new LinkedHashSet<>();
  private final StatementText text;
  private final Positions positions;
  private final Procedure.Finder procedures;
  private final Set<String> withElements;
  private final Map<String, Optional<List<String>>> givenNames;
  private final Set<String> propertyNames = new HashSet<>();
  private int height;
  private int steps;
  private final Map<Object, String> hiddenNames = new HashMap<>();
  // The values that enclosing shorthand has named.
  private final List<Expression> named = new ArrayList<>();

  Conversion(
      StatementText text,
      Positions positions,
      Map<String, Optional<List<String>>> givenNames,
      Procedure.Finder procedures,
      Set<String> withElements) {
    this.withElements = withElements;
    this.procedures = procedures;
    this.text = text;
    this.givenNames = givenNames;
    this.positions = positions;
  }

  ClauseConverter clauses() {
    return new ClauseConverter(this);
  }

  Expression expression(Cypher25Parser.ExpressionContext context) {
    return new OperatorConverter(this).convert(context);
  }

  Expression parameter(Cypher25Parser.ParameterContext context) {
    String name = name(context.parameterName());
    parameters.add(name);
    Expression value = new Expression.Parameter(name);
    if (!withElements.contains(name)) {
      return value;
    }
    // The planner takes a parameter for plain data, which no write can change, but not a subquery.
    Clause result =
        new Clause.Return(
            Projection.of(false, List.of(new Projection.Item(value, hiddenName(value), true))));
    return new Expression.FunctionCall(
        ScalarFunction.HEAD,
        List.of(
            new Expression.Subquery(
                Expression.SubqueryKind.COLLECT, new Query.Single(List.of(result)))));
  }

  /** Gives a node the position at which this part of the raw tree starts. */
  <T> T at(ParseTree where, T node) {
    return positions.at(offset(where), node);
  }

  KeystoneException invalid(ParseTree where, String message) {
    return positions.invalid(at(where, where), message);
  }

  KeystoneException tooLarge(ParseTree number, String kind) {
    return positions.error(
        ErrorCode.SYNTAX, GqlStatus.OUT_OF_RANGE, at(number, number), kind + " is too large");
  }

  Procedure procedure(ParseTree where, String name) {
    Procedure procedure = procedures.named(name);
    if (procedure != null) {
      return procedure;
    }
    throw positions.error(
        ErrorCode.PROCEDURE_NOT_FOUND,
        at(where, where),
        "There is no procedure named `" + name + "`");
  }

  KeystoneException unsupported(ParseTree where, String construct) {
    return positions.unsupported(at(where, where), construct);
  }

  /** Refuses a rule by its name in words: {@code loadCSVClause} is "Load csv clause". */
  KeystoneException unsupported(ParseTree rule) {
    String name =
        rule instanceof ParserRuleContext context
            ? Cypher25Parser.ruleNames[context.getRuleIndex()]
            : rule.getText();
    String words =
        name.replaceAll("(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])", " ")
            .toLowerCase(Locale.ROOT);
    return unsupported(rule, "The construct '" + words + "'");
  }

  /** Refuses those of these optional rules that are present. */
  void refuse(@Nullable ParseTree... rules) {
    for (ParseTree rule : rules) {
      if (rule != null) {
        throw unsupported(rule);
      }
    }
  }

  /** Accounts for levels that will stand above what is converted next. Negative to undo. */
  void descend(ParseTree where, int levels) {
    height += levels;
    if (height > Limits.HEIGHT) {
      throw Limits.exceeded(
          "operators above one operand", Limits.HEIGHT, positions.describe(offset(where)));
    }
  }

  /** Counts a clause, an AND, or a node or a property that has to be matched. */
  void step(ParseTree where) {
    if (++steps > Limits.STEPS) {
      throw Limits.exceeded(
          "clauses, ANDs, matched nodes and property names",
          Limits.STEPS,
          positions.describe(offset(where)));
    }
  }

  /** The name of a property that is read or set. Each different one counts as a step. */
  String propertyName(ParseTree context) {
    String name = name(context);
    if (propertyNames.add(name)) {
      step(context);
    }
    return name;
  }

  /**
   * A variable for expanding shorthand. No text can name it: see {@link #name}. Equal shorthand
   * gets the same one, so that an ORDER BY or a WHERE that repeats a grouping key is seen to do so.
   */
  String hiddenName(Object meaning) {
    return hiddenNames.computeIfAbsent(meaning, _ -> "\0" + hiddenNames.size());
  }

  /** Converts shorthand that names a value, with a variable that hides no enclosing one. */
  Expression naming(Expression value, Function<String, Expression> body) {
    String name = hiddenName(List.of(value, Collections.frequency(named, value)));
    named.add(value);
    Expression converted = body.apply(name);
    named.removeLast();
    return converted;
  }

  /** A variable, label or key, without its backticks. */
  String name(ParseTree context) {
    String token = context.getText();
    if (!token.startsWith("`")) {
      return token;
    }
    String name = token.substring(1, token.length() - 1).replace("``", "`");
    if (name.indexOf('\0') >= 0) {
      throw invalid(context, "A name cannot contain a null character");
    }
    return name;
  }

  /** The name of a label, an edge type or a stored property, which cannot be empty. */
  String tokenName(ParseTree context) {
    return tokenName(context, ErrorCode.SYNTAX);
  }

  String tokenName(ParseTree context, ErrorCode refusal) {
    String name = name(context);
    if (!TokenNames.isValid(name)) {
      throw positions.error(refusal, at(context, context), TokenNames.RULE);
    }
    return name;
  }

  /**
   * The labels or types that {@code $($parameter)} stands for: a placeholder, until it is given.
   * Empty if each row must work them out: for any other source, and for a value that is no name.
   */
  Optional<List<String>> namesGivenBy(Expression source, ParseTree context) {
    if (!(source instanceof Expression.Parameter(String parameter))) {
      return Optional.empty();
    }
    nameParameters.add(parameter);
    Optional<List<String>> names =
        givenNames.getOrDefault(parameter, Optional.of(List.of(TokenNames.placeholder(parameter))));
    names.orElse(List.of()).forEach(_ -> step(context));
    return names;
  }

  /** A function's or a procedure's name, with its dots. */
  String qualifiedName(Cypher25Parser.NamespaceContext namespace, ParseTree last) {
    StringBuilder name = new StringBuilder();
    namespace.symbolicNameString().forEach(part -> name.append(name(part)).append('.'));
    return name.append(name(last)).toString();
  }

  /** The text as it was written, with its spaces and comments. */
  String source(ParserRuleContext context) {
    return text.written(context.start.getStartIndex(), context.stop.getStopIndex() + 1);
  }

  private static int offset(ParseTree where) {
    return where instanceof TerminalNode terminal
        ? terminal.getSymbol().getStartIndex()
        : ((ParserRuleContext) where).start.getStartIndex();
  }
}
