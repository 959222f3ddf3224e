package keystone.proxy.schema;

import java.util.List;
import java.util.Optional;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.KeyInTheWay;
import keystone.model.catalog.Unique;
import keystone.model.io.Level;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.catalog.CatalogEdit;
import keystone.proxy.records.KeyedBuilds;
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
    ExistingRules existing = ExistingRules.against(create, label, properties, catalog);
    String standIn = existing.standIn();
    if (standIn != null) {
      Unique awaited = catalog.unique(standIn);
      if (awaited != null && !awaited.isReady()) {
        draft.awaitBuild(awaited.id());
      }
      return false;
    }
    String name =
        existing.name(RuleNames.ofConstraint(create.type(), create.label(), create.properties()));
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
              List.of(dropOf(unique)),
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

  private SessionCommand dropOf(Unique unique) {
    // The draft's own has a provisional id, and no key yet.
    boolean hasHeld =
        draft.base().unique(unique.id()) == null
            || new KeyedBuilds(administration, administration.image()).settle(unique);
    return new UniqueCommand.DropUnique(unique.id(), hasHeld);
  }

  private static Catalog.@Nullable Key named(Catalog catalog, String name) {
    return catalog.keys().stream().filter(key -> key.name().equals(name)).findAny().orElse(null);
  }
}
