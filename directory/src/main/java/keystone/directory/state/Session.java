package keystone.directory.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.Decisions;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.KnownProxy.Standing;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionNonce;
import org.jspecify.annotations.Nullable;

/** One proxy session: its decisions, its finished transactions and its commands' results. */
public final class Session {
  /** A session only ever moves down this list. */
  public enum Phase {
    LIVE,
    /** It commits nothing more, but some of its transactions may still be pending. */
    EXPIRED,
    /** Nothing of it is pending. Its decisions are kept only in case its proxy returns to ask. */
    RETIRED
  }

  private final long id;
  private final long nonce;
  private final List<Decisions.Batch> decisions = new ArrayList<>();
  private final List<CommandResult> results = new ArrayList<>();
  private final @Nullable Address boltAddress;
  private final Levels levels;
  private boolean withdrawn;
  private Phase phase = Phase.LIVE;
  private SequenceSet finished = SequenceSet.EMPTY;
  private long firstResult;

  Session(long id, long nonce, @Nullable Address boltAddress, Levels levels) {
    this.levels = levels;
    this.id = id;
    this.nonce = nonce;
    this.boltAddress = boltAddress;
  }

  public long id() {
    return id;
  }

  /** Those that its process supports. */
  public Levels levels() {
    return levels;
  }

  public Phase phase() {
    return phase;
  }

  public boolean isLive() {
    return phase == Phase.LIVE;
  }

  /** Its committed transactions that have not finished, oldest first, until the next entry. */
  public Decisions decisions() {
    return new Decisions(decisions);
  }

  /** The number of the command that the first of {@link #results} answers. */
  public long firstResult() {
    return firstResult;
  }

  /** The results that the proxy has not yet acknowledged. */
  public List<CommandResult> results() {
    return List.copyOf(results);
  }

  long nonce() {
    return nonce;
  }

  /** Null for a process that takes no clients. */
  public @Nullable KnownProxy asProxy() {
    Standing standing = !isLive() ? Standing.GONE : withdrawn ? Standing.LEAVING : Standing.SERVING;
    return boltAddress == null ? null : new KnownProxy(boltAddress, standing, id);
  }

  /** Whether it is a proxy's, and ended with no word from that or a successor (W18). */
  boolean isSilent() {
    return boltAddress != null && !isLive() && !withdrawn;
  }

  boolean sharesAddressWith(Session other) {
    return Objects.equals(boltAddress, other.boltAddress);
  }

  /** Whether the two are of one proxy, or of it and its restart. */
  boolean sharesSocketWith(Session other) {
    return sharesAddressWith(other) && SessionNonce.shareSocket(nonce, other.nonce);
  }

  /** Nobody will miss it once it has expired. */
  void withdraw() {
    withdrawn = true;
  }

  void enter(Phase next) {
    phase = next;
  }

  boolean isFinished(long sequence) {
    return finished.contains(sequence);
  }

  /** A resent commit keeps its first version, and one that has finished is ignored. */
  void commit(SequenceSet sequences, long version) {
    SequenceSet fresh = sequences.minus(finished);
    for (Decisions.Batch batch : decisions) {
      fresh = fresh.minus(batch.sequences());
    }
    if (!fresh.isEmpty()) {
      decisions.add(new Decisions.Batch(id, version, fresh));
    }
  }

  /** Returns the latest version of which it has finished a batch, or 0. */
  long finish(SequenceSet sequences) {
    finished = finished.union(sequences);
    long finishedVersion = 0;
    for (int i = decisions.size() - 1; i >= 0; i--) {
      Decisions.Batch batch = decisions.get(i);
      if (!batch.sequences().intersects(sequences)) {
        continue;
      }
      SequenceSet left = batch.sequences().minus(sequences);
      if (left.isEmpty()) {
        decisions.remove(i);
        finishedVersion = Math.max(finishedVersion, batch.version());
      } else {
        decisions.set(i, new Decisions.Batch(id, batch.version(), left));
      }
    }
    return finishedVersion;
  }

  /** Runs the commands that are new, and forgets the results that have arrived. */
  void run(
      long firstCommand,
      List<SessionCommand> commands,
      Function<SessionCommand, CommandResult> runner) {
    for (; firstResult < firstCommand && !results.isEmpty(); firstResult++) {
      results.removeFirst();
    }
    long number = firstCommand;
    for (SessionCommand command : commands) {
      if (number++ == firstResult + results.size()) {
        results.add(runner.apply(command));
      }
    }
  }

  static Session read(ByteReader in, int format) {
    Session session =
        new Session(
            in.readVarLong(),
            in.readLong(),
            in.readOptional(Address::read),
            format < 4 ? Levels.ONLY_FIRST : Levels.read(in));
    session.withdrawn = in.readBoolean();
    session.phase = in.readEnum(Phase.values());
    session.finished = SequenceSet.read(in);
    session.decisions.addAll(Decisions.read(in).batches());
    session.firstResult = in.readVarLong();
    session.results.addAll(in.readList(CommandResult::read));
    return session;
  }

  void write(ByteWriter out) {
    out.writeVarLong(id);
    out.writeLong(nonce);
    out.writeOptional(boltAddress, Address::write);
    levels.write(out);
    out.writeBoolean(withdrawn);
    out.writeEnum(phase);
    finished.write(out);
    decisions().write(out);
    out.writeVarLong(firstResult);
    out.writeList(results, CommandResult::write);
  }
}
