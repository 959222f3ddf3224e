package keystone.node;

import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import keystone.wire.filters.FilterPiece;
import keystone.wire.filters.FilterPoll;
import org.jspecify.annotations.Nullable;

/**
 * Lets proxies pass their filters of outliers on, since they have no way to reach each other
 * (R11e). It gives one proxy at a time the turn to build or upload, and holds pieces in memory for
 * a minute. Call it on the node's loop only.
 */
final class FilterExchange {
  // Lifetimes, in calls of tick. Pieces outlast the word that they are there.
  private static final int SILENT_TICKS = 3;
  private static final int COPY_TICKS = 20;
  private static final int PIECE_TICKS = 60;

  private final LongSupplier process;
  private final Map<Integer, Topic> byIndex = new HashMap<>();
  private final Map<Long, Piece> pieces = new HashMap<>();
  private long ticks;

  private record Piece(byte[] bits, long tick) {}

  /** What is known of one index's filters. */
  private static final class Topic {
    /** The latest of each session that has not fallen silent. */
    final Map<Long, Heard> polls = new HashMap<>();

    long worker;
    FilterPoll.@Nullable Copy copy;
    long copyTick;
  }

  private record Heard(long neededThrough, long tick) {}

  FilterExchange(LongSupplier process) {
    this.process = process;
  }

  FilterPoll.Reply answer(FilterPoll poll) {
    if (poll.process() != process.getAsLong()) {
      return new FilterPoll.Reply(poll.id(), false, null);
    }
    Topic topic = byIndex.computeIfAbsent(poll.index(), _ -> new Topic());
    topic.polls.put(poll.session(), new Heard(poll.neededThrough(), ticks));
    if (poll.neededThrough() == FilterPoll.LOST) {
      topic.polls.remove(poll.session());
    }
    if (poll.uploaded() != null) {
      topic.copy = poll.uploaded();
      topic.copyTick = ticks;
    }

    long through = topic.copy == null ? FilterPoll.NO_NEED : topic.copy.through();
    boolean needs = poll.neededThrough() != FilterPoll.NO_NEED;
    if (needs && poll.neededThrough() <= through) {
      topic.polls.remove(poll.session());
      return new FilterPoll.Reply(poll.id(), false, topic.copy);
    }

    LongSummaryStatistics all =
        topic.polls.values().stream().mapToLong(Heard::neededThrough).summaryStatistics();
    boolean anyHasOne = all.getMin() == FilterPoll.NO_NEED;
    Predicate<@Nullable Heard> isFit =
        heard -> heard != null && (!anyHasOne || heard.neededThrough == FilterPoll.NO_NEED);
    if (!isFit.test(topic.polls.get(topic.worker))) {
      topic.worker = poll.session();
    }
    boolean hasTurn =
        topic.worker == poll.session()
            && isFit.test(topic.polls.get(topic.worker))
            && all.getMax() > through;
    return new FilterPoll.Reply(poll.id(), hasTurn, null);
  }

  FilterPiece answer(FilterPiece request) {
    Piece held = request.bits().length == 0 ? pieces.get(request.name()) : null;
    if (request.bits().length > 0) {
      pieces.put(request.name(), new Piece(request.bits(), ticks));
    }
    return new FilterPiece(request.id(), request.name(), held == null ? new byte[0] : held.bits);
  }

  /** To be called about once a second. */
  void tick() {
    ticks++;
    pieces.values().removeIf(piece -> ticks - piece.tick > PIECE_TICKS);
    for (Topic topic : byIndex.values()) {
      topic.polls.values().removeIf(heard -> ticks - heard.tick > SILENT_TICKS);
      topic.copy = ticks - topic.copyTick > COPY_TICKS ? null : topic.copy;
    }
    byIndex.values().removeIf(topic -> topic.polls.isEmpty() && topic.copy == null);
  }
}
