package keystone.node.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.directory.client.NodeAgent;
import keystone.node.bucket.BucketWatch;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.runtime.Fiber;
import keystone.store.manifest.Manifest;
import keystone.store.partition.Partition;
import keystone.wire.Peer;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.ChangesReply;
import keystone.wire.history.ReadChanges;
import org.jspecify.annotations.Nullable;

/** Answers {@link ReadChanges} from a node's copies (A1). Call it on the node's loop only. */
final class ChangeReads {
  private final NodeParts node;
  private final NodeAgent agent;
  private final HistoryUploads uploads;
  private final BucketWatch bucket;

  /** The requests that wait for the change feed's records, by their ids. */
  private final Map<Long, Duty> capturing = new HashMap<>();

  ChangeReads(NodeParts node, NodeAgent agent, HistoryUploads uploads, BucketWatch bucket) {
    this.node = node;
    this.agent = agent;
    this.uploads = uploads;
    this.bucket = bucket;
  }

  void answer(Peer from, ReadChanges request) {
    capturing.values().removeIf(duty -> !duty.isRunning());
    if (capturing.containsKey(request.id()) || from.isStillSending()) {
      from.send(new ChangesReply(request.id(), true, List.of()));
      return;
    }
    List<ChangesReply.Chunk> chunks = read(request);
    if (chunks.stream().anyMatch(chunk -> ChangeFile.hasCapture(chunk.commits()))) {
      answerWithFeedRecords(from, request, chunks);
    } else {
      from.send(new ChangesReply(request.id(), false, chunks));
    }
  }

  private void answerWithFeedRecords(
      Peer from, ReadChanges request, List<ChangesReply.Chunk> chunks) {
    List<Partition> copies =
        request.cursors().stream()
            .limit(chunks.size())
            .map(cursor -> node.replicas().get(cursor.partition()).heldCopy().data())
            .toList();
    FeedCapture capture =
        new FeedCapture(
            node,
            uploads,
            HistoryUploads.layoutOf(agent.image()),
            request.ends(),
            request.verdicts());
    capturing
        .computeIfAbsent(request.id(), _ -> new Duty(node.loop()))
        .startIfIdle(() -> {
          List<ChangesReply.Chunk> answer = List.of();
          try {
            for (int at = 0; at < chunks.size(); at++) {
              capture.add(copies.get(at), request.cursors().get(at).after(), chunks.get(at));
            }
            List<ChangesReply.Chunk> captured = capture.finish();
            if (!capture.uploaded().isEmpty()) {
              Fiber.await(bucket.confirm(capture.uploaded()));
            }
            answer = captured;
          } finally {
            from.send(new ChangesReply(request.id(), false, answer));
          }
        });
  }

  private List<ChangesReply.Chunk> read(ReadChanges request) {
    List<ChangesReply.Chunk> chunks = new ArrayList<>();
    int roomBytes = node.settings().transferBytes();
    for (ReadChanges.Cursor cursor : request.cursors()) {
      ChangesReply.Chunk chunk = roomBytes > 0 ? read(request, cursor, roomBytes) : null;
      if (chunk == null) {
        break;
      }
      chunks.add(chunk);
      roomBytes -= chunk.commits().length;
    }
    return chunks;
  }

  /** Returns null to refuse (R2). */
  private ChangesReply.@Nullable Chunk read(
      ReadChanges request, ReadChanges.Cursor cursor, int enoughBytes) {
    if (request.process() != node.replicas().process()
        || cursor.partition() >= node.replicas().count()) {
      return null;
    }
    Replica replica = node.replicas().get(cursor.partition());
    if (replica.served(cursor.serial()) == null) {
      return null;
    }
    Manifest manifest = replica.heldCopy().data().manifest();
    if (cursor.after() < manifest.history().since()) {
      // Only a coordinator that has been replaced asks for what is behind the frontier.
      return null;
    }
    ChangesReply.Chunk logged =
        CommitScan.run(
            replica.heldCopy(),
            Math.max(cursor.after(), manifest.version()),
            request.through(),
            request.verdicts(),
            enoughBytes);
    List<ChangeFileRef> spills =
        manifest.history().spills().stream()
            .filter(spill -> spill.overlaps(cursor.after(), request.through()))
            .map(spill -> spill.within(cursor.after(), request.through()))
            .toList();
    return new ChangesReply.Chunk(
        logged.through(), logged.pending(), spills, logged.commits(), logged.feedRecords());
  }
}
