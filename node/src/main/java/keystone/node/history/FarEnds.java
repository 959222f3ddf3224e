package keystone.node.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import keystone.blob.Urgency;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Feed;
import keystone.model.io.ByteReader;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout;
import keystone.store.history.ReadAhead;
import keystone.wire.directory.Placement;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.EndProperties;
import keystone.wire.history.FarEnd;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;

/**
 * Answers the {@link FarEnd}s in one epoch's files (D10). Their partitions may have been flushed
 * past the transactions in question. So it reads the vertices at a later version, and goes back by
 * their feed records. It blocks the coordinator's fiber.
 */
final class FarEnds {
  private static final int QUESTIONS_AT_ONCE = 16_384;
  private static final int RECORDS_A_TURN = 1_024;
  private static final int FRUITLESS_ROUNDS = 4;

  /** For the ends that it holds at once, and for a file of answers. */
  private static final int ENOUGH_BYTES = 8 << 20;

  /** A larger file is fetched only when its turn has come. */
  private static final int READ_AHEAD_BYTES = 256 << 10;

  private final Coordinator turn;
  private final Shards shards;
  private final EndPoll poll;
  private final List<ChangeFileRef> asking;

  /** The epoch's files, less those that have proved to change no existing vertex. */
  private final Set<ChangeFileRef> changing;

  private final List<ChangeFileRef> answers = new ArrayList<>();
  private final List<Question> open = new ArrayList<>();
  private long recordCount;

  /** A question, and the first change of its vertex's labels or keys from its transaction on. */
  private static final class Question {
    final FarEnd asked;
    FeedKey changedAt = FeedKey.PAST_ALL;
    FeedRecord.End end = FeedRecord.End.BARE;

    Question(FarEnd asked) {
      this.asked = asked;
    }

    void consider(FeedKey transaction, FeedRecord.End change) {
      FeedKey own = asked.key().origin();
      if (!transaction.isBefore(own) && transaction.isBefore(changedAt)) {
        changedAt = transaction;
        end =
            transaction.equals(own) ? change : new FeedRecord.End(change.before(), change.before());
      }
    }
  }

  FarEnds(Coordinator turn, Shards shards, EndPoll poll, List<ChangeFileRef> files) {
    this.turn = turn;
    this.shards = shards;
    this.poll = poll;
    asking =
        files.stream()
            .filter(file -> HistoryLayout.asksForEnds(file.name()) && isInFeed(file))
            .toList();
    changing = new LinkedHashSet<>(files.stream().filter(this::isInFeed).toList());
  }

  /** Returns the files that it has uploaded. It throws if some vertex cannot be read. */
  List<ChangeFileRef> answer() {
    forEachRecord(
        asking,
        (_, record) -> {
          if (record.key().kind() == FeedKey.Kind.FAR_END) {
            open.add(new Question(FarEnd.in(record)));
          }
          if (open.size() == QUESTIONS_AT_ONCE) {
            answerOpen();
          }
        });
    answerOpen();
    return answers;
  }

  /** After a long stall, the first spills may have been swept. */
  private boolean isInFeed(ChangeFileRef file) {
    Feed feed = turn.image().catalog().feed();
    return feed.isOn() && file.through() > Math.max(feed.since(), turn.state().archive().start());
  }

  private void answerOpen() {
    while (!open.isEmpty()) {
      answerSome();
    }
  }

  private void answerSome() {
    Map<VertexId, List<Question>> byVertex =
        open.stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.asked.vertex(), LinkedHashMap::new, Collectors.toList()));
    EndProperties ends =
        EndProperties.of(turn.image().catalog())
            .withTokens(
                open.stream().flatMapToInt(each -> Arrays.stream(each.asked.keyProperties())));
    List<ChangeFileRef> since = read(byVertex, ends);
    BitSet partitions = partitionsOf(byVertex.keySet());
    for (ChangeFileRef file : changing) {
      if (partitions.previousSetBit(file.lastPartition()) >= file.firstPartition()) {
        since.add(file);
      }
    }
    goBack(since, byVertex, ends);
    ChangeFile file = new ChangeFile();
    for (Question each : open) {
      if (byVertex.containsKey(each.asked.vertex()) && !each.end.equals(FeedRecord.End.BARE)) {
        file.add(each.asked.answer(each.end));
      }
      if (file.heldBytes() >= ENOUGH_BYTES) {
        upload(file);
        file = new ChangeFile();
      }
    }
    upload(file);
    open.removeIf(each -> byVertex.containsKey(each.asked.vertex()));
  }

  private void upload(ChangeFile file) {
    if (!file.isEmpty()) {
      answers.add(
          turn.uploads()
              .put(turn.layout(), file, turn.state().archive().frontier(), turn.now().version()));
    }
  }

  /**
   * Reads each vertex at the epoch's end, or else at a later version. Returns files of the changes
   * in between, which no header will name. It removes the vertices that it has no room for.
   */
  private List<ChangeFileRef> read(Map<VertexId, List<Question>> byVertex, EndProperties ends) {
    List<ChangeFileRef> between = new ArrayList<>();
    Set<VertexId> unread = new LinkedHashSet<>(byVertex.keySet());
    long through = turn.now().version();
    FoundEnds all = new FoundEnds(ENOUGH_BYTES);
    int fruitless = 0;
    for (Coordinator at = turn; fruitless < FRUITLESS_ROUNDS; at = at.later()) {
      Map<VertexId, PropertyMap> found = poll.read(at, unread, ends, all);
      found.forEach((vertex, row) -> {
        unread.remove(vertex);
        requireNonNull(byVertex.get(vertex)).forEach(each -> each.end = ends.across(row, row));
      });
      if (found.isEmpty()) {
        fruitless++;
      } else if (at.now().version() > through) {
        List<Placement> read =
            partitionsOf(found.keySet()).stream().mapToObj(at.image()::placement).toList();
        between.addAll(shards.archive(at.now(), at.image(), read, through));
      }
      if (unread.isEmpty() || all.isFull()) {
        byVertex.keySet().removeAll(unread);
        return between;
      }
    }
    throw new KeystoneException(ErrorCode.UNAVAILABLE, "no copy gives the far end of an edge");
  }

  private void goBack(
      List<ChangeFileRef> files, Map<VertexId, List<Question>> byVertex, EndProperties ends) {
    Set<ChangeFileRef> idle = new HashSet<>(files);
    forEachRecord(
        files,
        (file, record) -> {
          FeedKey key = record.key();
          if (key.kind() == FeedKey.Kind.VERTEX_UPDATED
              || key.kind() == FeedKey.Kind.VERTEX_DELETED) {
            idle.remove(file);
            FeedRecord.Vertex vertex = FeedRecord.Vertex.read(new ByteReader(record.body()));
            List<Question> questions = byVertex.get(vertex.id());
            if (questions != null) {
              FeedRecord.End change = ends.across(vertex.before(), vertex.after());
              if (vertex.after() == null || !change.before().equals(change.after())) {
                questions.forEach(each -> each.consider(key.origin(), change));
              }
            }
          }
        });
    changing.removeAll(idle);
  }

  private void forEachRecord(List<ChangeFileRef> files, BiConsumer<ChangeFileRef, FeedRecord> use) {
    BiConsumer<ChangeFileRef, byte[]> decode =
        (file, bytes) ->
            ChangeFile.readRecords(
                file,
                bytes,
                record -> {
                  use.accept(file, record);
                  if (++recordCount % RECORDS_A_TURN == 0) {
                    Fiber.giveWay();
                  }
                });
    Predicate<ChangeFileRef> isSmall = file -> file.sizeBytes() <= READ_AHEAD_BYTES;
    ReadAhead.forEach(files.stream().filter(isSmall).toList(), this::fetch, decode);
    files.stream()
        .filter(isSmall.negate())
        .forEach(file -> decode.accept(file, Fiber.await(fetch(file))));
  }

  private BitSet partitionsOf(Set<VertexId> vertices) {
    BitSet partitions = new BitSet();
    vertices.forEach(vertex -> partitions.set(vertex.partition(turn.image().partitionCount())));
    return partitions;
  }

  private CompletableFuture<byte[]> fetch(ChangeFileRef file) {
    return turn.uploads().blobs().get(file.name(), 0, file.sizeBytes(), Urgency.DURABILITY);
  }
}
