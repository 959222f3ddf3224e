package keystone.cypher.parse;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.type.DeclaredType;
import keystone.cypher.type.StaticType;
import keystone.model.catalog.PropertyTypes;
import keystone.model.value.ValueType;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Lexer;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.TypeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.TypeListSuffixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.TypeNameContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.TypeNullabilityContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.TypePartContext;

/** Converts the type of a type predicate. */
final class TypeConverter {
  private static final DeclaredType NOTHING = new DeclaredType.Union(List.of());

  private final Conversion conversion;

  TypeConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  DeclaredType convert(TypeContext context) {
    List<DeclaredType> parts = context.typePart().stream().map(this::part).toList();
    if (parts.stream().map(part -> part instanceof DeclaredType.NotNull).distinct().count() > 1) {
      throw conversion.invalid(context, "All types in a union must be nullable, or all NOT NULL");
    }
    return parts.size() == 1 ? parts.getFirst() : new DeclaredType.Union(parts);
  }

  /** The names of the alternatives in a constraint's type. */
  List<String> propertyTypes(TypeContext context) {
    DeclaredType type = convert(context);
    Set<ValueType> single = EnumSet.noneOf(ValueType.class);
    Set<ValueType> listed = EnumSet.noneOf(ValueType.class);
    addKinds(type, single, listed);
    List<String> names =
        single.remove(ValueType.NULL) ? PropertyTypes.namesOf(single, listed) : null;
    if (names == null || names.isEmpty()) {
      throw conversion.invalid(
          context,
          "Invalid property type. A constraint takes types such as INTEGER or LIST<STRING NOT NULL>, and unions of them");
    }
    return names;
  }

  /** Adds the kinds of value that a type holds, and those of its lists' items. */
  private static void addKinds(DeclaredType type, Set<ValueType> single, Set<ValueType> listed) {
    switch (type) {
      case DeclaredType.Simple(var kinds) ->
          Stream.of(ValueType.values()).filter(kinds::includes).forEach(single::add);
      case DeclaredType.Union(var parts) -> parts.forEach(part -> addKinds(part, single, listed));
      case DeclaredType.NotNull(var inner) -> addKinds(inner, single, listed);
      case DeclaredType.ListOf(var item) -> {
        Set<ValueType> nested = EnumSet.noneOf(ValueType.class);
        addKinds(item, listed, nested);
        if (!nested.isEmpty()) {
          listed.add(ValueType.LIST);
        }
      }
      case DeclaredType.Storable _ -> single.add(ValueType.LIST);
    }
  }

  private DeclaredType part(TypePartContext context) {
    TypeNameContext name = context.typeName();
    DeclaredType type = name(name);
    if (name.NOTHING() == null
        && (name.ANY() == null || name.type() == null || context.typeNullability() != null)) {
      type = withNullability(type, context.typeNullability());
    }
    conversion.descend(context, context.typeListSuffix().size());
    for (TypeListSuffixContext suffix : context.typeListSuffix()) {
      type = withNullability(new DeclaredType.ListOf(type), suffix.typeNullability());
    }
    conversion.descend(context, -context.typeListSuffix().size());
    return type;
  }

  private static DeclaredType withNullability(
      DeclaredType type, @Nullable TypeNullabilityContext notNull) {
    return notNull != null
        ? new DeclaredType.NotNull(type)
        : new DeclaredType.Union(List.of(DeclaredType.NULL, type));
  }

  private DeclaredType name(TypeNameContext name) {
    if (name.type() != null) {
      conversion.descend(name, 1);
      DeclaredType inner = convert(name.type());
      conversion.descend(name, -1);
      return name.ANY() != null ? inner : new DeclaredType.ListOf(inner);
    }
    if (name.PROPERTY() != null) {
      return new DeclaredType.Storable();
    }
    boolean zoned = name.ZONED() != null || name.WITH() != null;
    // ANY can stand before another name, as in ANY NODE.
    ParseTree word = name.getChild(name.ANY() != null && name.getChildCount() > 1 ? 1 : 0);
    return switch (((TerminalNode) word).getSymbol().getType()) {
      case Cypher25Lexer.ANY, Cypher25Lexer.VALUE -> new DeclaredType.Simple(StaticType.ANY);
      case Cypher25Lexer.BOOL, Cypher25Lexer.BOOLEAN -> simple(ValueType.BOOLEAN);
      case Cypher25Lexer.STRING, Cypher25Lexer.VARCHAR -> simple(ValueType.STRING);
      case Cypher25Lexer.INT,
          Cypher25Lexer.INT64,
          Cypher25Lexer.INTEGER,
          Cypher25Lexer.INTEGER64,
          Cypher25Lexer.SIGNED ->
          simple(ValueType.INTEGER);
      case Cypher25Lexer.FLOAT, Cypher25Lexer.FLOAT64 -> simple(ValueType.FLOAT);
      case Cypher25Lexer.DATE -> simple(ValueType.DATE);
      case Cypher25Lexer.DURATION -> simple(ValueType.DURATION);
      case Cypher25Lexer.LOCAL, Cypher25Lexer.ZONED, Cypher25Lexer.TIME, Cypher25Lexer.TIMESTAMP ->
          name.DATETIME() != null || name.TIMESTAMP() != null
              ? simple(zoned ? ValueType.DATE_TIME : ValueType.LOCAL_DATE_TIME)
              : simple(zoned ? ValueType.TIME : ValueType.LOCAL_TIME);
      case Cypher25Lexer.NODE, Cypher25Lexer.VERTEX -> simple(ValueType.NODE);
      case Cypher25Lexer.RELATIONSHIP, Cypher25Lexer.EDGE -> simple(ValueType.RELATIONSHIP);
      case Cypher25Lexer.MAP -> simple(ValueType.MAP);
      case Cypher25Lexer.PATH, Cypher25Lexer.PATHS -> simple(ValueType.PATH);
      case Cypher25Lexer.POINT -> simple(ValueType.POINT);
      // NULL and NOTHING, and the types such as VECTOR that no value here can have.
      default -> NOTHING;
    };
  }

  private static DeclaredType simple(ValueType type) {
    return new DeclaredType.Simple(StaticType.of(type));
  }
}
