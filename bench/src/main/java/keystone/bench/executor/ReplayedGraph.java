package keystone.bench.executor;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import keystone.model.KeystoneException;
import keystone.model.VertexHash;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.EdgeIds;
import keystone.query.graph.Graph;
import keystone.query.graph.Read;
import keystone.query.graph.SeenEdges;
import keystone.query.graph.WriteSet;
import org.jspecify.annotations.Nullable;

/**
 * A graph that works out each read once, as three nodes would encode their shares of it, and on
 * later passes over the same statements only decodes that.
 */
final class ReplayedGraph implements Graph {
  private static final int NODES = 3;

  private final SeenEdges seenEdges = new SeenEdges(Long.MAX_VALUE, _ -> {});
  private final GeneratedReads source;
  private final List<List<byte[]>> answers = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(0);
  private WriteSet writes = new WriteSet();
  private int nextRead;
  private long lastId;
  private long verticesAsked;
  private long answerBytes;

  ReplayedGraph(GeneratedReads source) {
    this.source = source;
  }

  void rewind() {
    nextRead = 0;
  }

  void beginTransaction() {
    writes = new WriteSet();
  }

  /** In one pass. */
  int reads() {
    return answers.size();
  }

  long verticesAsked() {
    return verticesAsked;
  }

  long answerBytes() {
    return answerBytes;
  }

  @Override
  public Read open(ReadSpec spec, ReadInput input) {
    if (nextRead == answers.size()) {
      answers.add(record(spec, input));
    }
    Iterator<byte[]> chunks = answers.get(nextRead++).iterator();
    return new Read() {
      @Override
      public @Nullable Rows next() {
        return chunks.hasNext() ? Rows.read(new ByteReader(chunks.next())) : null;
      }

      @Override
      public void close() {}
    };
  }

  private List<byte[]> record(ReadSpec spec, ReadInput input) {
    verticesAsked += input.size();
    List<byte[]> chunks = new ArrayList<>();
    for (int node = 0; node < NODES; node++) {
      Rows rows = new Rows(spec.projection(), 0);
      for (int row = 0; row < input.size(); row++) {
        if (VertexHash.partition(input.vertices().hash(row), NODES) == node) {
          source.answer(spec, input, row, rows);
        }
      }
      if (rows.groupCount() > 0) {
        ByteWriter out = new ByteWriter();
        rows.write(out);
        chunks.add(out.toArray());
        answerBytes += chunks.getLast().length;
      }
    }
    return chunks;
  }

  @Override
  public Catalog catalog() {
    return GeneratedReads.CATALOG;
  }

  @Override
  public WriteSet writes() {
    return writes;
  }

  @Override
  public EdgeIds edgeIds() {
    return new EdgeIds(catalog().firstLocatedEdge(), catalog().idSecret());
  }

  @Override
  public SeenEdges seenEdges() {
    return seenEdges;
  }

  @Override
  public long newId() {
    return ++lastId;
  }

  @Override
  public void createTokens(List<String> labels, List<String> types, List<String> properties) {
    throw fixedSchema();
  }

  @Override
  public void checkpoint() {}

  @Override
  public void charge(long bytes) {}

  @Override
  public long memoryLimitBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public Instant transactionTime() {
    return Instant.EPOCH;
  }

  @Override
  public Instant statementTime() {
    return Instant.EPOCH;
  }

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public Instant realTime() {
    return Instant.EPOCH;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  private static KeystoneException fixedSchema() {
    return KeystoneException.unsupported("Changing a replayed graph's schema");
  }
}
