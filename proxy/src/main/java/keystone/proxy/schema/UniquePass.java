package keystone.proxy.schema;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.records.BatchSize;
import keystone.proxy.system.Administration;
import keystone.query.graph.ClaimRows;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Graph;
import keystone.query.graph.Read;
import keystone.runtime.Loop;
import keystone.wire.directory.SessionCommand;

/**
 * One pass over all partitions, which checks the elements of a new constraint and adds the entries
 * that it lacks (U5), or deletes those of a dropped one (U6). A scan of a slice of the partitions
 * finds the vertices, and ordinary transactions then read them again and write. So a pass can be
 * repeated from any slice.
 */
final class UniquePass {
  private static final int MOST_VERTICES = 8_192;

  /**
   * Slices widen until one takes this long. Only then is progress worth a change of the catalog.
   */
  private static final long SLICE_NANOS = SECONDS.toNanos(1);

  private static final Projection IDS = new Projection(true, false, new int[0], false, false);

  private final Administration administration;
  private final Loop loop;
  private final int id;
  private final Unique.State state;
  private final Runnable checkpoint;
  private final BatchSize batchSize = new BatchSize(MOST_VERTICES);
  private int percent;
  private int slicePercent = 1;

  /** The constraint has left the state that the pass is for. */
  private static final class Overtaken extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Makes a pass. The checkpoint runs between transactions, and may throw to stop it. */
  UniquePass(Administration administration, int id, Unique.State state, Runnable checkpoint) {
    this.administration = administration;
    this.loop = administration.loop();
    this.id = id;
    this.state = state;
    this.checkpoint = checkpoint;
  }

  /**
   * Returns once the constraint has left the state. After a failure it can be called again. A build
   * that finds duplicates drops the constraint, and throws an example.
   */
  void finish() {
    try {
      while (percent < 100) {
        long startNanos = loop.nowNanos();
        percent = administration.readPinned(this::passSlice);
        if (loop.nowNanos() - startNanos < SLICE_NANOS) {
          slicePercent *= 2;
        } else if (percent < 100) {
          recordProgress();
        }
      }
      recordProgress();
    } catch (Overtaken _) {
      // Someone else has finished it, or dropped the constraint.
    } catch (KeystoneException e) {
      // The duplicates may have gone since, and let another pass finish.
      if (e.code() != ErrorCode.CONSTRAINT_CREATION_FAILED
          || administration.change(new SessionCommand.DropUnique(id, false)).value() != 0
          || administration.image().catalog().declaredUniques().stream()
              .noneMatch(unique -> unique.id() == id)) {
        throw e;
      }
    }
  }

  private void recordProgress() {
    administration.change(
        new SessionCommand.AdvanceUnique(id, state != Unique.State.DROPPING, percent));
  }

  /** Returns the percentage at which the slice ends. */
  private int passSlice(Administration.Pinned pinned) {
    Unique unique = current(pinned.catalog());
    // The scan would miss the segments that are about to be attached.
    if (pinned.catalog().isClosed(unique.entryLabel())) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE, "An import or a restore has the constraint's entries closed");
    }
    int from = Math.max(percent, unique.percent());
    int to = Math.min(100, from + slicePercent);
    int partitions = administration.image().partitionCount();
    Administration.Reader slice =
        pinned.ofPartitions(from * partitions / 100, to * partitions / 100);
    if (from * partitions / 100 == to * partitions / 100) {
      return to;
    }
    if (state == Unique.State.DROPPING) {
      ReadSpec entries = new ReadSpec.Scan(unique.entryLabel(), List.of(), Limit.NONE, IDS);
      visit(
          slice,
          entries,
          rows -> IntStream.range(0, rows.size()).mapToObj(rows.vertices()::get).toList(),
          UniquePass::delete);
    } else {
      for (UniqueCover cover : UniqueCover.ofConstraint(unique, pinned.catalog())) {
        ClaimRows reader = new ClaimRows(cover);
        visit(
            slice,
            reader.scan(),
            rows -> claimants(reader, rows, unique, pinned.catalog()),
            this::fill);
      }
    }
    return to;
  }

  /** Throws if one of a chunk's elements breaks the constraint by itself. */
  private static List<EntryTable.Owner> claimants(
      ClaimRows reader, Rows rows, Unique unique, Catalog catalog) {
    List<EntryTable.Owner> owners = new ArrayList<>(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      owners.add(reader.ownerAt(rows, row));
      String breach = reader.breachAt(rows, row, catalog);
      if (breach != null) {
        throw new KeystoneException(
            ErrorCode.CONSTRAINT_CREATION_FAILED,
            "The constraint `%s` cannot be created, since %s. Its id is %s"
                .formatted(unique.name(), breach, owners.getLast()));
      }
    }
    return unique.type().hasEntries() ? owners : List.of();
  }

  private <T> void visit(
      Administration.Reader slice,
      ReadSpec scan,
      Function<Rows, List<T>> found,
      BiConsumer<Graph, List<T>> work) {
    List<T> waiting = new ArrayList<>();
    try (Read read = slice.open(scan, ReadInput.NONE)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        waiting.addAll(found.apply(rows));
        while (waiting.size() >= MOST_VERTICES) {
          commitSome(waiting, work);
        }
      }
    }
    while (!waiting.isEmpty()) {
      commitSome(waiting, work);
    }
  }

  private <T> void commitSome(List<T> waiting, BiConsumer<Graph, List<T>> work) {
    checkpoint.run();
    int done =
        batchSize.transact(
            administration,
            CatalogLock.NO_TICKET,
            (graph, most) -> {
              current(graph.catalog());
              List<T> batch = waiting.subList(0, Math.min(waiting.size(), most));
              work.accept(graph, batch);
              return batch.size();
            });
    waiting.subList(0, done).clear();
  }

  private void fill(Graph graph, List<EntryTable.Owner> owners) {
    Unique unique = current(graph.catalog());
    UniqueCover cover =
        unique.type().onEdges()
            ? UniqueCover.ofConstraint(unique, graph.catalog()).getFirst()
            : requireNonNull(
                UniqueCover.of(unique, owners.getFirst().vertex().label(), graph.catalog()));
    List<EntryTable.Claim> claims = new ClaimRows(cover).currentClaims(graph, owners);
    EntryTable.Duplicate duplicate = new EntryTable(graph).fill(claims);
    if (duplicate != null) {
      throw refusal(duplicate, graph.catalog());
    }
  }

  private static void delete(Graph graph, List<VertexId> found) {
    VertexColumn entries = VertexColumn.of(found.toArray(VertexId[]::new));
    try (Read read = graph.open(new ReadSpec.Fetch(List.of(), IDS), ReadInput.of(entries))) {
      List<VertexId> left = new ArrayList<>();
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        IntStream.range(0, rows.size()).mapToObj(rows.vertices()::get).forEach(left::add);
      }
      left.forEach(graph.writes()::deleteVertex);
    }
  }

  private Unique current(Catalog catalog) {
    Unique unique = catalog.unique(id);
    if (unique == null || unique.state() != state) {
      throw new Overtaken();
    }
    return unique;
  }

  private static KeystoneException refusal(EntryTable.Duplicate duplicate, Catalog catalog) {
    EntryTable.Claim claim = duplicate.claim();
    return new KeystoneException(
        ErrorCode.CONSTRAINT_CREATION_FAILED,
        "The constraint `%s` cannot be created. The %s %s and %s both have the %s"
            .formatted(
                claim.unique().name(),
                claim.unique().type().onEdges()
                    ? "relationships with the ids"
                    : "nodes with the element ids",
                duplicate.other(),
                claim.owner(),
                EntryTable.describe(claim.unique(), claim.values(), catalog)));
  }
}
