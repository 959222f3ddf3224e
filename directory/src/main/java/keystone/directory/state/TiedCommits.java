package keystone.directory.state;

import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.WriteScope;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;

/**
 * Transactions that a command decides: those that change the catalog and also write data, and those
 * that are sent again past a fence.
 *
 * <p>The proxy sends the command, and then asks to commit as usual. So work that carries the commit
 * either carries the command too, or comes after it has been run, when the commit changes nothing.
 */
final class TiedCommits {
  private TiedCommits() {}

  /** The transactions that the work's commands decide, and its commits must leave alone. */
  static SequenceSet in(SessionWork work, Session session) {
    if (work.commands().isEmpty()) {
      return SequenceSet.EMPTY;
    }
    LongStream.Builder tied = LongStream.builder();
    for (SessionCommand command : work.commands()) {
      if (command instanceof SessionCommand.ChangeCatalog(_, TransactionId writes, _)
          && writes != null
          && writes.session() == session.id()) {
        tied.add(writes.sequence());
      }
    }
    return SequenceSet.of(tied.build().toArray());
  }

  /** Runs the edit and commits the command's writes, or throws and does neither. */
  static void decide(
      SessionCommand.ChangeCatalog command,
      Session session,
      long fenceVersion,
      long version,
      Runnable edit) {
    TransactionId writes = command.writes();
    if (writes == null) {
      edit.run();
      return;
    }
    if (writes.session() != session.id() || session.isFinished(writes.sequence())) {
      throw aborted();
    }
    SequenceSet own = SequenceSet.of(new long[] {writes.sequence()});
    try {
      if (command.fenceVersion() != fenceVersion) {
        throw aborted();
      }
      edit.run();
    } catch (KeystoneException refused) {
      session.finish(own);
      throw refused;
    }
    session.commit(own, version);
  }

  /** A closed vertex stands for its whole label here, since the command names no vertices. */
  static void decide(
      SessionCommand.PassFences pass, Session session, Catalog catalog, long version) {
    WriteScope writes = pass.writes();
    LongPredicate mayWrite = digest -> writes.labels().contains(CatalogLock.labelOf(digest));
    if (pass.id().session() == session.id()
        && catalog.fenceHistory().letsPass(pass.fenceVersion(), writes, mayWrite)) {
      session.commit(SequenceSet.of(pass.id().sequence()), version);
    }
  }

  private static KeystoneException aborted() {
    return new KeystoneException(ErrorCode.CONFLICT, "The transaction's writes cannot commit");
  }
}
