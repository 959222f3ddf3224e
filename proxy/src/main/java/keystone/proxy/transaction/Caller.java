package keystone.proxy.transaction;

import java.util.function.Supplier;
import keystone.proxy.access.Audit;
import keystone.proxy.access.Identity;
import keystone.wire.directory.SessionCommand;

/** The client's side of a transaction, which outlives each {@link Attempt}. */
record Caller(
    Identity identity, RightsWatch rights, AdministrativeCalls calls, LastingEffects effects) {
  /** Runs a draft's commit, with its audit lines, and returns the version. */
  long publish(CatalogDraft draft, Supplier<Long> commit) {
    long version = Audit.recording(identity, draft.deeds(), commit);
    for (SessionCommand change : draft.changes()) {
      if (change instanceof SessionCommand.ReplaceUser user) {
        rights.excuse(user);
      }
    }
    return version;
  }
}
