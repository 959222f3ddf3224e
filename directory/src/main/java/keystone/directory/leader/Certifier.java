package keystone.directory.leader;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.SessionTable;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ReadSchema;
import keystone.wire.directory.Certificate;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import org.jspecify.annotations.Nullable;

/**
 * Lets a serializable transaction into the log only if none before it there has changed what it has
 * read (W52). All that it knows is in this leader's memory, so it refuses whatever was read before
 * it took office. A certificate that it has refused is refused for good, by later leaders too.
 */
final class Certifier {
  /** 16 MiB, and some seconds of the writes of a busy cluster (journal/serializable.md). */
  private static final int REMEMBERED_KEYS = 1 << 20;

  private final DirectoryState state;
  private final Rounds rounds;
  private final long firstVersion;

  /** The writes of each tick that has been proposed and not yet applied, oldest first. */
  private final ArrayDeque<LongArrayList> proposed = new ArrayDeque<>();

  /** How often each key is among those. */
  private final Long2IntOpenHashMap proposedKeys = new Long2IntOpenHashMap();

  /** Null until a serializable transaction has committed. */
  private @Nullable WrittenKeys written;

  private long appliedTicks;
  private Catalog catalog;

  /** The version of the catalog's latest change that can alter the keys of a read. */
  private long rekeyedAt;

  /** Make it when all earlier leaders' entries have been applied. */
  Certifier(DirectoryState state, Rounds rounds) {
    this.state = state;
    this.rounds = rounds;
    this.firstVersion = state.version();
    this.catalog = state.image().catalog();
    this.rekeyedAt = firstVersion;
  }

  /** An entry has been applied. */
  void applied() {
    Catalog latest = state.image().catalog();
    if (latest.version() != catalog.version()) {
      rekeyedAt =
          ReadSchema.of(latest).equals(ReadSchema.of(catalog)) ? rekeyedAt : state.version();
      catalog = latest;
    }
  }

  /** Returns the work without the commits that it refuses. The caller must propose that at once. */
  SessionWork certify(long session, SessionWork work, List<Certificate> certificates) {
    if (certificates.isEmpty()) {
      return work;
    }
    LongArrayList writes = new LongArrayList();
    LongArrayList refused = new LongArrayList();
    for (Certificate certificate : certificates) {
      long fate = state.sessions().fate(new TransactionId(session, certificate.sequence()));
      // Refusing a repeat leaves the first decision as it is.
      if (fate == SessionTable.OPEN
          && !isLast(refused, certificate.sequence())
          && mayPassFence(certificate, work)
          && holds(certificate)) {
        for (long key : certificate.writes()) {
          writes.add(key);
          proposedKeys.addTo(key, 1);
        }
      } else {
        refused.add(certificate.sequence());
      }
    }
    proposed.add(writes);
    long ticks = appliedTicks + proposed.size();
    rounds.afterNext(succeeded -> {
      // An entry that has failed may still be applied, though only before the next that succeeds.
      if (succeeded) {
        appliedThrough(ticks);
      }
    });
    return refused.isEmpty() ? work : without(SequenceSet.of(refused.toLongArray()), work);
  }

  /** A commit may have two certificates in a row, of which the second has its writes (W54). */
  private static boolean isLast(LongArrayList refused, long sequence) {
    return !refused.isEmpty() && refused.getLong(refused.size() - 1) == sequence;
  }

  /** The writes of one that is sure to be declined would count against its own next try (C5). */
  private boolean mayPassFence(Certificate certificate, SessionWork work) {
    long sequence = certificate.sequence();
    for (SessionWork.Commits commits : work.commits()) {
      if (commits.fenceVersion() == catalog.fenceVersion()
          && commits.sequences().contains(sequence)) {
        return true;
      }
    }
    return work.commands().stream()
        .anyMatch(command ->
            command instanceof SessionCommand.PassFences pass && pass.id().sequence() == sequence);
  }

  private boolean holds(Certificate certificate) {
    if (!certificate.isBlind() && rekeyedAt > certificate.version()) {
      return false;
    }
    for (long key : certificate.reads()) {
      if (proposedKeys.containsKey(key) || lastWritten(key) > certificate.version()) {
        return false;
      }
    }
    return true;
  }

  private long lastWritten(long key) {
    return Math.max(firstVersion, written == null ? 0 : written.lastWritten(key));
  }

  /** Entries are applied in order, but their rounds may end in another. */
  private void appliedThrough(long ticks) {
    written = written == null ? new WrittenKeys(REMEMBERED_KEYS) : written;
    for (; appliedTicks < ticks; appliedTicks++) {
      LongArrayList writes = proposed.remove();
      for (int i = 0; i < writes.size(); i++) {
        long key = writes.getLong(i);
        written.put(key, state.version());
        if (proposedKeys.addTo(key, -1) == 1) {
          proposedKeys.remove(key);
        }
      }
    }
  }

  private static SessionWork without(SequenceSet refused, SessionWork work) {
    List<SessionWork.Commits> left = new ArrayList<>();
    for (SessionWork.Commits commits : work.commits()) {
      left.add(new SessionWork.Commits(commits.fenceVersion(), commits.sequences().minus(refused)));
    }
    List<SessionCommand> commands = new ArrayList<>(work.commands());
    commands.replaceAll(command ->
        command instanceof SessionCommand.PassFences pass && refused.contains(pass.id().sequence())
            ? new SessionCommand.Skip()
            : command);
    return new SessionWork(left, work.finished(), work.firstCommand(), commands);
  }
}
