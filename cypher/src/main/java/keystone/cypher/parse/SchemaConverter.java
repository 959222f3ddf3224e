package keystone.cypher.parse;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.ErrorCode;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandNameExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandNodePatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandRelPatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ConstraintIsUniqueContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ConstraintKeyContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ConstraintTypeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateConstraintContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateIndexContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateIndex_Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DropCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DropConstraintContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DropIndexContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PropertyContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PropertyListContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.VariableContext;

/** Converts the commands that create and drop constraints and indexes. */
final class SchemaConverter {
  private final Conversion conversion;

  SchemaConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  SchemaCommand command(CommandContext context) {
    conversion.refuse(context.useClause());
    ParseTree verb = context.getChild(0);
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
    conversion.refuse(context.commandOptions());
    CommandNodePatternContext node = context.commandNodePattern();
    ConstraintTypeContext type = context.constraintType();
    if (node == null) {
      throw conversion.unsupported(context.commandRelPattern(), "A constraint on relationships");
    }
    if (!(type instanceof ConstraintIsUniqueContext || type instanceof ConstraintKeyContext)) {
      throw conversion.unsupported(type, "A constraint other than IS UNIQUE or IS KEY");
    }
    List<String> properties =
        properties(node.variable(), type.getRuleContext(PropertyListContext.class, 0));
    return new SchemaCommand.CreateConstraint(
        optionalName(context.commandNameExpression()),
        context.IF() != null,
        tokenName(node.labelType().symbolicNameString()),
        properties,
        type instanceof ConstraintKeyContext);
  }

  private SchemaCommand createIndex(CreateIndexContext context) {
    if (context.RANGE() == null && context.getChildCount() > 2) {
      throw conversion.unsupported(
          context, "A " + context.start.getText().toUpperCase(Locale.ROOT) + " index");
    }
    CreateIndex_Context index = context.createIndex_();
    conversion.refuse(index.commandOptions());
    CommandNodePatternContext node = index.commandNodePattern();
    CommandRelPatternContext edge = index.commandRelPattern();
    return new SchemaCommand.CreateIndex(
        optionalName(index.commandNameExpression()),
        index.IF() != null,
        node == null,
        tokenName(
            node != null
                ? node.labelType().symbolicNameString()
                : edge.relType().symbolicNameString()),
        properties(node != null ? node.variable() : edge.variable(), index.propertyList()));
  }

  private List<String> properties(VariableContext declared, PropertyListContext list) {
    ParserRuleContext holder =
        list.enclosedPropertyList() == null ? list : list.enclosedPropertyList();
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
