package keystone.directory.state;

import keystone.model.catalog.Catalog;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;
import keystone.wire.directory.UniqueCommand;

/**
 * What a transaction's changes of the schema and of expiry would make of a catalog, by the rules
 * that the directory will apply. Fences and builds are left to the commit.
 */
public final class CatalogPreview {
  private CatalogPreview() {}

  /** Throws as the directory would refuse it. The ids that it gives are provisional. */
  public static Catalog after(Catalog catalog, SessionCommand change, int newId, long version) {
    CatalogEditor editor = new CatalogEditor(catalog, version);
    switch (change) {
      case SessionCommand.DeclareKey declare -> editor.addKey(declare.key());
      case SessionCommand.DropKey drop -> editor.removeKey(drop.label());
      case UniqueCommand.DeclareUnique unique -> {
        editor.requireFreeName(unique.name());
        editor.uniques().assume(newId, unique);
      }
      case UniqueCommand.DropUnique drop -> editor.uniques().drop(drop);
      case IndexCommand.CreateIndex index -> editor.createIndex(newId, index);
      case SessionCommand.SetFeed set -> editor.setFeed(set.mode());
      case IndexCommand.DropIndex drop -> editor.dropIndex(drop.name());
      case TimeCommand.SetTimeProperty time -> editor.times().set(time);
      case TimeCommand.SetRetention set -> editor.times().setRetention(set);
      case TimeCommand.SetLateEdges set -> editor.times().setLateEdges(set);
      case TimeCommand.Expire set -> editor.times().expire(set.expiry());
      case SessionCommand.OpenFence fence -> editor.open(fence);
      case SessionCommand.Requirement _, SessionCommand.DropCheckpoint _ -> {}
      default -> throw new IllegalArgumentException("a transaction cannot make " + change);
    }
    return editor.result();
  }
}
