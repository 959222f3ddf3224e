package keystone.verify.check;

import static java.util.Objects.requireNonNull;
import static keystone.verify.record.Event.Reply.ALREADY_APPLIED;
import static keystone.verify.record.Promise.AT_REST;
import static keystone.verify.record.Promise.COVERAGE;
import static keystone.verify.record.Promise.IDEMPOTENT;
import static keystone.verify.record.Promise.INDEX;
import static keystone.verify.record.Promise.LONG_READ;
import static keystone.verify.record.Promise.WHOLE;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import keystone.verify.check.GroupHistory.Floor;
import keystone.verify.record.Badge;
import keystone.verify.record.Claim;
import keystone.verify.record.Duty;
import keystone.verify.record.Event;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Event.Reply;
import keystone.verify.record.Event.Step;
import keystone.verify.record.Operation;
import keystone.verify.record.Parcel;
import keystone.verify.record.Promise;
import keystone.verify.record.Write;

/**
 * Checks a record in one pass, live or saved. It keeps a history for each group that can still
 * change, and only a digest of each that cannot. One thread calls it at a time.
 */
public final class Checker implements Consumer<Event> {
  private record Open(
      Operation operation,
      Map<Integer, Floor> floors,
      BitSet listed,
      long[] turns,
      boolean readBack) {}

  private final Verdict verdict;
  private final CensusCheck census;
  private final GaugeCheck gauges;
  private final LotCheck lots;
  private final ClaimCheck claims;
  private final LeaseCheck leases;
  private final BadgeCheck badges;
  private final ParcelCheck parcels;
  private final DutyCheck duties;
  private final ServiceCheck service;
  private final Map<Long, Open> open = new HashMap<>();
  private final Map<Integer, GroupHistory> live = new HashMap<>();
  private final Map<Integer, UUID> finished = new HashMap<>();
  private final BitSet unread = new BitSet();
  private boolean readingBack;
  private long commits;

  public Checker(Verdict verdict) {
    this.verdict = verdict;
    this.census = new CensusCheck(verdict);
    this.lots = new LotCheck(verdict);
    this.claims = new ClaimCheck(verdict);
    this.leases = new LeaseCheck(verdict);
    this.badges = new BadgeCheck(verdict);
    this.parcels = new ParcelCheck(verdict);
    this.duties = new DutyCheck(verdict);
    this.gauges = new GaugeCheck(verdict);
    this.service = new ServiceCheck(verdict);
  }

  @Override
  public void accept(Event event) {
    switch (event) {
      case Event.Request request -> sent(request.id(), request.operation());
      case Reply reply -> ended(requireNonNull(open.remove(reply.id())), reply);
      case Event.Observation seen -> {
        verdict.about("cluster");
        verdict.require(seen.promise(), seen.kept(), seen::text);
      }
      case Event.OnlyPlanned _ -> service.onlyPlanned();
      case Event.Calm _ -> service.calmSecond();
      case Event.CalmEnded _ -> service.calmEnded();
      case Event.ReadBack _ -> readingBack = true;
      case Event.Note _ -> {}
    }
  }

  /** Makes the checks that need the whole record. */
  public void finish() {
    verdict.about("end of record");
    verdict.require(COVERAGE, commits > 0, () -> "no write was acknowledged");
    verdict.require(
        COVERAGE,
        readingBack && unread.isEmpty(),
        () -> unread.cardinality() + " groups were not read back");
  }

  private void sent(long id, Operation operation) {
    service.sent(id, operation);
    List<Integer> groups =
        switch (operation) {
          case Write write -> List.of(write.group());
          case Operation.Repeat repeat -> List.of(repeat.write().group());
          case Operation.Read read -> read.groups();
          case Operation.Audit audit -> audit.groups();
          default -> List.of();
        };
    Map<Integer, Floor> floors = new HashMap<>();
    for (int group : groups) {
      if (!finished.containsKey(group)) {
        floors.put(group, history(group).open());
      }
    }
    if (operation instanceof Write write) {
      history(write.group()).sent(write);
      unread.set(write.group());
      if (write.kind() == Write.Kind.FOUND) {
        census.sent(write.group());
      }
    }
    if (operation instanceof Claim claim) {
      claims.sent(claim);
    }
    if (operation instanceof Badge badge) {
      badges.sent(id, badge);
    }
    if (operation instanceof Operation.Turn turn) {
      gauges.sent(turn.bank());
    }
    if (operation instanceof Operation.LotChange change) {
      lots.sent(change);
    }
    if (operation instanceof Operation.OnLeases onLeases) {
      leases.sent(id, onLeases);
    }
    BitSet listed =
        switch (operation) {
          case Operation.Census _ -> census.floor();
          case Operation.Stock _ -> lots.floor();
          case Parcel parcel -> parcels.sent(parcel);
          default -> new BitSet(0);
        };
    open.put(id, new Open(operation, floors, listed, gauges.floor(), readingBack));
  }

  private void ended(Open request, Reply reply) {
    verdict.about("request " + reply.id());
    String way = request.operation() instanceof Operation.Audit audit ? " " + audit.way() : "";
    verdict.tally(request.operation().getClass().getSimpleName() + way + " " + reply.outcome());
    service.ended(reply);
    request.floors().keySet().forEach(group -> history(group).close());
    switch (request.operation()) {
      case Write write -> wrote(write, request, reply);
      case Claim claim ->
          claims.ended(claim, reply.outcome(), reply.results().getOrDefault(Step.SAW, List.of()));
      case Operation.Repeat repeat -> repeated(repeat.write(), request, reply);
      case Operation.Read read -> read(read.groups(), request, reply);
      case Operation.Turn turn ->
          gauges.turned(
              turn.bank(),
              reply.outcome(),
              reply.results().getOrDefault(Step.GAUGES, List.of()),
              request.turns());
      case Operation.Audit audit -> audited(audit, request, reply);
      case Operation.Census _ -> {
        compareWithScan(WHOLE, reply);
        List<List<Long>> members = reply.results().get(Step.SOUGHT);
        if (members != null) {
          census.check(members, request.listed());
        }
      }
      case Operation.Lookup _ -> compareWithScan(INDEX, reply);
      case Operation.LotChange change -> lots.ended(change, reply.outcome());
      case Operation.Stock stock -> {
        List<List<Long>> rows = reply.results().get(Step.STOCK);
        if (rows != null) {
          lots.counted(stock.lots(), rows, request.listed());
        }
      }
      case Operation.OnLeases onLeases -> leases.ended(onLeases, reply);
      case Badge badge -> badges.ended(badge, reply);
      case Parcel parcel -> parcels.ended(parcel, reply, request.listed());
      case Duty duty -> duties.ended(duty, reply);
      case Operation.Schema _, Operation.OpenLot _ -> {}
    }
  }

  private void wrote(Write write, Open request, Reply reply) {
    int group = write.group();
    GroupHistory history = history(group);
    verdict.about("request " + reply.id() + ", group " + group);
    List<List<Long>> before = reply.results().get(Step.VIEW);
    List<List<Long>> answer = reply.results().getOrDefault(Step.SAW, List.of());
    List<List<Long>> after = reply.results().get(Step.VIEW_AFTER);
    if (before != null) {
      View view = View.of(group, before);
      history.read(view, requireNonNull(request.floors().get(group)));
      if (after != null) {
        history.readOwn(write, view, answer, View.of(group, after));
      }
    }
    if (reply.outcome() == Outcome.DONE) {
      history.committed(write, answer);
      if (!answer.isEmpty()) {
        commits++;
        verdict.tally("committed " + write.kind());
      }
    } else if (reply.outcome() == Outcome.NOT_APPLIED) {
      history.refused(write);
    }
    if (write.kind() == Write.Kind.FOUND) {
      census.ended(group, reply.outcome());
    }
  }

  /** Any other end of a repeat, a refusal included, says nothing of the first attempt. */
  private void repeated(Write write, Open request, Reply reply) {
    List<List<Long>> answer = reply.results().getOrDefault(Step.SAW, List.of());
    boolean applied = reply.outcome() == Outcome.DONE && !answer.isEmpty();
    Floor floor = request.floors().get(write.group());
    if (floor == null || (floor.all() & write.bit()) != 0) {
      verdict.require(IDEMPOTENT, !applied, () -> write + " applied again");
    } else if (applied) {
      verdict.tally("Repeat that applied in place of the first attempt");
      history(write.group()).committed(write, answer);
    } else if (reply.error().startsWith(ALREADY_APPLIED)) {
      verdict.tally("Repeat that settled an unknown outcome");
      history(write.group()).confirmed(write);
    }
  }

  private void read(List<Integer> groups, Open request, Reply reply) {
    List<List<Long>> rows = reply.results().get(Step.VIEW);
    if (rows == null) {
      return;
    }
    verdict.require(
        WHOLE,
        rows.stream().allMatch(row -> groups.contains(View.groupOf(row))),
        () -> "a row belongs to none of the groups " + groups);
    for (int group : groups) {
      verdict.about("request " + reply.id() + ", group " + group);
      View view = View.of(group, rows);
      Floor floor = request.floors().get(group);
      if (floor == null) {
        verdict.require(AT_REST, view.digest().equals(finished.get(group)), () -> "now " + view);
      } else if (history(group).endsWith(history(group).read(view, floor))) {
        live.remove(group);
        finished.put(group, view.digest());
      }
      if (request.readBack()) {
        unread.clear(group);
      }
    }
  }

  private void audited(Operation.Audit audit, Open request, Reply reply) {
    List<List<Long>> readings = reply.results().get(Step.GAUGES);
    if (readings != null) {
      gauges.read(audit.banks(), readings, request.turns());
    }
    compare(LONG_READ, Step.GAUGES, Step.GAUGES_AFTER, reply);
    compare(LONG_READ, Step.VIEW, Step.VIEW_AFTER, reply);
    read(audit.groups(), request, reply);
  }

  private void compareWithScan(Promise promise, Reply reply) {
    if (compare(promise, Step.SCANNED, Step.SOUGHT, reply)
        && reply.results().containsKey(Step.INDEX_PLANNED)) {
      verdict.tally("Lookup planned with an index");
    }
  }

  /** Requires two steps to have the same rows. Returns whether both finished. */
  private boolean compare(Promise promise, Step model, Step step, Reply reply) {
    List<List<Long>> expected = reply.results().get(model);
    List<List<Long>> actual = reply.results().get(step);
    if (expected == null || actual == null) {
      return false;
    }
    GraphCheck.same(
        promise, step + " against " + model, Rows.sorted(expected), Rows.sorted(actual), verdict);
    return true;
  }

  private GroupHistory history(int group) {
    return live.computeIfAbsent(group, _ -> new GroupHistory(group, verdict));
  }
}
