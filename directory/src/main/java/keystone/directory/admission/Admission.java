package keystone.directory.admission;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keystone.directory.admission.AdmissionMessages.Copy;
import keystone.directory.admission.AdmissionMessages.Fetch;
import keystone.directory.admission.AdmissionMessages.Probe;
import keystone.directory.admission.AdmissionMessages.Standing;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.SnapshotForms;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.Mark;
import keystone.wire.directory.Standstill;
import keystone.wire.directory.Witness;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a started member out of Raft until it holds everything that it may ever have promised. It
 * cannot tell whether its disk is old, so it always takes one of two ways in.
 *
 * <p><b>Readmission.</b> The leader commits an empty entry, necessarily without this member, and
 * sends the state as of that entry. It includes whatever the member acknowledged and got committed.
 * Votes that the member has forgotten are harmless too: a candidate that asked for one lacks the
 * entry, so the quorum that holds it will not elect that candidate.
 *
 * <p><b>Comparison.</b> If too many members are out for a quorum, the rest stop as well. Each then
 * durably adopts the highest of all the logs, and a term above all the terms, and starts once all
 * have. A new cluster starts in the same way, from empty logs.
 *
 * <p>If too many folders are old, so is the highest log. Nodes and proxies can tell, since they
 * know how far the directory had come. No log is adopted before most of its nodes have spoken, and
 * none that a witness refutes, so an old log neither grows nor overwrites a good one (T8).
 */
public final class Admission implements Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
  private static final long PROBE_NANOS = MILLISECONDS.toNanos(50);
  private static final long REFETCH_NANOS = MILLISECONDS.toNanos(500);
  private static final long PROBE_LIFE_NANOS = MILLISECONDS.toNanos(300);
  private static final int QUICK_PROBES = 20;
  private static final int PROBES_BETWEEN_WARNINGS = 80;

  /** Where a member is. It neither votes nor acknowledges until it runs. */
  public enum Phase {
    WAITING,
    /** It has compared logs and adopted the highest, and waits for the others to do so. */
    ADOPTED,
    RUNNING
  }

  /** The member's disk and its Raft. Callbacks run on the loop. */
  public interface Host {
    /**
     * Replaces the stored log, atomically and durably. The member never votes in the log's term.
     */
    void store(StoredLog log, Runnable done);

    /** Starts Raft on the log that was stored last. */
    void startRaft(StoredLog log);

    /** Stops Raft, and gives what it left on disk. */
    void stopRaft(Consumer<StoredLog> done);

    boolean leads();

    /** Whether it leads, or follows a leader that it has heard from lately. */
    boolean hasLeader();

    /** Proposes an empty entry and, only if it is committed, gives the state as of that entry. */
    void commitBarrier(Consumer<StoredLog> done);

    /** Replays a log, to its very end. */
    History historyOf(StoredLog log);

    /** What the running member has applied. */
    History applied();
  }

  private record Probed(Phase phase, long atNanos) {}

  private final Loop loop;
  private final Host host;
  private final int self;
  private final List<Address> members;
  private final Map<Integer, Peer> others = new TreeMap<>();
  private final Map<Integer, Standing> standings = new TreeMap<>();
  private final Map<Integer, Probed> probes = new TreeMap<>();

  /** The logs that the others have sent for a comparison. */
  private final Map<Peer, StoredLog> fetched = new LinkedHashMap<>();

  private final Witnesses witnesses;
  private Phase phase = Phase.WAITING;
  private History history = new History(new DirectoryState());
  private @Nullable Witness refutation;
  private @Nullable Standstill standstill;
  private StoredLog stored = StoredLog.EMPTY;
  private long nonce;
  private long nextFetchNanos;
  private boolean busy;
  private boolean adopting;

  public Admission(Loop loop, Network network, List<Address> members, int self, Host host) {
    this.loop = loop;
    this.host = host;
    this.self = self;
    this.members = members;
    witnesses = new Witnesses(loop);
    for (int member = 0; member < members.size(); member++) {
      if (member != self) {
        others.put(member, network.connect(members.get(member), this));
      }
    }
  }

  /** Whether a tag is that of a message for {@link #receive}. */
  public static boolean takes(int tag) {
    return tag >= AdmissionMessages.PROBE && tag <= AdmissionMessages.COPY;
  }

  /** Begins, from what the member found on its disk. */
  public void start(StoredLog found) {
    nextFetchNanos = loop.nowNanos();
    await(found);
  }

  /** Takes what a node or a proxy knows, while this member is not running. */
  public void hear(Witness witness) {
    witnesses.hear(witness);
  }

  /** Stops the running member, whose log the witness has refuted. The others then stop too. */
  public void stopFor(Witness witness) {
    if (phase == Phase.RUNNING && !busy) {
      LOG.error("The directory stops: {}", host.applied().explain(witness));
      refutation = witness;
      stop();
    }
  }

  /** What keeps the whole directory from starting, as far as this member knows. */
  public @Nullable Standstill standstill() {
    return standstill;
  }

  private void stop() {
    busy = true;
    host.stopRaft(this::await);
  }

  private void await(StoredLog log) {
    history = host.historyOf(log);
    witnesses.begin();
    if (refutation != null) {
      witnesses.hear(refutation);
    }
    enter(Phase.WAITING, log);
  }

  public Phase phase() {
    return phase;
  }

  /** A new nonce, so that only answers given after this moment count. */
  private void enter(Phase next, StoredLog log) {
    phase = next;
    stored = next == Phase.RUNNING ? StoredLog.EMPTY : log;
    busy = false;
    adopting = next != Phase.WAITING;
    nonce = loop.random().nextLong();
    standings.clear();
    probes.clear();
    fetched.clear();
    standstill = null;
    if (next == Phase.RUNNING) {
      history = new History(new DirectoryState());
      refutation = null;
      host.startRaft(log);
    } else {
      probe(nonce, 1);
    }
  }

  private void probe(long forNonce, int count) {
    if (forNonce != nonce) {
      return;
    }
    if (refutation != null && !witnesses.stands(refutation, history)) {
      refutation = null;
    }
    Probe probe = new Probe(nonce, self, phase, phase == Phase.WAITING ? objection() : null);
    others.values().forEach(other -> other.send(probe));
    // A long wait is for others to start, which probes would only delay.
    long gapNanos = count > QUICK_PROBES ? PROBE_LIFE_NANOS / 2 : PROBE_NANOS;
    loop.schedule(gapNanos, () -> probe(forNonce, count + 1));
    advance();
    if (count % PROBES_BETWEEN_WARNINGS == 0 && standstill != null) {
      LOG.warn("The directory does not serve: {}", standstill.reason());
    }
  }

  /** A folder with nodes is itself a witness against a cluster that was founded in its absence. */
  private @Nullable Witness objection() {
    return refutation == null && history.hasNodes()
        ? new Witness(
            history.clusterId(),
            members.get(self).toString(),
            Mark.NONE,
            0,
            loop.level().supported())
        : refutation;
  }

  private Standing standing(long theirNonce) {
    return new Standing(
        theirNonce,
        self,
        members.size(),
        phase,
        phase == Phase.RUNNING && host.leads(),
        adopting ? stored.term() : stored.term() + 1,
        stored.end(),
        adopting
            ? Assessment.of(history, Assessment.Verdict.VOUCHED, "")
            : witnesses.assess(history),
        loop.level().supported());
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    switch (tag) {
      case AdmissionMessages.PROBE -> probed(from, Probe.read(body));
      case AdmissionMessages.STANDING -> take(Standing.read(body));
      case AdmissionMessages.FETCH -> serve(from, Fetch.read(body));
      case AdmissionMessages.COPY -> take(from, Copy.read(body));
      default -> throw new FormatException("admission takes no message with the tag " + tag);
    }
  }

  private void probed(Peer from, Probe probe) {
    boolean running = phase == Phase.RUNNING;
    from.send(standing(probe.nonce()));
    probes.put(probe.sender(), new Probed(probe.phase(), loop.nowNanos()));
    Witness objection = probe.objection();
    // A member that has yet to apply anything cannot tell which cluster it is running.
    if (running
        && objection != null
        && host.applied().clusterId() != 0
        && host.applied().isRefutedBy(objection)) {
      stopFor(objection);
    }
    if (running && !busy && !host.hasLeader() && othersNeedComparison()) {
      LOG.warn("Too many members have restarted for a quorum; stopping to compare logs");
      stop();
    }
  }

  private boolean othersNeedComparison() {
    probes.values().removeIf(probe -> loop.nowNanos() - probe.atNanos > PROBE_LIFE_NANOS);
    return members.size() - probes.size() <= members.size() / 2
        && probes.values().stream().anyMatch(probe -> probe.phase == Phase.WAITING);
  }

  private void serve(Peer to, Fetch fetch) {
    if (phase != Phase.RUNNING) {
      sendCopy(to, fetch, false, history.level(), stored);
    } else if (host.leads() && !to.isStillSending()) {
      host.commitBarrier(log -> sendCopy(to, fetch, true, loop.level().number(), log));
    }
  }

  private static void sendCopy(Peer to, Fetch fetch, boolean readmits, int level, StoredLog log) {
    if (!to.isStillSending()) {
      StoredLog sent =
          Level.FOURTH.isIn(fetch.newestLevel())
              ? log
              : log.withSnapshot(SnapshotForms.forItsLevel(log.snapshot()));
      to.send(new Copy(fetch.nonce(), readmits, level, sent));
    }
  }

  private void take(Standing standing) {
    if (standing.groupSize() != members.size() || !others.containsKey(standing.sender())) {
      throw new FormatException("this directory member was given another list of members");
    }
    if (standing.nonce() == nonce) {
      standings.put(standing.sender(), standing);
      advance();
    }
  }

  private void take(Peer from, Copy copy) {
    if (copy.nonce() != nonce || phase != Phase.WAITING || busy) {
      return;
    }
    if (copy.level() > loop.level().supported().newest()) {
      report(new Standstill(loop.level().refuse(copy.level()), true));
    } else if (copy.readmits()) {
      readmit(copy.log());
    } else {
      fetched.put(from, copy.log());
      compare();
    }
  }

  private void readmit(StoredLog log) {
    History offered = host.historyOf(log);
    if (history.hasNodes() && offered.clusterId() != history.clusterId()) {
      report(
          new Standstill("this member's folder belongs to another cluster than the others'", true));
    } else if (refutation == null || !offered.isRefutedBy(refutation)) {
      LOG.info("Readmitted at {}, from {}", log.end(), stored.end());
      adopt(log.inTerm(Math.max(log.term(), stored.term())), offered, Phase.RUNNING);
    }
  }

  private void report(@Nullable Standstill next) {
    if (next != null && next.needsRepair() && (standstill == null || !standstill.needsRepair())) {
      LOG.error("The directory does not serve: {}", next.reason());
    }
    standstill = next;
  }

  private void advance() {
    if (busy) {
      return;
    }
    List<Standing> leaders = standings.values().stream().filter(Standing::leads).toList();
    if (phase == Phase.ADOPTED
        && (allOthersAre(Phase.ADOPTED, Phase.RUNNING) || !leaders.isEmpty())) {
      enter(Phase.RUNNING, stored);
    } else if (phase == Phase.WAITING) {
      // Every claimant is asked, since one may be a deposed leader that has not noticed.
      fetch(leaders);
      if (leaders.isEmpty()) {
        compare();
      }
    }
  }

  /** Adopts the chosen log, or asks for it unless it has been fetched. */
  private void compare() {
    if (!allOthersAre(Phase.WAITING, Phase.ADOPTED)) {
      report(
          new Standstill(
              "it needs a leader elected by a majority, or else every one of %s to start. Those at positions %s have answered %s"
                  .formatted(members, standings.keySet(), members.get(self)),
              false));
      return;
    }
    List<Standing> all =
        Stream.concat(Stream.of(standing(nonce)), standings.values().stream()).toList();
    switch (Choice.among(all)) {
      case Choice.Wait(Standstill why) -> report(why);
      case Choice.Adopt(Standing owner) -> {
        report(null);
        long term = all.stream().mapToLong(Standing::term).max().orElseThrow();
        StoredLog latest = fetched.get(others.get(owner.sender()));
        if (owner.sender() == self) {
          adoptCompared(stored, history, term);
        } else if (latest != null && latest.end().equals(owner.end())) {
          adoptCompared(latest, host.historyOf(latest), term);
        } else {
          fetch(List.of(owner));
        }
      }
    }
  }

  private void adoptCompared(StoredLog chosen, History itsHistory, long term) {
    StoredLog log = chosen;
    if (itsHistory.isInherited()) {
      if (fetched.size() < others.size()) {
        fetch(List.copyOf(standings.values()));
        return;
      }
      List<StoredLog> all = Stream.concat(Stream.of(stored), fetched.values().stream()).toList();
      log = PooledCommits.addTo(chosen, all, host::historyOf);
    }
    LOG.info("Compared logs with every member; adopting {}, from {}", log.end(), stored.end());
    History adopted = itsHistory;
    Levels build = loop.level().supported();
    if (LevelSkip.isDue(itsHistory, build, standings.values())) {
      LOG.info("Raising the format level from {} to {}", itsHistory.level(), build.oldest());
      log = LevelSkip.to(build.oldest(), log, host::historyOf);
      adopted = host.historyOf(log);
    }
    adopt(log.inTerm(Math.max(term, log.end().term() + 1)), adopted, Phase.ADOPTED);
  }

  private boolean allOthersAre(Phase one, Phase another) {
    return standings.size() == others.size()
        && standings.values().stream()
            .allMatch(standing -> standing.phase() == one || standing.phase() == another);
  }

  private void fetch(List<Standing> sources) {
    if (!sources.isEmpty() && loop.nowNanos() - nextFetchNanos >= 0) {
      nextFetchNanos = loop.nowNanos() + REFETCH_NANOS;
      Fetch fetch = new Fetch(nonce, loop.level().supported().newest());
      sources.forEach(source -> requireNonNull(others.get(source.sender())).send(fetch));
    }
  }

  /** From here on it reports the new log, so that it never claims less than its disk holds. */
  private void adopt(StoredLog log, History itsHistory, Phase next) {
    if (itsHistory.clusterId() != 0 && !loop.level().supported().contains(itsHistory.level())) {
      report(new Standstill(loop.level().refuse(itsHistory.level()), true));
      return;
    }
    busy = true;
    adopting = true;
    history = itsHistory;
    stored = log;
    host.store(log, () -> enter(next, log));
  }
}
