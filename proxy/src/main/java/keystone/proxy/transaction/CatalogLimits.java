package keystone.proxy.transaction;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.SessionCommand;

/**
 * Refuses a command that would make the catalog too large, before it gets into the directory's log
 * and the ticks that all transactions wait for.
 */
final class CatalogLimits {
  /** Names, which have their own limits, can add 12 MiB to this. A message holds 256 MiB. */
  private static final int MAX_BYTES = 16 << 20;

  private static final int MAX_COMMAND_BYTES = 1 << 20;

  private CatalogLimits() {}

  static void check(SessionCommand command, Catalog catalog) {
    switch (command) {
      case SessionCommand.MakeTokens names -> names.admitTo(catalog);
      case SessionCommand.DeclareKey _,
          SessionCommand.DeclareUnique _,
          SessionCommand.CreateIndex _ ->
          requireRoom(command, catalog);
      case SessionCommand.ReplaceUser change when change.user() != null ->
          requireRoom(command, catalog);
      default -> {}
    }
  }

  private static void requireRoom(SessionCommand command, Catalog catalog) {
    ByteWriter out = new ByteWriter();
    command.write(out);
    int commandBytes = out.size();
    catalog.write(out);
    if (commandBytes > MAX_COMMAND_BYTES || out.size() > MAX_BYTES) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "Names, indexes, constraints and users may take at most %d MiB together, and one change of them %d MiB"
              .formatted(MAX_BYTES >> 20, MAX_COMMAND_BYTES >> 20));
    }
  }
}
