package keystone.proxy.transaction;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.proxy.access.AccountEdit;
import keystone.wire.directory.Accounts;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's administrative calls, through all of its attempts. Changes of users and teams are
 * <em>held</em> until the commit. The others are <em>made</em> at once, and never again.
 */
final class AdministrativeCalls {
  private static final int MAX_HELD = 20_000;

  /** How many calls of each kind came before some point of the transaction. */
  record Position(int made, int held) {
    static final Position START = new Position(0, 0);
    static final Position NEVER = new Position(Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  private final CallLog<Boolean> made = new CallLog<>();
  private final CallLog<AccountEdit> held = new CallLog<>();
  private final boolean readOnly;
  private boolean holds = true;
  private Position settled = Position.START;

  // One catalog's users and teams, with the first so many of the held edits.
  private @Nullable Accounts accounts;
  private long accountsVersion;
  private int editsApplied;

  AdministrativeCalls(boolean readOnly) {
    this.readOnly = readOnly;
  }

  /** The end of the last statement whose result the client has. */
  Position settled() {
    return settled;
  }

  Position position() {
    return new Position(made.position(), held.position());
  }

  /** Comes before a replay of the statement that made the calls between these positions. */
  void seek(Position from, Position to) {
    made.seek(from.made, to.made);
    held.seek(from.held, to.held);
    accounts = null;
  }

  /** Comes before a run of the latest statement. What earlier runs of it held is decided anew. */
  void restartStatement() {
    seek(settled, Position.NEVER);
    held.truncate();
  }

  /** Throws if this run has left out a call that an earlier one made. */
  void requireNoneLeftOut() {
    History.require(made.isAtEnd());
  }

  void settle() {
    settled = position();
  }

  /**
   * For a statement in batches, which has no commit of its own. Its calls outside the batches all
   * act at once, so that they and the batches see each other.
   */
  void holdNothing() {
    holds = false;
  }

  boolean holds() {
    return holds;
  }

  boolean makeOnce(List<?> call, Supplier<Boolean> action) {
    return made.once(call, action);
  }

  void hold(List<?> call, Supplier<AccountEdit> edit, Catalog catalog) {
    if (readOnly) {
      throw ProxyTransaction.writeInReadMode();
    }
    if (held.position() == MAX_HELD) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "A transaction may make at most " + MAX_HELD + " changes of users and teams");
    }
    held.once(call, edit);
    accounts(catalog);
  }

  boolean holdsEdits() {
    return held.position() > 0;
  }

  /** Throws as {@link #accounts} does. */
  List<AccountEdit> edits(Catalog catalog) {
    accounts(catalog);
    return IntStream.range(0, held.position()).mapToObj(held::resultAt).toList();
  }

  /** Throws if an edit does not suit this catalog, as when a rival has changed the same user. */
  Accounts accounts(Catalog catalog) {
    if (accounts == null || accountsVersion != catalog.version()) {
      accounts = new Accounts(catalog);
      accountsVersion = catalog.version();
      editsApplied = 0;
    }
    for (; editsApplied < held.position(); editsApplied++) {
      accounts.apply(held.resultAt(editsApplied).change());
    }
    return accounts;
  }
}
