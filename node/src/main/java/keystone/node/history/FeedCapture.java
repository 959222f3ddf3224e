package keystone.node.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import keystone.model.TransactionId;
import keystone.model.io.ByteWriter;
import keystone.node.replica.NodeParts;
import keystone.store.history.HistoryLayout;
import keystone.store.partition.Partition;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.ChangesReply;
import keystone.wire.history.EndProperties;
import keystone.wire.history.FeedRecord;

/**
 * Adds the change feed's records to chunks of commits (D2). Rows may be far larger than the changes
 * to them, so it uploads the records that it has no room for. It blocks a fiber of the node's loop.
 */
final class FeedCapture {
  /** Decoded changes take up to this many times their bytes. */
  private static final int UNPACKING = 8;

  private final NodeParts node;
  private final HistoryUploads uploads;
  private final HistoryLayout layout;
  private final EndProperties ends;
  private final LocalReads reads;
  private final RelabelledVertex.Spare spare = new RelabelledVertex.Spare();
  private final List<Output> outputs = new ArrayList<>();
  private final List<String> uploaded = new ArrayList<>();
  private long heldBytes;

  /** One chunk's records so far. */
  private final class Output {
    final Partition data;
    final long after;
    final ChangesReply.Chunk chunk;
    final List<ChangeFileRef> files;
    final PartitionCapture capture;
    ByteWriter held = new ByteWriter();

    Output(Partition data, long after, ChangesReply.Chunk chunk) {
      this.data = data;
      this.after = after;
      this.chunk = chunk;
      files = new ArrayList<>(chunk.spills());
      capture = new PartitionCapture(data, node.replicas().count(), ends, reads, spare, this::add);
    }

    void add(FeedRecord record) {
      if (record.body().length > fileBytes()) {
        // Holding it would take three more copies.
        ChangeFile file = new ChangeFile();
        file.add(data.id(), record);
        upload(file);
        return;
      }
      heldBytes -= held.size();
      record.write(held);
      heldBytes += held.size();
      if (heldBytes > fileBytes()) {
        Collections.max(outputs, Comparator.comparingInt(output -> output.held.size()))
            .upload(new ChangeFile());
      }
    }

    void upload(ChangeFile file) {
      file.addFeedRecords(data.id(), held.toArray());
      heldBytes -= held.size();
      held = new ByteWriter();
      files.add(uploads.put(layout, file, after, chunk.through()));
      uploaded.add(files.getLast().name());
    }

    ChangesReply.Chunk result() {
      return capture.isWhole()
          ? new ChangesReply.Chunk(
              chunk.through(), chunk.pending(), files, chunk.commits(), held.toArray())
          : new ChangesReply.Chunk(after, List.of(), List.of(), new byte[0], new byte[0]);
    }
  }

  /** Takes the ends' properties by a catalog that is no older than any of the commits. */
  FeedCapture(
      NodeParts node,
      HistoryUploads uploads,
      HistoryLayout layout,
      EndProperties ends,
      Map<TransactionId, Long> verdicts) {
    this.node = node;
    this.uploads = uploads;
    this.layout = layout;
    this.ends = ends;
    this.reads = new LocalReads(node.store().newReader(), verdicts);
  }

  /** Takes a copy's changes after a version. */
  void add(Partition data, long after, ChangesReply.Chunk chunk) {
    outputs.add(new Output(data, after, chunk));
  }

  /**
   * The chunks with their records. One that a flush has overtaken is empty, and ends where it
   * began.
   */
  List<ChangesReply.Chunk> finish() {
    List<Output> busy = outputs.stream().filter(each -> each.chunk.commits().length > 0).toList();
    long commitBytes = busy.stream().mapToLong(each -> each.chunk.commits().length).sum();
    reads.run(
        node.store(),
        busy.stream().map(each -> each.data).toList(),
        UNPACKING * commitBytes + 3 * fileBytes(),
        () -> busy.forEach(each -> each.capture.start(each.chunk.commits())));
    return outputs.stream().map(Output::result).toList();
  }

  private long fileBytes() {
    return (long) Spills.TRANSFERS_A_FILE * node.settings().transferBytes();
  }

  /** The names of the objects that it has made. */
  List<String> uploaded() {
    return uploaded;
  }
}
