package keystone.proxy.catalog;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.AccountChange;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.UniqueCommand;

/**
 * Refuses a command that would make the catalog too large, before it gets into the directory's log
 * and the ticks that all transactions wait for.
 */
public final class CatalogLimits {
  /** Names, which have their own limits, can add 12 MiB to this. A message holds 256 MiB. */
  private static final int MAX_BYTES = 16 << 20;

  private static final int MAX_USER_BYTES = 1 << 20;

  /**
   * The directory repeats an index's properties in each of its parts, after this check, and other
   * proxies may be adding some too. With this limit all the indexes that it allows take 16 MiB.
   */
  private static final int MAX_DEFINITION_BYTES = 16 << 10;

  private CatalogLimits() {}

  public static void check(SessionCommand command, Catalog catalog) {
    switch (command) {
      case SessionCommand.MakeTokens names -> names.admitTo(catalog);
      case SessionCommand.DeclareKey _, UniqueCommand.DeclareUnique _, IndexCommand.CreateIndex _ ->
          requireRoom(
              command,
              MAX_DEFINITION_BYTES,
              "The name and properties of an index or constraint",
              catalog);
      case SessionCommand.ChangeCatalog all -> {
        if (all.accountChanges().stream().anyMatch(CatalogLimits::mayGrow)) {
          requireRoom(
              new SessionCommand.ChangeCatalog(List.copyOf(all.accountChanges())),
              MAX_USER_BYTES,
              "A transaction's changes of users",
              catalog);
        }
        encode(all, MAX_BYTES, "A transaction's changes of the schema");
      }
      case AccountChange one when mayGrow(one) ->
          requireRoom(command, MAX_USER_BYTES, "A change of a user", catalog);
      default -> {}
    }
  }

  private static boolean mayGrow(AccountChange change) {
    return switch (change) {
      case AccountChange.ReplaceUser user -> user.user() != null;
      case AccountChange.ReplaceTeam _ -> false;
      case AccountChange.ReplaceRole role -> role.role() != null;
      case AccountChange.SetPrivilege set -> set.present();
      case AccountChange.ReplaceProvider provider -> provider.provider() != null;
      case AccountChange.SetAudited set -> set.present();
    };
  }

  private static ByteWriter encode(SessionCommand command, int maxBytes, String what) {
    ByteWriter out = new ByteWriter();
    command.write(out);
    if (out.size() > maxBytes) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED, "%s may take at most %d KiB".formatted(what, maxBytes >> 10));
    }
    return out;
  }

  private static void requireRoom(
      SessionCommand command, int maxBytes, String what, Catalog catalog) {
    ByteWriter out = encode(command, maxBytes, what);
    catalog.write(out);
    if (out.size() > MAX_BYTES) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "Names, indexes, constraints and users may take at most %d MiB together"
              .formatted(MAX_BYTES >> 20));
    }
  }
}
