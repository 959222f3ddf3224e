package keystone.proxy.schema;

import java.util.List;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.catalog.CatalogEdit;
import keystone.proxy.system.Administration;
import keystone.wire.directory.IndexCommand;
import org.jspecify.annotations.Nullable;

/**
 * CREATE INDEX and DROP INDEX. Each only changes the catalog, and needs no fence: storage nodes
 * build and free the files when they see the change, and no answer depends on whether they have.
 */
record IndexChanges(Administration administration, CatalogDraft draft) {

  /** Returns false if IF NOT EXISTS left nothing to do. */
  boolean create(SchemaCommand.CreateIndex create) {
    List<String> subject = create.labelsOrTypes();
    Catalog catalog =
        draft.learnNames(
            administration.createTokens(
                create.onEdges() ? List.of() : subject,
                create.onEdges() ? subject : List.of(),
                create.properties()));
    List<Integer> tokens =
        subject.stream()
            .map((create.onEdges() ? catalog.types() : catalog.labels())::token)
            .toList();
    List<Integer> properties =
        create.properties().stream().map(catalog.properties()::token).toList();
    ExistingRules existing = ExistingRules.against(create, properties, catalog);
    if (existing.standIn() != null) {
      return false;
    }
    String name =
        existing.name(
            RuleNames.ofIndex(
                create.type().kind(), create.onEdges(), subject, create.properties()));
    draft.add(
        new CatalogEdit(
            new IndexCommand.CreateIndex(name, create.type(), create.onEdges(), tokens, properties),
            "ran " + create));
    return true;
  }

  /** Returns false if IF EXISTS left nothing to do. */
  boolean drop(SchemaCommand.DropIndex drop) {
    Catalog catalog = draft.catalog();
    if (catalog.unique(drop.name()) != null
        || catalog.keys().stream().anyMatch(key -> key.name().equals(drop.name()))) {
      throw new KeystoneException(
          ErrorCode.INDEX_DROP_FAILED,
          "The index " + drop.name() + " belongs to a constraint. Use DROP CONSTRAINT");
    }
    Integer id = idOf(drop.name(), catalog);
    if (id != null) {

      draft.add(
          CatalogEdit.replacing(
              committed -> idOf(drop.name(), committed),
              draft.base(),
              draft.base().index(id) == null
                  ? List.of(new IndexCommand.DropIndex(drop.name()))
                  : IndexCommand.DropIndex.only(id, drop.name()),
              "ran " + drop));
    } else if (!drop.ifExists()) {
      throw new KeystoneException(
          ErrorCode.INDEX_DROP_FAILED, "There is no index named " + drop.name());
    }
    return id != null;
  }

  private static @Nullable Integer idOf(String name, Catalog catalog) {
    return catalog.indexes().stream()
        .filter(index -> index.name().equals(name))
        .map(Index::id)
        .findFirst()
        .orElse(null);
  }
}
