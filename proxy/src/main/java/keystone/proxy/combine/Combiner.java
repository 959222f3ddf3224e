package keystone.proxy.combine;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.change.Change;
import keystone.model.io.Level;
import keystone.proxy.attempt.SharedRows;
import keystone.proxy.retry.Conflict;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;

/**
 * One loop's lines of statements that wait for a row. Each line has a fiber, which commits one
 * {@link Group} after another until the line is empty. A write that meets no rival never comes
 * here.
 */
public final class Combiner {
  /** A larger statement gains little from sharing a commit, and delays all that do. */
  private static final int MOST_CHANGES = 64;

  /** A group is of one team, which pays for it. */
  private record Key(long element, String team) {}

  private final GroupServices services;
  private final Map<Key, ArrayDeque<Member>> lines = new HashMap<>();

  public Combiner(GroupServices services) {
    this.services = services;
  }

  /** Whether a statement that has lost with these changes should wait in a line here. */
  public boolean suits(Conflict conflict, List<Change> changes) {
    return services.graph().loop().level().has(Level.THIRD)
        && changes.size() <= MOST_CHANGES
        && changes.stream().allMatch(SharedRows::canTake)
        && changes.stream().anyMatch(change -> Group.updates(change, conflict.element()));
  }

  /** Waits until a group has dealt with the statement. Call it on the statement's fiber. */
  public Member.Ending join(long element, String team, Member member) {
    Key key = new Key(element, team);
    ArrayDeque<Member> line = lines.get(key);
    if (line == null) {
      ArrayDeque<Member> fresh = new ArrayDeque<>();
      lines.put(key, fresh);
      Loop loop = services.graph().loop();
      loop.atEndOfTurn(() -> Fiber.start(loop, () -> serve(key, fresh)));
      line = fresh;
    }
    line.add(member);
    return member.serve();
  }

  private void serve(Key key, ArrayDeque<Member> line) {
    Rest rest = new Rest();
    for (line.removeIf(Member::hasLeft); !line.isEmpty(); line.removeIf(Member::hasLeft)) {
      new Group(services, key.element, key.team, line).commit(rest);
    }
    lines.remove(key);
  }
}
