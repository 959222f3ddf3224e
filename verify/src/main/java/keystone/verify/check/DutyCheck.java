package keystone.verify.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.verify.record.Duty;
import keystone.verify.record.Event;
import keystone.verify.record.Promise;

/**
 * Looks for a cycle of dependencies among a shift's transactions, inspections included. One follows
 * each duty that it has listed, and precedes each that it would have listed.
 */
final class DutyCheck {
  private static final long EVERY_ROTA = -1;

  /** An inspection has neither a serial nor a rota, and lists them all. */
  private record Step(long serial, long rota, long listed, Set<Long> saw) {
    boolean isDuty() {
      return serial >= 0;
    }
  }

  private final Map<Integer, Set<Step>> shifts = new HashMap<>();
  private final Verdict verdict;

  DutyCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  void ended(Duty operation, Event.Reply reply) {
    List<List<Long>> rows = reply.results().get(Event.Step.SAW);
    if (!(operation instanceof Duty.InspectShift) || rows == null) {
      return;
    }
    Set<Step> steps = shifts.computeIfAbsent(operation.shift(), _ -> new HashSet<>());
    for (List<Long> row : rows) {
      if (row.size() < 3) {
        verdict.require(Promise.SERIALIZABLE, false, () -> "a duty is not whole: " + row);
        return;
      }
      steps.add(
          new Step(row.getFirst(), row.get(1), row.get(2), Set.copyOf(row.subList(3, row.size()))));
    }
    steps.add(
        new Step(
            -1, -1, EVERY_ROTA, rows.stream().map(List::getFirst).collect(Collectors.toSet())));
    List<Long> stuck = unordered(List.copyOf(steps));
    verdict.require(
        Promise.SERIALIZABLE, stuck.isEmpty(), () -> "no order has room for the duties " + stuck);
  }

  /** The duties that are in a cycle, or behind one. */
  private static List<Long> unordered(List<Step> steps) {
    List<List<Integer>> followers = new ArrayList<>();
    steps.forEach(_ -> followers.add(new ArrayList<>()));
    int[] awaited = new int[steps.size()];
    for (int reader = 0; reader < steps.size(); reader++) {
      for (int writer = 0; writer < steps.size(); writer++) {
        Step read = steps.get(reader);
        Step duty = steps.get(writer);
        if (reader != writer
            && duty.isDuty()
            && (read.listed == EVERY_ROTA || read.listed == duty.rota)) {
          boolean saw = read.saw.contains(duty.serial);
          followers.get(saw ? writer : reader).add(saw ? reader : writer);
          awaited[saw ? reader : writer]++;
        }
      }
    }
    ArrayDeque<Integer> ready = new ArrayDeque<>();
    for (int step = 0; step < steps.size(); step++) {
      if (awaited[step] == 0) {
        ready.add(step);
      }
    }
    while (!ready.isEmpty()) {
      for (int follower : followers.get(ready.remove())) {
        if (--awaited[follower] == 0) {
          ready.add(follower);
        }
      }
    }
    List<Long> stuck = new ArrayList<>();
    for (int step = 0; step < steps.size(); step++) {
      if (awaited[step] > 0 && steps.get(step).isDuty()) {
        stuck.add(steps.get(step).serial);
      }
    }
    return stuck.stream().sorted().toList();
  }
}
