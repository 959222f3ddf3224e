package keystone.verify.load;

import static keystone.verify.record.Layout.PERMANENT;
import static keystone.verify.record.Layout.SLOTS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import keystone.verify.record.Layout;
import keystone.verify.record.Operation;
import keystone.verify.record.Write;
import keystone.verify.record.Write.Kind;
import keystone.verify.record.Write.Mode;

/**
 * Draws operations for all clients. Half go to two hot groups, where transactions collide. The rest
 * go to slow groups, which last long enough for their writes to land on flushed and merged data.
 */
final class Generator {
  private static final int HOT_GROUPS = 2;
  private static final int SLOW_GROUPS = 150;
  private static final int WIDE_READ_GROUPS = 12;

  private static final List<Kind> KINDS =
      List.of(
          Kind.APPEND,
          Kind.APPEND,
          Kind.APPEND,
          Kind.STAMP,
          Kind.STAMP,
          Kind.LINK,
          Kind.LINK,
          Kind.LINK,
          Kind.LINK,
          Kind.LINK,
          Kind.PAIR,
          Kind.PAIR,
          Kind.REVISE,
          Kind.REVISE,
          Kind.UNLINK,
          Kind.UNLINK,
          Kind.ARRIVE,
          Kind.ARRIVE,
          Kind.ARRIVE,
          Kind.EVICT);

  private static final class Group {
    final int id;
    final List<Write> links = new ArrayList<>();
    int writes;

    Group(int id) {
      this.id = id;
    }
  }

  private final SplittableRandom random;
  private final List<Group> active = new ArrayList<>();
  private int groups;

  Generator(long seed) {
    random = new SplittableRandom(seed);
    while (groups < HOT_GROUPS + SLOW_GROUPS) {
      active.add(new Group(groups++));
    }
  }

  synchronized int groups() {
    return groups;
  }

  /** Returns the groups that take writes, the hot ones first. */
  synchronized List<Integer> activeGroups() {
    return active.stream().map(group -> group.id).toList();
  }

  synchronized Operation next() {
    int place = place();
    Group group = active.get(place);
    if (group.writes == Layout.WRITES_PER_GROUP) {
      active.set(place, new Group(groups++));
      return new Operation.Read(List.of(group.id), Operation.Read.Form.AUTO_COMMIT);
    }
    if (group.writes == 0) {
      return new Write(group.id, group.writes++, Kind.FOUND, Mode.AUTO_COMMIT, 0, 0, 0);
    }
    int draw = random.nextInt(100);
    if (draw < 2) {
      return wideRead();
    }
    return draw < 40 ? new Operation.Read(List.of(group.id), formOfRead(draw)) : write(group);
  }

  /** Stops using a group that may not exist. It is still read back. */
  synchronized void abandon(int id) {
    active.replaceAll(group -> group.id == id ? new Group(groups++) : group);
  }

  /** Draws a scan of the whole graph, or a change to an index. */
  synchronized Operation nextSurvey(boolean indexes) {
    int draw = random.nextInt(20);
    if (!indexes || draw < 3) {
      return new Operation.Census();
    }
    if (draw < 6) {
      return new Operation.Schema(draw < 5, random.nextBoolean());
    }
    int tag = Layout.tag(active.get(place()).id, random.nextInt(4));
    return new Operation.Lookup(tag, random.nextBoolean(), draw < 9);
  }

  private int place() {
    return random.nextInt(random.nextBoolean() ? HOT_GROUPS : active.size());
  }

  /** Fans out over most partitions, to groups that are being written and to long-finished ones. */
  private Operation wideRead() {
    Set<Integer> chosen = new LinkedHashSet<>();
    while (chosen.size() < WIDE_READ_GROUPS) {
      chosen.add(random.nextBoolean() ? active.get(place()).id : random.nextInt(groups));
    }
    return new Operation.Read(List.copyOf(chosen), formOfRead(10 * random.nextInt(4)));
  }

  /** Takes a draw below 40. */
  private static Operation.Read.Form formOfRead(int draw) {
    if (draw < 10) {
      return Operation.Read.Form.IN_PARTS;
    }
    return draw < 20 ? Operation.Read.Form.ALONE : Operation.Read.Form.AUTO_COMMIT;
  }

  private Write write(Group group) {
    Kind kind = KINDS.get(random.nextInt(KINDS.size()));
    return switch (kind) {
      case APPEND -> add(group, kind, random.nextInt(PERMANENT), random.nextInt(PERMANENT), 0);
      case STAMP -> add(group, kind, 0, 1, 0);
      case PAIR -> add(group, kind, 2, random.nextInt(1, PERMANENT), 0);
      case ARRIVE, EVICT -> {
        int guest = random.nextInt(PERMANENT, SLOTS);
        yield add(group, kind, guest, guest, 0);
      }
      case REVISE, UNLINK -> group.links.isEmpty() ? link(group) : change(group, kind);
      case LINK, FOUND -> link(group);
    };
  }

  private Write link(Group group) {
    return add(group, Kind.LINK, random.nextInt(SLOTS), random.nextInt(SLOTS), 0);
  }

  /** Favours the newest edges, so that changes to one edge collide, and comes from either end. */
  private Write change(Group group, Kind kind) {
    int count = group.links.size();
    int back = random.nextInt(random.nextBoolean() ? count : Math.min(count, 2));
    Write link = group.links.get(count - 1 - back);
    int end = random.nextBoolean() ? link.a() : link.b();
    return add(group, kind, end, end, link.number());
  }

  private Write add(Group group, Kind kind, int a, int b, int target) {
    Write write = new Write(group.id, group.writes++, kind, mode(), a, b, target);
    if (kind == Kind.LINK || kind == Kind.PAIR) {
      group.links.add(write);
    }
    return write;
  }

  private Mode mode() {
    int draw = random.nextInt(100);
    if (draw < 65) {
      return draw < 55 ? Mode.AUTO_COMMIT : Mode.KEYED;
    }
    return draw < 88 ? Mode.EXPLICIT : draw < 97 ? Mode.OBSERVED : Mode.ROLLED_BACK;
  }
}
