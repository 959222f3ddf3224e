package keystone.proxy.schema;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.KeyInTheWay;
import keystone.model.catalog.Unique;
import keystone.model.io.Level;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.catalog.CatalogEdit;
import keystone.proxy.system.Administration;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.UniqueCommand;
import org.jspecify.annotations.Nullable;

/** Adds Cypher's schema commands to a draft. */
public record SchemaChanges(Administration administration, CatalogDraft draft) {
  private static final long NO_FENCE_YET = 0;

  /** Returns false if IF EXISTS or IF NOT EXISTS left nothing to do. */
  public boolean add(SchemaCommand command) {
    return switch (command) {
      case SchemaCommand.CreateConstraint create -> create(create);
      case SchemaCommand.DropConstraint drop -> drop(drop);
      case SchemaCommand.CreateIndex create ->
          new IndexChanges(administration, draft).create(create);
      case SchemaCommand.DropIndex drop -> new IndexChanges(administration, draft).drop(drop);
    };
  }

  /** An empty label's first unique constraint on one property is its key. Any other is built. */
  private boolean create(SchemaCommand.CreateConstraint create) {
    boolean onEdges = create.type().onEdges();
    List<String> subject = List.of(create.label());
    Catalog catalog =
        draft.learnNames(
            administration.createTokens(
                onEdges ? List.of() : subject, onEdges ? subject : List.of(), create.properties()));
    int label = (onEdges ? catalog.types() : catalog.labels()).token(create.label());
    List<Integer> properties =
        create.properties().stream().map(catalog.properties()::token).toList();
    String name = Objects.requireNonNullElse(create.name(), generatedName(create));
    if (existsAlready(create, name, label, properties, catalog)) {
      catalog.declaredUniques().stream()
          .filter(unique ->
              unique.name().equals(create.name())
                  || unique.isLike(create.type(), label, properties))
          .filter(unique -> !unique.isReady())
          .forEach(unique -> draft.awaitBuild(unique.id()));
      return false;
    }
    if (create.mayBeKey()
        && catalog.key(label) == null
        && new KeyChanges(administration).isUnused(label, catalog)) {
      Catalog.Key key = new Catalog.Key(name, label, properties.getFirst(), originOf(create));
      changeKey(label, new SessionCommand.DeclareKey(NO_FENCE_YET, key), create);
    } else {
      draft.add(
          new CatalogEdit(
              new UniqueCommand.DeclareUnique(name, create.type(), label, properties, false),
              "ran " + create));
    }
    return true;
  }

  private Catalog.Key.Origin originOf(SchemaCommand.CreateConstraint create) {
    if (create.type().requiresValues()) {
      return Catalog.Key.Origin.IS_KEY;
    }
    return administration.image().has(Level.THIRD)
        ? Catalog.Key.Origin.IS_UNIQUE
        : Catalog.Key.Origin.IMPLIED;
  }

  private boolean drop(SchemaCommand.DropConstraint drop) {
    Catalog.Key key = named(draft.catalog(), drop.name());
    Unique unique = draft.catalog().unique(drop.name());
    if (key != null) {
      if (!new KeyChanges(administration).isEmpty(key.label())) {
        throw new KeyInTheWay(
            key,
            ErrorCode.CONSTRAINT_DROP_FAILED,
            "The constraint " + drop.name() + " is the key of a label that still has vertices");
      }
      changeKey(key.label(), new SessionCommand.DropKey(NO_FENCE_YET, key.label()), drop);
    } else if (unique != null) {
      draft.add(
          CatalogEdit.replacing(
              committed -> Optional.ofNullable(committed.unique(drop.name())).map(Unique::id),
              draft.base(),
              List.of(new UniqueCommand.DropUnique(unique.id(), true)),
              "ran " + drop));
    } else if (!drop.ifExists()) {
      throw new KeystoneException(
          ErrorCode.CONSTRAINT_DROP_FAILED, "There is no constraint named " + drop.name());
    }
    return key != null || unique != null;
  }

  private void changeKey(int label, SessionCommand change, SchemaCommand command) {
    draft.add(
        CatalogEdit.replacing(
            catalog -> catalog.key(label), draft.base(), List.of(change), "ran " + command));
  }

  private static boolean existsAlready(
      SchemaCommand.CreateConstraint create,
      String name,
      int label,
      List<Integer> properties,
      Catalog catalog) {
    boolean same =
        (create.type().overlaps(ConstraintType.UNIQUE_VERTICES)
                && properties.equals(List.of(catalog.keyProperty(label))))
            || catalog.declaredUniques().stream()
                .anyMatch(unique -> unique.isLike(create.type(), label, properties));
    // Two generated names may be alike, as for a_b and (a, b), and that must not pass for existing.
    boolean namesake =
        create.name() != null && (named(catalog, name) != null || catalog.unique(name) != null);
    if ((same || namesake) && !create.ifNotExists()) {
      throw new KeystoneException(
          ErrorCode.SCHEMA_RULE_EXISTS,
          same ? GqlStatus.EQUIVALENT_CONSTRAINT : GqlStatus.CONSTRAINT_NAME_TAKEN,
          "The constraint " + name + ", or one like it, already exists");
    }
    return same || namesake;
  }

  private static String generatedName(SchemaCommand.CreateConstraint create) {
    ConstraintType type = create.type();
    return create.label()
        + "_"
        + String.join("_", create.properties())
        + (type.hasEntries() && !type.onEdges()
            ? ""
            : "_" + type.toString().toLowerCase(Locale.ROOT));
  }

  private static Catalog.@Nullable Key named(Catalog catalog, String name) {
    return catalog.keys().stream().filter(key -> key.name().equals(name)).findAny().orElse(null);
  }
}
