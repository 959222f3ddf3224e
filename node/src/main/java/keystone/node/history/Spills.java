package keystone.node.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobStore;
import keystone.directory.client.NodeAgent;
import keystone.node.primary.Primary;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout;
import keystone.store.manifest.KeptHistory;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.ChangesReply;
import keystone.wire.history.EndProperties;
import keystone.wire.history.HistoryBounds;

/**
 * Keeps for the archive what a flush would take out of its reach (A6 to A8). Call it on the node's
 * loop only.
 */
public final class Spills {
  /** A spill's objects are this many times as large as a message. */
  static final int TRANSFERS_A_FILE = 4;

  static final int COPIES_OF_A_CHUNK = 4;

  private final NodeParts node;
  private final NodeAgent agent;
  private final HistoryUploads uploads;
  private HistoryBounds bounds = HistoryBounds.UNKNOWN;

  public Spills(NodeParts node, NodeAgent agent, BlobStore blobs) {
    this.node = node;
    this.agent = agent;
    this.uploads = new HistoryUploads(node.loop(), blobs);
  }

  /** Takes them from the update that also lets flushes reach further. */
  public void heard(HistoryBounds latest) {
    bounds = bounds.orLater(latest);
  }

  public HistoryBounds bounds() {
    return bounds;
  }

  /**
   * Where a flush had better end than at this version: at the frontier, if that spares it a spill
   * for little.
   */
  public long cheapestEnd(Primary primary, long version) {
    long frontier = bounds.frontier();
    return frontier < version
            && frontier > primary.copy().data().manifest().version()
            && primary.hasNearlyAllCommitsThrough(frontier)
        ? frontier
        : version;
  }

  /** Runs beside a flush that has just begun, and adds to its result. */
  public CompletableFuture<ManifestEdit> beside(
      CompletableFuture<ManifestEdit> flush, Copy copy, long version) {
    long since = Math.min(bounds.frontier(), version);
    long after = Math.max(since, copy.data().manifest().version());
    List<KeptHistory.Import> imports =
        copy.data().importsThrough(version).stream()
            .filter(ref -> ref.version() > bounds.start())
            .map(ref -> new KeptHistory.Import(ref.version(), ref.objectNames()))
            .toList();
    CompletableFuture<List<ChangeFileRef>> spilled =
        after == version
            ? CompletableFuture.completedFuture(List.of())
            : Fiber.submit(node.loop(), () -> spill(copy, after, version));
    return flush.thenCombine(
        spilled,
        (edit, spills) -> new ManifestEdit.Keep(edit, new KeptHistory(since, spills, imports)));
  }

  /**
   * Logs a manifest without the imports that no restore can replay any more, if the latest has any.
   */
  public void releaseImports(Primary primary) {
    Manifest manifest = primary.copy().latestManifest();
    if (manifest.history().hasImportThrough(bounds.start())) {
      primary.logManifest(manifest.with(manifest.history().withoutImportsThrough(bounds.start())));
    }
  }

  /**
   * Only this flush can cut the log while its primary leads, and afterwards its result is not used.
   */
  private List<ChangeFileRef> spill(Copy copy, long after, long through) {
    HistoryLayout layout = HistoryUploads.layoutOf(agent.image());
    List<ChangeFileRef> spills = new ArrayList<>();
    for (long from = after; from < through; ) {
      ChangesReply.Chunk chunk =
          CommitScan.run(
              copy, from, through, Map.of(), TRANSFERS_A_FILE * node.settings().transferBytes());
      if (ChangeFile.hasCapture(chunk.commits())) {
        chunk = withFeedRecords(layout, copy, from, chunk);
        spills.addAll(chunk.spills());
      }
      spills.addAll(upload(layout, copy.data().id(), from, chunk));
      from = chunk.through();
    }
    return spills;
  }

  private List<ChangeFileRef> upload(
      HistoryLayout layout, int partition, long after, ChangesReply.Chunk chunk) {
    long chunkBytes = (long) chunk.commits().length + chunk.feedRecords().length;
    return node.store()
        .workingMemory()
        .history()
        .holding(
            COPIES_OF_A_CHUNK * chunkBytes,
            () -> {
              ChangeFile file = new ChangeFile();
              file.add(partition, chunk);
              return file.isEmpty()
                  ? List.of()
                  : List.of(uploads.put(layout, file, after, chunk.through()));
            });
  }

  private ChangesReply.Chunk withFeedRecords(
      HistoryLayout layout, Copy copy, long after, ChangesReply.Chunk chunk) {

    FeedCapture capture =
        new FeedCapture(node, uploads, layout, EndProperties.of(agent.image().catalog()), Map.of());
    capture.add(copy.data(), after, chunk);
    ChangesReply.Chunk captured = capture.finish().getFirst();
    if (captured.through() == after) {
      throw new CancellationException("a later primary has flushed the partition");
    }
    return captured;
  }
}
