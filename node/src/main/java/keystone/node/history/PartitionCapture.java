package keystone.node.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToIntBiFunction;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.change.RowChanges;
import keystone.model.column.VertexColumn;
import keystone.model.io.ByteWriter;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.store.partition.Partition;
import keystone.wire.history.CommitSchema;
import keystone.wire.history.EndProperties;
import keystone.wire.history.FeedKey.Kind;
import keystone.wire.history.FeedRecord;
import keystone.wire.history.FeedRecord.EdgePart;
import org.jspecify.annotations.Nullable;

/**
 * Makes the feed's records of one partition's commits (D2). A write need not have read what it
 * changes, so this reads each row at the version before the commit, and applies what the earlier
 * transactions of the same version did to it.
 */
final class PartitionCapture {
  private static final int ROWS_A_READ = 256;
  private static final Projection WHOLE_VERTICES =
      new Projection(false, false, new int[0], true, false);
  private static final Projection WHOLE_EDGES =
      new Projection(false, true, new int[0], true, false);

  private final Partition data;
  private final int partitionCount;
  private final EndProperties ends;
  private final LocalReads reads;
  private final RelabelledVertex.Spare spare;
  private final Consumer<FeedRecord> sink;
  private final Map<VertexId, Change> earlierInVersion = new HashMap<>();
  private final List<TransactionChanges> earlierCommits = new ArrayList<>();
  private long version;
  private int unfinishedReads;

  private interface RowUse {
    /** Takes the row at a position of what was asked for, or null if there was none. */
    void accept(int position, @Nullable PropertyMap row);
  }

  PartitionCapture(
      Partition data,
      int partitionCount,
      EndProperties ends,
      LocalReads reads,
      RelabelledVertex.Spare spare,
      Consumer<FeedRecord> sink) {
    this.data = data;
    this.partitionCount = partitionCount;
    this.ends = ends;
    this.reads = reads;
    this.spare = spare;
    this.sink = sink;
  }

  /** The last records are made as the reads finish. */
  void start(byte[] commits) {
    TransactionChanges.forEach(data.id(), commits, reads::pace, this::capture);
  }

  /** Once the reads have finished, it is false only if a flush has overtaken one. */
  boolean isWhole() {
    return unfinishedReads == 0;
  }

  private void capture(TransactionChanges transaction) {
    if (transaction.version() != version) {
      version = transaction.version();
      earlierInVersion.clear();
      earlierCommits.clear();
    }
    sink.accept(new FeedRecord(transaction.key(Kind.ORIGIN, 0), data.id(), transaction.origin()));
    CommitSchema schema =
        Objects.requireNonNullElse(CommitSchema.in(transaction.origin()), CommitSchema.NONE);
    EndProperties told = ends.with(schema);
    captureVertices(
        new RelabelledVertex.Commit(
            transaction, schema, told, partitionCount, spare, new BitSet(0), sink));
    captureEdges(transaction, !schema.marks().isEmpty());
    captureEnds(transaction, told);
    earlierCommits.add(transaction);
    transaction
        .rows()
        .forEach((vertex, change) -> earlierInVersion.merge(vertex, change, RowChanges::combine));
  }

  private void captureVertices(RelabelledVertex.Commit commit) {
    TransactionChanges transaction = commit.changes();
    List<VertexId> vertices = List.copyOf(transaction.rows().keySet());
    var own = commit.halvesOfRelabelled(List.of(transaction));
    var earlier = commit.halvesOfRelabelled(earlierCommits);
    readVertices(
        vertices,
        new ReadSpec.Fetch(List.of(), WHOLE_VERTICES),
        PartitionCapture::wholeRow,
        (position, before) -> {
          VertexId vertex = vertices.get(position);
          PropertyMap after = RowChanges.apply(transaction.rows().get(vertex), before);
          long order = commit.schema().orderOf(transaction.version(), data.id(), position);
          if (before != null && after != null && commit.relabels(vertex)) {
            RelabelledVertex relabelled =
                new RelabelledVertex(commit, vertex, order, before, after);
            reads.follow(() -> {
              ReadSpec edges =
                  relabelled.begin(
                      own.getOrDefault(vertex, List.of()), earlier.getOrDefault(vertex, List.of()));
              if (edges != null) {
                readBefore(
                    transaction.version(),
                    edges,
                    List.of(vertex),
                    relabelled::takeEdges,
                    relabelled::finish);
              }
            });
          } else if (!Objects.equals(before, after)) {
            sink.accept(
                FeedRecord.of(
                    transaction.key(Kind.ofVertex(before != null, after != null), order),
                    data.id(),
                    new FeedRecord.Vertex(vertex, before, after, FeedRecord.Relabelling.NONE)
                        ::write));
          }
        });
  }

  /**
   * An edge's rows come from its outgoing half. Rows that stay the same matter only if an end may
   * have been relabelled.
   */
  private void captureEdges(TransactionChanges transaction, boolean relabels) {
    Map<List<Object>, List<Change.EdgeChange>> storedByList = new LinkedHashMap<>();
    for (Change.EdgeChange half : transaction.halves()) {
      if (half.direction() != Direction.OUT) {
        continue;
      }
      if (half instanceof Change.AddEdge) {
        addEdge(transaction, half, null);
      } else {
        storedByList
            .computeIfAbsent(List.of(half.vertex(), half.type()), _ -> new ArrayList<>())
            .add(half);
      }
    }
    for (List<Change.EdgeChange> list : storedByList.values()) {
      list.sort(Comparator.comparingLong(Change.EdgeChange::edgeId));
      for (int from = 0; from < list.size(); from += ROWS_A_READ) {
        List<Change.EdgeChange> some =
            list.subList(from, Math.min(list.size(), from + ROWS_A_READ));
        // An edge that has expired since its transaction read it may have been purged already. It
        // then has no earlier state, which is also how a reader shows one that is still stored
        // (D8).
        readEdges(
            some,
            (position, before) -> {
              if (relabels || !Objects.equals(before, some.get(position).row())) {
                addEdge(transaction, some.get(position), before);
              }
            });
      }
    }
  }

  /** Each half tells its own vertex's labels and keys, on both sides of the transaction. */
  private void captureEnds(TransactionChanges transaction, EndProperties told) {
    List<Change.EdgeChange> halves =
        transaction.halves().stream()
            .filter(half -> told.labels().contains(half.vertex().label()))
            .toList();
    readVertices(
        halves.stream().map(Change::vertex).toList(),
        told.fetch(),
        (rows, row) -> told.among(at -> rows.property(at).get(row)),
        (position, before) -> {
          Change.EdgeChange half = halves.get(position);
          PropertyMap after = RowChanges.apply(transaction.rows().get(half.vertex()), before);
          FeedRecord.End end = told.across(before, after);
          if (!end.equals(FeedRecord.End.BARE)) {
            addEdgePart(
                transaction,
                half,
                half.direction() == Direction.OUT ? EdgePart.START : EdgePart.END,
                out -> end.write(kindOf(half), out));
          }
        });
  }

  private static Kind kindOf(Change.EdgeChange half) {
    return switch (half) {
      case Change.AddEdge _ -> Kind.EDGE_CREATED;
      case Change.ReplaceEdge _ -> Kind.EDGE_UPDATED;
      case Change.DeleteEdge _ -> Kind.EDGE_DELETED;
    };
  }

  private void addEdge(
      TransactionChanges transaction, Change.EdgeChange half, @Nullable PropertyMap before) {
    addEdgePart(
        transaction,
        half,
        EdgePart.ROWS,
        new FeedRecord.Edge(
                half.edgeId(), half.type(), half.vertex(), half.far(), before, half.row())
            ::write);
  }

  private void addEdgePart(
      TransactionChanges transaction,
      Change.EdgeChange half,
      EdgePart part,
      Consumer<ByteWriter> body) {
    VertexId start = half.direction() == Direction.OUT ? half.vertex() : half.far();
    sink.accept(
        FeedRecord.of(
            transaction.key(kindOf(half), part.orderFor(half.edgeId())),
            start.partition(partitionCount),
            body));
  }

  /** Gives each row as the current transaction found it. */
  private void readVertices(
      List<VertexId> vertices,
      ReadSpec fetch,
      BiFunction<Rows, Integer, PropertyMap> rowOf,
      RowUse use) {
    for (int from = 0; from < vertices.size(); from += ROWS_A_READ) {
      int first = from;
      List<VertexId> some = vertices.subList(from, Math.min(vertices.size(), from + ROWS_A_READ));
      List<@Nullable Change> earlier = new ArrayList<>(some.size());
      some.forEach(vertex -> earlier.add(earlierInVersion.get(vertex)));
      read(
          fetch,
          some,
          some.size(),
          (rows, row) -> rows.input(row),
          rowOf,
          (position, row) ->
              use.accept(first + position, RowChanges.apply(earlier.get(position), row)));
    }
  }

  /**
   * Takes halves of one list, in the order of their ids. No two commits of a version change one.
   */
  private void readEdges(List<Change.EdgeChange> halves, RowUse use) {
    List<Long> ids = halves.stream().map(Change.EdgeChange::edgeId).toList();
    List<Filter> filters =
        List.of(
            new Filter(Filter.EDGE_ID, Comparison.GREATER_OR_EQUAL, ids.getFirst()),
            new Filter(Filter.EDGE_ID, Comparison.LESS_OR_EQUAL, ids.getLast()),
            new Filter(Filter.EDGE_ID, Comparison.IN, ids));
    Change.EdgeChange any = halves.getFirst();
    read(
        new ReadSpec.Expand(
            true,
            false,
            new int[] {any.type()},
            ReadSpec.ANY_LABEL,
            filters,
            null,
            null,
            Limit.NONE,
            WHOLE_EDGES),
        List.of(any.vertex()),
        ids.size(),
        (rows, row) -> Collections.binarySearch(ids, rows.edgeIds().getLong(row)),
        PartitionCapture::wholeRow,
        use);
  }

  /** Answers each of so many positions once. */
  private void read(
      ReadSpec spec,
      List<VertexId> vertices,
      int count,
      ToIntBiFunction<Rows, Integer> positionOf,
      BiFunction<Rows, Integer, PropertyMap> rowOf,
      RowUse use) {
    BitSet missing = new BitSet();
    missing.set(0, count);
    readBefore(
        version,
        spec,
        vertices,
        rows -> {
          for (int row = 0; row < rows.size(); row++) {
            int position = positionOf.applyAsInt(rows, row);
            missing.clear(position);
            use.accept(position, rowOf.apply(rows, row));
          }
        },
        () -> missing.stream().forEach(position -> use.accept(position, null)));
  }

  private void readBefore(
      long commit, ReadSpec spec, List<VertexId> vertices, Consumer<Rows> onRows, Runnable onEnd) {
    unfinishedReads++;
    reads.start(
        new LocalReads.Request(
            data,
            commit - 1,
            spec,
            VertexColumn.of(vertices.toArray(VertexId[]::new)),
            onRows,
            () -> {
              onEnd.run();
              unfinishedReads--;
            }));
  }

  private static PropertyMap wholeRow(Rows rows, int row) {
    return rows.wholeRows().get(row);
  }
}
