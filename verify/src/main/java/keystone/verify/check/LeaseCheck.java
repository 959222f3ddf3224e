package keystone.verify.check;

import static java.util.Objects.requireNonNull;
import static keystone.verify.record.Promise.EXPIRY;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Event.Reply;
import keystone.verify.record.Event.Step;
import keystone.verify.record.Operation;

/** Checks that each list of the leases is cut at one cutoff, which is neither stale nor made up. */
final class LeaseCheck {
  /** What was certain when a list was asked for. */
  private record Floor(BitSet made, int cutoff) {}

  private final Verdict verdict;
  private final BitSet certain = new BitSet();
  private final BitSet possible = new BitSet();
  private final Map<Long, Floor> floors = new HashMap<>();
  private final Map<Long, Integer> possibleCutoffs = new HashMap<>();
  private int certainCutoff;

  LeaseCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  void sent(long id, Operation.OnLeases operation) {
    switch (operation) {
      case Operation.Lease lease -> possible.set(lease.serial());
      case Operation.Expire expire -> possibleCutoffs.put(id, expire.before());
      case Operation.ListLeases _ ->
          floors.put(id, new Floor((BitSet) certain.clone(), certainCutoff));
    }
  }

  void ended(Operation.OnLeases operation, Reply reply) {
    boolean done = reply.outcome() == Outcome.DONE;
    switch (operation) {
      case Operation.Lease lease -> {
        certain.set(lease.serial(), done || certain.get(lease.serial()));
        possible.set(lease.serial(), reply.outcome() != Outcome.NOT_APPLIED);
      }
      case Operation.Expire expire -> {
        certainCutoff = done ? Math.max(certainCutoff, expire.before()) : certainCutoff;
        if (reply.outcome() != Outcome.UNKNOWN) {
          possibleCutoffs.remove(reply.id());
        }
      }
      case Operation.ListLeases _ -> {
        Floor floor = requireNonNull(floors.remove(reply.id()));
        List<List<Long>> rows = reply.results().get(Step.LEASES);
        if (rows != null) {
          check(rows, floor);
        }
      }
    }
  }

  private void check(List<List<Long>> rows, Floor floor) {
    List<Long> out = part(rows, 0);
    verdict.require(
        EXPIRY,
        out.equals(part(rows, 1))
            && out.equals(part(rows, 2))
            && part(rows, 3).equals(List.of((long) out.size()))
            && out.stream().distinct().count() == out.size(),
        () -> "the two directions, the scan and the degree differ: " + rows);
    verdict.require(
        EXPIRY,
        out.stream().allMatch(serial -> serial >= floor.cutoff && possible.get(serial.intValue())),
        () -> out + " holds a lease that was never made, or is from before " + floor.cutoff);
    int cutoff = possibleCutoffs.values().stream().reduce(certainCutoff, Math::max);
    int from = out.isEmpty() ? cutoff : Math.clamp(out.getFirst(), 0, cutoff);
    List<Long> missing =
        floor.made.stream()
            .asLongStream()
            .filter(s -> s >= from && !out.contains(s))
            .boxed()
            .toList();
    verdict.require(EXPIRY, missing.isEmpty(), () -> missing + " went before their time");
  }

  private static List<Long> part(List<List<Long>> rows, long way) {
    return rows.stream().filter(row -> row.getFirst() == way).map(List::getLast).sorted().toList();
  }
}
