package keystone.cypher.parse;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.ErrorCode;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.IndexKind;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandNameExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandNodePatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandOptionsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandRelPatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ConstraintIsUniqueContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ConstraintKeyContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ConstraintTypeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateConstraintContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateIndexContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DropCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DropConstraintContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DropIndexContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.EnclosedPropertyListContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelTypeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MapContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MultiLabelNodePatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MultiRelTypeRelPatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PropertyContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PropertyListContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RelTypeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SymbolicNameStringContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.VariableContext;

/** Converts the commands that create and drop constraints and indexes. */
final class SchemaConverter {
  private final Conversion conversion;

  SchemaConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  SchemaCommand command(CommandContext context) {

    ParseTree verb = context.getChild(context.getChildCount() - 1);
    if (verb instanceof CreateCommandContext create && create.REPLACE() != null) {
      throw conversion.unsupported(create, "CREATE OR REPLACE");
    }
    ParseTree object = verb.getChild(verb.getChildCount() - 1);
    return conversion.at(
        context,
        switch (object) {
          case CreateConstraintContext constraint -> createConstraint(constraint);
          case CreateIndexContext index -> createIndex(index);
          case DropConstraintContext drop ->
              new SchemaCommand.DropConstraint(
                  name(drop.commandNameExpression()), drop.IF() != null);
          case DropIndexContext drop ->
              new SchemaCommand.DropIndex(name(drop.commandNameExpression()), drop.IF() != null);
          default ->
              throw conversion.unsupported(
                  verb instanceof CreateCommandContext || verb instanceof DropCommandContext
                      ? object
                      : verb);
        });
  }

  private SchemaCommand createConstraint(CreateConstraintContext context) {
    boolean onEdges = context.commandNodePattern() == null;
    ParserRuleContext pattern =
        onEdges ? context.commandRelPattern() : context.commandNodePattern();
    ConstraintTypeContext rule = context.constraintType();
    ConstraintType type =
        switch (rule) {
          case ConstraintIsUniqueContext _ ->
              new ConstraintType(ConstraintType.Kind.UNIQUE, onEdges, List.of());
          case ConstraintKeyContext _ ->
              new ConstraintType(ConstraintType.Kind.KEY, onEdges, List.of());
          case Cypher25Parser.ConstraintTypedContext typed ->
              new ConstraintType(
                  ConstraintType.Kind.TYPE,
                  onEdges,
                  new TypeConverter(conversion).propertyTypes(typed.type()));
          default -> new ConstraintType(ConstraintType.Kind.EXISTENCE, onEdges, List.of());
        };
    if ((onEdges
            ? Stream.of(Cypher25Parser.NODE)
            : Stream.of(Cypher25Parser.REL, Cypher25Parser.RELATIONSHIP))
        .anyMatch(word -> rule.getToken(word, 0) != null)) {
      throw conversion.invalid(
          rule, "This constraint does not allow " + type.element() + " patterns");
    }
    List<String> properties =
        properties(
            pattern.getRuleContext(VariableContext.class, 0),
            rule.getRuleContext(PropertyListContext.class, 0));
    if (properties.size() > 1 && !type.hasEntries()) {
      throw conversion.invalid(rule, "A constraint of existence or type takes only one property");
    }
    Object key =
        options(context.commandOptions(), "key").getOrDefault("key", new Expression.Literal(true));
    if (!(key instanceof Expression.Literal(Boolean mayBeKey))) {
      throw conversion.invalid(context.commandOptions(), "The option `key` is true or false");
    }
    return new SchemaCommand.CreateConstraint(
        optionalName(context.commandNameExpression()),
        context.IF() != null,
        type,
        labelsOrTypes(pattern).getFirst(),
        properties,
        mayBeKey && type.hasEntries() && !onEdges && properties.size() == 1);
  }

  private SchemaCommand createIndex(CreateIndexContext context) {
    IndexKind kind =
        context.getChildCount() > 2 ? IndexKind.named(context.start.getText()) : IndexKind.RANGE;
    if (kind == null) {
      throw conversion.unsupported(
          context, "A " + context.start.getText().toUpperCase(Locale.ROOT) + " index");
    }
    // The grammar has one rule for an index on several labels, and another for the rest.
    ParserRuleContext index = context.getRuleContext(ParserRuleContext.class, 0);
    ParserRuleContext node =
        either(index, CommandNodePatternContext.class, MultiLabelNodePatternContext.class);
    ParserRuleContext pattern =
        node != null
            ? node
            : requireNonNull(
                either(index, CommandRelPatternContext.class, MultiRelTypeRelPatternContext.class));
    ParserRuleContext list =
        requireNonNull(either(index, PropertyListContext.class, EnclosedPropertyListContext.class));
    List<String> properties = properties(pattern.getRuleContext(VariableContext.class, 0), list);
    if (properties.size() > 1 && !kind.takesSeveralProperties()) {
      throw conversion.invalid(list, "A " + kind + " index takes only one property");
    }
    return new SchemaCommand.CreateIndex(
        optionalName(index.getRuleContext(CommandNameExpressionContext.class, 0)),
        index.getToken(Cypher25Parser.IF, 0) != null,
        kind.configured(settings(index.getRuleContext(CommandOptionsContext.class, 0))),
        node == null,
        labelsOrTypes(pattern),
        properties);
  }

  private static @Nullable ParserRuleContext either(
      ParserRuleContext parent,
      Class<? extends ParserRuleContext> one,
      Class<? extends ParserRuleContext> other) {
    ParserRuleContext child = parent.getRuleContext(one, 0);
    return child != null ? child : parent.getRuleContext(other, 0);
  }

  private List<String> labelsOrTypes(ParserRuleContext pattern) {
    List<String> names =
        Objects.requireNonNullElse(
                either(pattern, LabelTypeContext.class, RelTypeContext.class), pattern)
            .getRuleContexts(SymbolicNameStringContext.class)
            .stream()
            .map(this::tokenName)
            .toList();
    if (Set.copyOf(names).size() < names.size()) {
      throw conversion.invalid(pattern, "A label or a type is listed more than once");
    }
    return names;
  }

  /**
   * The entries of OPTIONS. Beside one of its own, a command takes those that Neo4j's scripts have.
   */
  private Map<String, Expression> options(@Nullable CommandOptionsContext context, String own) {
    Map<String, Expression> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    if (context == null) {
      return options;
    }
    MapContext map = context.mapOrParameter().map();
    if (map == null) {
      throw conversion.unsupported(context, "A parameter as OPTIONS");
    }
    for (int i = 0; i < map.propertyKeyName().size(); i++) {
      String name = conversion.name(map.propertyKeyName(i));
      if (Stream.of(own, "indexConfig", "indexProvider").noneMatch(name::equalsIgnoreCase)) {
        throw conversion.invalid(map.propertyKeyName(i), "The only option here is `" + own + "`");
      }
      options.put(name, conversion.expression(map.expression(i)));
    }
    return options;
  }

  private Map<String, Object> settings(@Nullable CommandOptionsContext context) {
    Map<String, Object> settings = new LinkedHashMap<>();
    Expression given = options(context, "indexConfig").get("indexConfig");
    if (context == null || given == null) {
      return settings;
    }
    if (!(given instanceof Expression.MapLiteral(var entries))) {
      throw conversion.invalid(context, "The option `indexConfig` is a map");
    }
    entries.forEach((name, value) -> settings.put(name, literal(value, context)));
    return settings;
  }

  private Object literal(Expression value, ParseTree where) {
    return switch (value) {
      case Expression.Literal(Object constant) when constant != null -> constant;
      case Expression.ListLiteral(var items) ->
          items.stream().map(item -> literal(item, where)).toList();
      default -> throw conversion.invalid(where, "The value of a setting must be written out");
    };
  }

  private List<String> properties(VariableContext declared, ParserRuleContext list) {
    ParserRuleContext holder =
        Objects.requireNonNullElse(list.getRuleContext(EnclosedPropertyListContext.class, 0), list);
    for (VariableContext used : holder.getRuleContexts(VariableContext.class)) {
      if (!conversion.name(used).equals(conversion.name(declared))) {
        throw conversion.invalid(used, "Variable `" + conversion.name(used) + "` not defined");
      }
    }
    List<String> properties =
        holder.getRuleContexts(PropertyContext.class).stream()
            .map(property -> tokenName(property.propertyKeyName()))
            .toList();
    if (Set.copyOf(properties).size() < properties.size()) {
      throw conversion.invalid(list, "A property is listed more than once");
    }
    return properties;
  }

  private @Nullable String optionalName(@Nullable CommandNameExpressionContext context) {
    return context == null ? null : name(context);
  }

  private String name(CommandNameExpressionContext context) {
    if (context.parameter() != null) {
      throw conversion.unsupported(context, "A parameter as the name of an index or a constraint");
    }
    String name = conversion.name(context);
    if (name.isEmpty()) {
      throw conversion.invalid(context, "The name of an index or a constraint cannot be empty");
    }
    return name;
  }

  private String tokenName(ParseTree context) {
    return conversion.tokenName(context, ErrorCode.TOKEN_NAME);
  }
}
