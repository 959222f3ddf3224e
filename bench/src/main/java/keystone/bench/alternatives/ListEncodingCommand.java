package keystone.bench.alternatives;

import java.util.List;
import java.util.stream.LongStream;
import keystone.bench.graph.EdgeList;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.GraphSpec;
import keystone.model.Direction;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteWriter;
import keystone.store.column.ChunkEncoder;
import keystone.store.column.RowBuffer;
import keystone.store.column.RowOrder;
import keystone.store.manifest.SegmentRef.Age;
import keystone.store.page.MemorySink;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.SegmentWriter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import picocli.CommandLine.Command;

/**
 * The size of one partition's outgoing transfers, with shared shapes and with one for each list.
 */
@Command(name = "list-encoding", description = "Compare the sizes of three encodings of lists.")
public final class ListEncodingCommand implements Runnable {
  private static final long EDGE_IDS = 18_000_000;
  private static final int PARTITIONS = 1024;
  private static final int TS = 0;
  private static final int AMOUNT = 1;

  private final FraudGraph graph = new FraudGraph(new GraphSpec(1, 15, false, 1));
  private final EdgeList edges = new EdgeList();

  @Override
  public void run() {
    List<VertexId> accounts =
        LongStream.range(0, graph.spec().accounts())
            .mapToObj(account -> VertexId.of(0, graph.accountId(account)))
            .filter(account -> account.partition(PARTITIONS) == 0)
            .sorted(VertexKey.ORDER)
            .toList();
    RowBuffer rows = new RowBuffer();
    double halves = accounts.stream().mapToInt(account -> transfers(account, rows).rows()).sum();
    System.out.println("Bytes for each half of a transfer:");
    System.out.printf(
        "  shapes learned by the segment  %.1f%n", (double) shared(accounts, Age.ANY) / halves);
    System.out.printf(
        "  shapes that count from zero    %.1f%n", (double) shared(accounts, Age.FRESH) / halves);
    System.out.printf(
        "  a shape in every list          %.1f%n", (double) framed(accounts) / halves);
  }

  private long shared(List<VertexId> accounts, Age age) {
    SegmentWriter writer =
        new SegmentWriter(new MemorySink(), Catalog.EMPTY, SegmentLimits.DEFAULT, age);
    RowBuffer rows = new RowBuffer();
    for (VertexId account : accounts) {
      writer.vertex(account.label(), account.key(), null);
      transfers(account, rows);
      for (int row = 0; row < rows.rows(); row++) {
        writer.nextRowOf(ListTag.of(0, Direction.OUT)).addFrom(rows, row);
      }
    }
    return writer.finish().sizeBytes();
  }

  /** Records alone, with no checksums or footer, which flatters this form a little. */
  private long framed(List<VertexId> accounts) {
    ChunkEncoder encoder = new ChunkEncoder();
    RowBuffer rows = new RowBuffer();
    ByteWriter records = new ByteWriter();
    for (VertexId account : accounts) {
      int count = transfers(account, rows).rows();
      if (count > 0) {
        ByteWriter list = new ByteWriter();
        encoder.measure(0, rows, new RowOrder().identity(count), 0, count);
        encoder.writeFramed(list);
        VertexRecord.write(new VertexKey().set(account), new ByteWriter(), list, records);
      }
    }
    return records.size();
  }

  private RowBuffer transfers(VertexId account, RowBuffer rows) {
    graph.transfersFrom(graph.accountOf(account.key()), edges);
    rows.clear();
    for (int edge = 0; edge < edges.size(); edge++) {
      long id = Long.remainderUnsigned(VertexHash.mix(account.hash() + edge), EDGE_IDS);
      rows.addEdge(0, graph.accountId(edges.far(edge)), null, id);
      rows.putLong(TS, edges.tsSeconds(edge));
      rows.putLong(AMOUNT, edges.amountCents(edge));
    }
    return rows;
  }
}
