package keystone.bench.direct;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.Period;
import keystone.blob.BlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.ImportSummary;
import keystone.bulk.ImportTarget;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.crew.Crew;
import keystone.bulk.load.Uploads;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.store.manifest.SegmentRef.Age;
import keystone.store.segment.SegmentLimits;

/**
 * Loads a generated graph with no files and no shuffle: each member of a crew computes a range of
 * partitions and uploads them, and one transaction attaches them all.
 */
public final class GraphLoader {
  private final FraudGraph graph;
  private final ImportTarget target;
  private final Crew crew;
  private final Progress progress;
  private final Uploads uploads;
  private final LongAdder vertices = new LongAdder();
  private final LongAdder edges = new LongAdder();

  public GraphLoader(
      FraudGraph graph, ImportTarget target, BlobStore blobs, Crew crew, Progress progress) {
    this.graph = graph;
    this.target = target;
    this.crew = crew;
    this.progress = progress;
    this.uploads = new Uploads(blobs, target, crew, Runtime.getRuntime().maxMemory() / 32);
  }

  /** Every member calls, and gets the totals of all. The cluster must have none of the graph. */
  public ImportSummary load(int threads) {
    try {
      crew.requireSame(graph.spec().toString(), "were given different graphs");
      Catalog named =
          target.defineNames(StoredGraph.LABELS, StoredGraph.TYPES, StoredGraph.PROPERTIES);
      StoredGraph.Tokens tokens = StoredGraph.Tokens.of(named);
      long leased = crew.leads() ? reserve(tokens) : 0;
      long firstEdgeId = crew.exchange(out -> out.writeLong(leased)).getFirst().readLong();
      Catalog catalog = target.catalog();
      upload(new StoredGraph(graph, tokens, firstEdgeId), catalog, threads);
      ImportSummary summary =
          new ImportSummary(
              total(vertices.sum()), total(edges.sum()), 0, total(uploads.storedBytes()));
      progress.note("Attaching");
      uploads.complete().attach(() -> declareKeys(tokens, catalog));
      return summary;
    } catch (RuntimeException e) {
      crew.fail(e);
      throw e;
    } finally {
      target.unfence();
      uploads.discardUnlessAttached();
    }
  }

  /** Closes the graph's names to other writers, and returns the first of its edge ids. */
  private long reserve(StoredGraph.Tokens tokens) {
    target.fence(
        new int[] {tokens.account(), tokens.device()},
        new int[] {tokens.used(), tokens.transfer()});
    if (target.anyVertex(tokens.account()) != null || target.anyVertex(tokens.device()) != null) {
      throw new BulkException("the cluster has accounts or devices already");
    }
    return target.leaseIds(StoredGraph.edgeIdCount(graph));
  }

  private void upload(StoredGraph stored, Catalog catalog, int threads) {
    int partitions = target.partitionCount();
    progress.note("Finding the vertices of this part");
    List<LongArrayList> members =
        stored.membersOf(
            partitions * crew.index() / crew.size(),
            partitions * (crew.index() + 1) / crew.size(),
            partitions);
    progress.note("Writing " + members.size() + " partitions");
    new Workers(threads, progress)
        .forEach(
            "Writing", members.size(), (_, piece) -> write(stored, catalog, members.get(piece)));
    progress.note("Waiting for the other parts");
  }

  private void write(StoredGraph stored, Catalog catalog, LongArrayList members) {
    if (members.isEmpty()) {
      return;
    }
    PartitionWriter writer = new PartitionWriter(stored);
    VertexId any = stored.idOf(members.getLong(0));
    long window =
        catalog.timeProperties().stream().mapToLong(TimeProperty::recentWindow).max().orElse(0);
    long from = Period.END_SECONDS - window;
    long mostBytes = SegmentLimits.DEFAULT.jobBytes();
    for (LongIterator left = writer.inOrder(members); left.hasNext(); ) {
      if (window == 0) {
        uploads.write(
            any, catalog, Age.ANY, 1, all -> writer.write(left, all, all, from, mostBytes));
      } else {
        // Unsplit, the nodes would rewrite it all.
        uploads.write(
            any,
            catalog,
            Age.RECENT,
            2,
            recent ->
                uploads.write(
                    any,
                    catalog,
                    Age.OLD,
                    1,
                    old -> writer.write(left, old, recent, from, mostBytes)));
      }
    }
    vertices.add(members.size());
    edges.add(writer.edgeCount());
  }

  private long total(long own) {
    return crew.exchange(out -> out.writeLong(own)).stream().mapToLong(in -> in.readLong()).sum();
  }

  private void declareKeys(StoredGraph.Tokens tokens, Catalog catalog) {
    for (int label : new int[] {tokens.account(), tokens.device()}) {
      if (catalog.key(label) == null) {
        target.declareKey(label, catalog.properties().token(StoredGraph.KEY));
      }
    }
  }
}
