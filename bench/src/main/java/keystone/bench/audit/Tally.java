package keystone.bench.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.bench.graph.FraudGraph;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What an audit has found in some partitions. Every figure is a sum, so tallies add in any order.
 */
public final class Tally {
  private static final int MAX_PROBLEMS = 20;

  /** By the partition of an edge's start: its outgoing half's digest, less its incoming half's. */
  final long[] imbalances;

  /** By the partition of a unique value's entry: the digest of its vertex's claim, less its own. */
  final long[] unmatchedEntries;

  final long[] accountsByRisk = new long[FraudGraph.RISK_LEVELS];
  final long[] idSumsByRisk = new long[FraudGraph.RISK_LEVELS];
  long vertices;
  long outgoing;
  long incoming;
  long indexEntries;
  long uniqueEntries;
  long storedBytes;
  private final List<String> problems = new ArrayList<>();

  public Tally(int partitionCount) {
    imbalances = new long[partitionCount];
    unmatchedEntries = new long[partitionCount];
  }

  public long vertices() {
    return vertices;
  }

  public long outgoing() {
    return outgoing;
  }

  public long incoming() {
    return incoming;
  }

  public long indexEntries() {
    return indexEntries;
  }

  public long uniqueEntries() {
    return uniqueEntries;
  }

  public long storedBytes() {
    return storedBytes;
  }

  /** How many accounts have a risk, and the sum of their ids. */
  public List<Long> accountsWith(int risk) {
    return List.of(accountsByRisk[risk], idSumsByRisk[risk]);
  }

  /** The first few things that are wrong, if this is the tally of every partition. */
  public List<String> problems() {
    List<String> all = new ArrayList<>(problems);
    IntStream.range(0, imbalances.length)
        .filter(partition -> imbalances[partition] != 0)
        .limit(MAX_PROBLEMS)
        .forEach(p -> all.add("the halves of the edges that leave partition " + p + " differ"));
    IntStream.range(0, unmatchedEntries.length)
        .filter(partition -> unmatchedEntries[partition] != 0)
        .limit(MAX_PROBLEMS)
        .forEach(p ->
            all.add(
                "the unique entries in partition " + p + " differ from their vertices' values"));
    return all;
  }

  void report(String problem) {
    if (problems.size() < MAX_PROBLEMS) {
      problems.add(problem);
    }
  }

  public void write(ByteWriter out) {
    LongStream.of(vertices, outgoing, incoming, indexEntries, uniqueEntries, storedBytes)
        .forEach(out::writeLong);
    for (long[] sums : arrays()) {
      LongStream.of(sums).forEach(out::writeLong);
    }
    out.writeList(problems, (problem, to) -> to.writeString(problem));
  }

  /** Adds a tally that was written. */
  public void add(ByteReader in) {
    vertices += in.readLong();
    outgoing += in.readLong();
    incoming += in.readLong();
    indexEntries += in.readLong();
    uniqueEntries += in.readLong();
    storedBytes += in.readLong();
    for (long[] sums : arrays()) {
      for (int i = 0; i < sums.length; i++) {
        sums[i] += in.readLong();
      }
    }
    in.readList(ByteReader::readString).forEach(this::report);
  }

  public void add(Tally other) {
    ByteWriter out = new ByteWriter();
    other.write(out);
    add(new ByteReader(out.toArray()));
  }

  private List<long[]> arrays() {
    return List.of(imbalances, unmatchedEntries, accountsByRisk, idSumsByRisk);
  }
}
