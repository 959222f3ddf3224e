package keystone.proxy.combine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.AttemptMode;
import keystone.proxy.attempt.GraphServices;
import keystone.proxy.attempt.Inputs;
import keystone.proxy.attempt.SharedRows;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.combine.Member.Ending;
import keystone.proxy.combine.Member.Order;
import keystone.proxy.commit.Certification;
import keystone.proxy.commit.Contention;
import keystone.proxy.feed.Author;
import keystone.proxy.locks.LockEscalation;
import keystone.proxy.retry.Conflict;
import keystone.proxy.retry.RetryPolicy;
import keystone.proxy.retry.RetryPolicy.Retry;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.system.SystemCaller;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * One transaction for the statements at the head of a line (W40). It takes its turn, loses
 * conflicts and locks rows as any transaction does. No member hears anything until its outcome is
 * known (W42).
 */
final class Group {
  /** With this many, the commit is a small part of what each costs. */
  private static final int MOST_MEMBERS = 512;

  /** One that runs for longer goes on alone, and a group that has run so long takes no more. */
  private static final long LONGEST_RUN_NANOS = MILLISECONDS.toNanos(500);

  private final GroupServices services;
  private final GraphServices graph;
  private final Loop loop;
  private final long element;
  private final ArrayDeque<Member> line;
  private final Lifeline lifeline;
  private final TransactionMeter meter;
  private final SystemCaller caller;
  private final LockEscalation locks;

  /** In the order in which they run. */
  private final List<Member> members = new ArrayList<>();

  /** Until a departure costs it a try. Newcomers that give up could cost it every later one too. */
  private boolean isOpen = true;

  /** When its latest try began. */
  private long triedNanos;

  /** On tries that rivals for its row have won. */
  private long lostNanos;

  /** Make it on the fiber that commits it. */
  Group(GroupServices services, long element, String team, ArrayDeque<Member> line) {
    this.services = services;
    this.graph = services.graph();
    this.loop = graph.loop();
    this.element = element;
    this.line = line;
    this.lifeline = services.watchdog().watch(0, () -> {});
    this.meter = services.admission().open(team, lifeline);
    this.caller = new SystemCaller(lifeline, Author.SYSTEM);
    this.locks =
        new LockEscalation(
            loop, graph.directory(), services.committer(), services.contention(), caller, meter);
    meter.continueStatement();
    meter.noteWriting();
  }

  /** Whether a change is an exclusive write of the stored row that an element names. */
  static boolean updates(Change change, long element) {
    return change instanceof Change.PatchVertex patch
        && !patch.shared()
        && Contention.element(change) == element;
  }

  /**
   * Returns when every member has been told its ending, and the line has rested. It throws nothing.
   */
  void commit(Rest rest) {
    try {
      locks.queueAt(element);
      long version = untilItHolds();
      members.forEach(member -> member.end(new Ending.Done(version)));
      locks.releaseRows();
      // With its turn, or newcomers would commit one by one meanwhile.
      RetryPolicy.pause(rest.nanosAfter(lostNanos, loop.nowNanos() - triedNanos), lifeline);
    } catch (RuntimeException failure) {
      members.forEach(member -> member.end(endingOf(member, failure)));
    } finally {
      locks.endStep();
      meter.close();
      services.watchdog().forget(lifeline);
    }
  }

  private long untilItHolds() {
    RetryPolicy retries = null;
    while (true) {
      triedNanos = loop.nowNanos();
      try {
        return tryOnce();
      } catch (Conflict conflict) {
        long ranNanos = loop.nowNanos() - triedNanos;
        retries = retries == null ? new RetryPolicy(loop) : retries;
        if (!(retries.next(conflict, ranNanos) instanceof Retry.Behind(_, long pauseNanos))) {
          // No reason to retry, which would give each member as much patience again.
          throw new KeystoneException(conflict.code(), requireNonNull(conflict.getMessage()));
        }
        if (!dropThoseToBlame(conflict.changes())) {
          RetryPolicy.pause(pauseNanos, lifeline);
          locks.escalate(new Conflict(element, conflict.changes()), ranNanos);
          lostNanos += conflict.changes().isEmpty() ? 0 : loop.nowNanos() - triedNanos;
        }
      }
    }
  }

  /** Returns the version at which the members' runs stand. */
  private long tryOnce() {
    members.removeIf(Member::hasLeft);
    // Before the version is asked for, which must hold all that was acknowledged before they began.
    while (isOpen && members.size() < MOST_MEMBERS && !line.isEmpty()) {
      members.add(line.remove());
    }
    if (members.isEmpty()) {
      return 0;
    }
    Snapshot snapshot = graph.directory().awaitSnapshot(lifeline);
    Attempt own =
        new Attempt(graph, caller, new Inputs(graph), snapshot, AttemptMode.READ_WRITE, null);
    try {
      SharedRows rows = new SharedRows(own, expectedVertices());
      runMembers(snapshot, rows);
      if (rows.sum().isEmpty() && members.stream().noneMatch(Member::hasWritten)) {
        return snapshot.version();
      }
      prepare(snapshot, rows);
      reviewRights();
      return publish();
    } finally {
      locks.pending().abort();
      own.release();
    }
  }

  private Set<VertexId> expectedVertices() {
    Set<VertexId> vertices = new LinkedHashSet<>();
    members.forEach(member -> member.expected.forEach(change -> vertices.add(change.vertex())));
    return vertices;
  }

  /** Keeps the members whose layers are now part of the rows. */
  private void runMembers(Snapshot snapshot, SharedRows rows) {
    long begunNanos = loop.nowNanos();
    for (int at = 0; at < members.size(); ) {
      if (loop.nowNanos() - begunNanos > LONGEST_RUN_NANOS) {
        while (members.size() > at) {
          line.addFirst(members.removeLast());
        }
      } else if (tryToAdd(members.get(at), snapshot, rows)) {
        at++;
      } else {
        members.remove(at);
      }
    }
  }

  private boolean tryToAdd(Member member, Snapshot snapshot, SharedRows rows) {
    if (member.hasLeft()) {
      return false;
    }
    member.give(new Order.Run(snapshot, rows), lifeline);
    lifeline.awaitAtMost(Stage.OTHER, LONGEST_RUN_NANOS, member::hasReplied);
    if (!member.hasReplied() || member.hasLeft()) {
      member.end(new Ending.Alone());
      return false;
    }
    Layer layer = member.layer();
    List<Change> holds = layer.holds().changes();
    if (locks.isHeldBack(snapshot.catalog(), layer.writes(), layer.changes())
        || locks.isHeldBack(snapshot.catalog(), layer.holds(), holds)) {
      member.end(
          new Ending.Failed(
              new StaleSnapshot(ErrorCode.CONFLICT, "What the transaction writes was reserved")));
      return false;
    }
    if (!rows.tryToMakeRoom(layer.changes())) {
      member.end(new Ending.Alone());
      return false;
    }
    rows.add(layer.changes());
    rows.add(holds);
    lifeline.checkpoint();
    return true;
  }

  private void prepare(Snapshot snapshot, SharedRows rows) {
    List<Layer> layers = members.stream().map(Member::layer).toList();
    var shares = GroupShares.of(layers, rows.sum(), snapshot.partitionCount());
    // The feed names each statement by one of the ids that follow the group's own (D20).
    int spareIds = snapshot.catalog().feed().isOn() ? layers.size() - 1 : 0;
    locks.prepareGroup(
        snapshot.withSpareIds(spareIds, graph.directory()::finished),
        shares,
        certificationOf(layers));
  }

  /** Null if no statement is serializable. */
  private static @Nullable Certification certificationOf(List<Layer> layers) {
    Certification sum = null;
    for (Layer layer : layers) {
      if (layer.certification() != null) {
        sum = sum == null ? new Certification() : sum;
        sum.add(layer.certification());
      }
    }
    return sum;
  }

  /** A review may wait for news, which those who have been reviewed already must then hear too. */
  private void reviewRights() {
    long reviewed;
    do {
      reviewed = catalogVersion();
      requireAllPresent();
      members.forEach(member -> member.give(new Order.Review(), lifeline));
      lifeline.await(() -> members.stream().allMatch(Member::hasReplied));
    } while (reviewed != catalogVersion());
  }

  private long catalogVersion() {
    return graph.directory().latestImage().catalog().version();
  }

  /** Nothing waits between the last look at the members and the point of no return. */
  private long publish() {
    requireAllPresent();
    return Lifeline.decidingFor(
        members.stream().map(member -> member.lifeline).toList(),
        () -> requireNonNull(locks.pending().claim()).publish());
  }

  /** Later members have built on the writes of one that has left, so they all run again. */
  private void requireAllPresent() {
    if (members.stream().anyMatch(Member::hasLeft)) {
      isOpen = false;
      throw new Conflict(element, List.of());
    }
  }

  /**
   * If a partition without the contested row has refused, those who write there lose, and the
   * others go on. Returns whether that was so.
   */
  private boolean dropThoseToBlame(List<Change> refused) {
    if (refused.stream().anyMatch(change -> Contention.element(change) == element)) {
      return false;
    }
    Set<VertexId> vertices = refused.stream().map(Change::vertex).collect(Collectors.toSet());
    boolean hasDropped = false;
    for (Member member : members) {
      List<Change> own =
          Stream.concat(
                  member.layer().changes().stream(), member.layer().holds().changes().stream())
              .filter(change -> vertices.contains(change.vertex()))
              .toList();
      if (!own.isEmpty()) {
        member.end(new Ending.Failed(new Conflict(Contention.suspect(own), own)));
        hasDropped = true;
      }
    }
    return hasDropped;
  }

  private static Ending endingOf(Member member, RuntimeException failure) {
    if (!(failure instanceof KeystoneException known) || known.code().isTransient()) {
      return new Ending.Failed(failure);
    }
    if (known.code() != ErrorCode.OUTCOME_UNKNOWN) {
      // The sum has passed a limit, or one of the layers has, and nothing tells whose.
      return new Ending.Alone();
    }
    return new Ending.Failed(
        member.hasWritten()
            ? failure
            : new KeystoneException(
                ErrorCode.UNAVAILABLE,
                "The statement read writes whose outcome is unknown. Nothing was applied; retry"));
  }
}
