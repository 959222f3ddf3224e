package keystone.proxy.schema;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Index;
import keystone.model.catalog.Unique;
import org.jspecify.annotations.Nullable;

/**
 * What a catalog's constraints and indexes mean for a command that creates one. The directory
 * refuses such clashes too, but that only has the command run again, and come here.
 */
final class ExistingRules {
  /** How a rule stands to the one that is asked for, closest first. */
  private enum Likeness {
    SAME,
    /** It keeps the same properties both unique and present. */
    STRONGER,
    /** It is another, and the two cannot both exist. */
    CONFLICTING,
    UNRELATED
  }

  /**
   * @param wasNamed whether a user can be taken to have chosen its name
   * @param isOfAskedSort whether it is a constraint or an index, as is asked for. As in Neo4j, a
   *     unique constraint is both
   */
  private record Rule(
      String name,
      boolean isConstraint,
      Likeness likeness,
      boolean wasNamed,
      boolean isOfAskedSort) {}

  private final List<Rule> rules;
  private final @Nullable String givenName;
  private final boolean ifNotExists;

  private ExistingRules(Stream<Rule> rules, @Nullable String givenName, boolean ifNotExists) {
    this.rules = rules.sorted(Comparator.comparing(Rule::likeness)).toList();
    this.givenName = givenName;
    this.ifNotExists = ifNotExists;
  }

  static ExistingRules against(
      SchemaCommand.CreateConstraint asked,
      int subject,
      List<Integer> properties,
      Catalog catalog) {
    return new ExistingRules(
        Stream.concat(
            constraints(catalog)
                .map(each ->
                    rule(each, likeness(each, asked, subject, properties, catalog), true, catalog)),
            catalog.declaredIndexes().stream()
                .map(each -> rule(each, Likeness.UNRELATED, false, catalog))),
        asked.name(),
        asked.ifNotExists());
  }

  static ExistingRules against(
      SchemaCommand.CreateIndex asked, List<Integer> properties, Catalog catalog) {
    return new ExistingRules(
        Stream.concat(
            constraints(catalog)
                .map(each -> rule(each, Likeness.UNRELATED, each.type().hasEntries(), catalog)),
            catalog.declaredIndexes().stream()
                .map(
                    each -> rule(each, likeness(each, asked, properties, catalog), true, catalog))),
        asked.name(),
        asked.ifNotExists());
  }

  /**
   * The name of the rule for which IF NOT EXISTS leaves nothing to do, or null if the new one can
   * be made. Otherwise it throws, with Neo4j's code.
   */
  @Nullable String standIn() {
    Rule closest =
        rules.stream().filter(rule -> rule.likeness != Likeness.UNRELATED).findFirst().orElse(null);
    Rule namesake =
        rules.stream().filter(rule -> rule.name.equals(givenName)).findFirst().orElse(null);
    if (ifNotExists && closest != null && closest.likeness != Likeness.CONFLICTING) {
      return closest.name;
    }
    if (ifNotExists && namesake != null && namesake.wasNamed && namesake.isOfAskedSort) {
      return namesake.name;
    }
    if (closest != null
        && closest.likeness == Likeness.SAME
        && (givenName == null ? !closest.wasNamed : closest.equals(namesake))) {
      throw refusal(
          ErrorCode.SCHEMA_RULE_EXISTS, closest, "An equivalent %s, '%s', already exists");
    }
    if (namesake != null) {
      throw new KeystoneException(
          namesake.isConstraint ? ErrorCode.CONSTRAINT_NAME_TAKEN : ErrorCode.INDEX_NAME_TAKEN,
          "Another %s named '%s' already exists".formatted(sortOf(namesake), namesake.name));
    }
    if (closest != null) {
      throw refusal(
          closest.isConstraint ? ErrorCode.CONSTRAINT_EXISTS : ErrorCode.INDEX_EXISTS,
          closest,
          closest.likeness == Likeness.SAME
              ? "An equivalent %s already exists, under the name '%s'"
              : "A different %s on the same properties, '%s', already exists. Drop it first");
    }
    return null;
  }

  /** The command's own, or else a free one that begins with that which was generated for it. */
  String name(String generated) {
    if (givenName != null) {
      return givenName;
    }
    String free = generated;
    for (int copy = 2; rules.stream().map(Rule::name).anyMatch(free::equals); copy++) {
      free = generated + "_" + copy;
    }
    return free;
  }

  private static Likeness likeness(
      Unique constraint,
      SchemaCommand.CreateConstraint asked,
      int subject,
      List<Integer> properties,
      Catalog catalog) {
    if (!constraint.isLike(asked.type(), subject, properties)) {
      return Likeness.UNRELATED;
    }
    if (constraint.type().equals(asked.type())) {
      return Likeness.SAME;
    }
    // A key that no write releases keeps its property present, whatever it was declared as.
    boolean isFirm =
        constraint.type().kind() == ConstraintType.Kind.KEY
            || catalog.keys().stream()
                .anyMatch(key -> key.name().equals(constraint.name()) && !key.yieldsToWrites());
    return isFirm ? Likeness.STRONGER : Likeness.CONFLICTING;
  }

  private static Likeness likeness(
      Index index, SchemaCommand.CreateIndex asked, List<Integer> properties, Catalog catalog) {
    if (!index.isLike(asked.type().kind(), asked.onEdges(), properties)
        || !Set.copyOf(catalog.subjectsOf(index)).equals(Set.copyOf(asked.labelsOrTypes()))) {
      return Likeness.UNRELATED;
    }
    return index.type().equals(asked.type()) ? Likeness.SAME : Likeness.CONFLICTING;
  }

  private static Stream<Unique> constraints(Catalog catalog) {
    return Stream.concat(
        catalog.keys().stream().map(Unique::of), catalog.declaredUniques().stream());
  }

  private static Rule rule(Unique each, Likeness likeness, boolean isAsked, Catalog catalog) {
    return new Rule(each.name(), true, likeness, !RuleNames.isGenerated(each, catalog), isAsked);
  }

  private static Rule rule(Index each, Likeness likeness, boolean isAsked, Catalog catalog) {
    return new Rule(each.name(), false, likeness, !RuleNames.isGenerated(each, catalog), isAsked);
  }

  private static KeystoneException refusal(ErrorCode code, Rule existing, String message) {
    GqlStatus status =
        !existing.isConstraint
            ? GqlStatus.EQUIVALENT_INDEX
            : existing.likeness == Likeness.SAME
                ? GqlStatus.EQUIVALENT_CONSTRAINT
                : GqlStatus.CONFLICTING_CONSTRAINT;
    return new KeystoneException(code, status, message.formatted(sortOf(existing), existing.name));
  }

  private static String sortOf(Rule rule) {
    return rule.isConstraint ? "constraint" : "index";
  }
}
