package keystone.node.history;

import java.util.ArrayList;
import java.util.List;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.store.manifest.Manifest;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.ChangesReply;
import keystone.wire.history.ReadChanges;
import org.jspecify.annotations.Nullable;

/** Answers {@link ReadChanges} from a node's copies (A1). Call it on the node's loop only. */
record ChangeReads(NodeParts node) {
  ChangesReply answer(ReadChanges request) {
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
    return new ChangesReply(request.id(), chunks);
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
    return new ChangesReply.Chunk(logged.through(), logged.pending(), spills, logged.commits());
  }
}
