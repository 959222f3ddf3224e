package keystone.proxy.schema;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.Slices;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.records.BatchSize;
import keystone.proxy.records.KeyedBuilds;
import keystone.proxy.system.Administration;
import keystone.query.graph.ClaimRows;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Footprint;
import keystone.query.graph.Graph;
import keystone.query.graph.Read;
import keystone.runtime.Loop;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.UniqueCommand;
import keystone.wire.directory.UniqueCommand.MarkSlices.Step;

/**
 * A proxy's share of a pass over all partitions, which checks the elements of a new constraint and
 * adds the entries that it lacks (U5), or deletes those of a dropped one (U6). A scan of a slice of
 * the partitions finds the vertices, and ordinary transactions then read them again and write. So a
 * pass can be repeated from any slice.
 */
final class UniquePass {
  private static final int MOST_VERTICES = 8_192;

  /**
   * It takes so many slices at once that they last about this long, as each taking changes the
   * catalog.
   */
  private static final long SLICE_NANOS = SECONDS.toNanos(1);

  private static final int MOST_GROWTH = 10;

  /** It holds the vertices of a large partition. */
  private static final long BACKLOG_BYTES = 64 << 20;

  private static final Projection IDS = new Projection(true, false, new int[0], false, false);

  private final Administration administration;
  private final Loop loop;
  private final int id;
  private final Unique.State state;
  private final Runnable checkpoint;
  private final BatchSize batchSize = new BatchSize(MOST_VERTICES);

  /** How many partitions it scans at once. */
  private int width = 1;

  private long quickestNanos = Long.MAX_VALUE;
  private int takenUntil = Slices.COUNT;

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
   * Does slices until none is left to take, and returns whether the pass is over. After a failure
   * it can be called again. A build that finds duplicates drops the constraint, and throws an
   * example.
   *
   * @param awaited whether a client waits for this very call. If one waits for another, that is
   *     left to find the duplicates
   */
  boolean work(boolean awaited) {
    try {
      while (true) {
        checkpoint.run();
        Unique unique = current(administration.latestCatalog());
        int from = firstToTake(unique, awaited);
        if (from < 0) {
          return unique.percent() == 100;
        }
        List<Long> marks = unique.slices().marks();
        int alike =
            (int)
                marks.stream()
                    .skip(from)
                    .limit(
                        Math.max(
                            1,
                            (width - 1) * Slices.COUNT / administration.image().partitionCount()))
                    .takeWhile(marks.get(from)::equals)
                    .count();
        takenUntil = from + alike;
        takeAndPass(from, takenUntil, awaited);
      }
    } catch (Overtaken _) {
      return true;
    } catch (KeystoneException e) {
      // The duplicates may have gone since, and let another pass finish.
      if (e.code() != ErrorCode.CONSTRAINT_CREATION_FAILED
          || tryToDrop(e)
          || administration.image().catalog().declaredUniques().stream()
              .noneMatch(unique -> unique.id() == id)) {
        throw e;
      }
      return true;
    }
  }

  /** It first frees any key that the constraint was declared under, in case it dies then (W30). */
  private boolean tryToDrop(KeystoneException cause) {
    administration.noteFailedBuild(id, String.valueOf(cause.getMessage()));
    Unique unique = administration.latestCatalog().unique(id);
    if (unique != null) {
      new KeyedBuilds(administration, administration.image()).settle(unique);
    }
    return administration.change(new UniqueCommand.DropUnique(id, false)).value() != 0;
  }

  /** Tells whether a catalog still lacks some slice up to the last that this has tried so far. */
  Predicate<Catalog> unfinished() {
    int until = takenUntil;
    return catalog -> {
      Unique unique = catalog.unique(id);
      return unique != null
          && unique.state() == state
          && unique.slices().marks().stream().limit(until).anyMatch(mark -> mark != Slices.DONE);
    };
  }

  private static int firstToTake(Unique unique, boolean awaited) {
    int referred = unique.slices().marks().indexOf(Slices.REFERRED);
    if (referred < 0) {
      return unique.slices().marks().indexOf(Slices.FREE);
    }
    return mayDrop(unique, awaited) ? referred : -1;
  }

  private static boolean mayDrop(Unique unique, boolean awaited) {
    return awaited || unique.worker() == Unique.NO_WORKER;
  }

  /** Slices are left even if their taking went unanswered, since it may have got through. */
  private void takeAndPass(int from, int to, boolean awaited) {
    Function<Step, SessionCommand> marking =
        step -> new UniqueCommand.MarkSlices(id, state, from, to, step);
    try {
      if (administration.change(marking.apply(Step.TAKE)).value() == 0) {
        return;
      }
      for (int partition = firstPartitionOf(from); partition < firstPartitionOf(to); ) {
        int end = Math.min(partition + width, firstPartitionOf(to));
        pass(partition, end);
        partition = end;
      }
      administration.change(marking.apply(Step.FINISH));
    } catch (KeystoneException e) {
      boolean refers =
          e.code() == ErrorCode.CONSTRAINT_CREATION_FAILED
              && !mayDrop(current(administration.latestCatalog()), awaited);
      Supplier<CommandResult> marked =
          administration.start(marking.apply(refers ? Step.REFER : Step.LEAVE));
      if (!refers) {
        throw e;
      }
      marked.get().orThrow();
    }
  }

  /** Stored progress depends on how this rounds. */
  private int firstPartitionOf(int slice) {
    return slice * administration.image().partitionCount() / Slices.COUNT;
  }

  private void pass(int from, int to) {
    long startNanos = loop.nowNanos();
    Backlog backlog = administration.readPinned(pinned -> scan(pinned, from, to));
    backlog.drain();
    long tookNanos = 1 + loop.nowNanos() - startNanos;
    quickestNanos = Math.min(quickestNanos, tookNanos);
    // With few rows the time goes to round trips, which a narrower pass would only multiply.
    long room = Math.min(MOST_GROWTH, MOST_VERTICES / (1 + backlog.rowCount));
    long aimNanos = Math.max(SLICE_NANOS, room * quickestNanos);
    width = Math.clamp((to - from) * aimNanos / tookNanos, 1, (to - from) * MOST_GROWTH);
  }

  private Backlog scan(Administration.Pinned pinned, int from, int to) {
    Unique unique = current(pinned.catalog());
    // The scan would miss the segments that are about to be attached.
    if (pinned.catalog().isClosed(unique.entryLabel())) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE, "An import or a restore has the constraint's entries closed");
    }

    Administration.Reader slice = pinned.ofPartitions(from, to);
    Backlog backlog = new Backlog();
    if (state == Unique.State.DROPPING) {
      ReadSpec entries = new ReadSpec.Scan(unique.entryLabel(), List.of(), Limit.NONE, IDS);
      backlog.scan(slice, entries, UniquePass::verticesOf, UniquePass::delete);
    } else {
      if (pinned.catalog().isSuccessor(unique)) {
        Filter uncopied = new Filter(unique.properties().getFirst(), Comparison.IS_NULL, null);
        ReadSpec vertices = new ReadSpec.Scan(unique.label(), List.of(uncopied), Limit.NONE, IDS);
        backlog.scan(slice, vertices, UniquePass::verticesOf, this::copyKeys);
      }
      for (UniqueCover cover : UniqueCover.ofConstraint(unique, pinned.catalog())) {
        ClaimRows reader = new ClaimRows(cover);
        backlog.scan(
            slice,
            reader.scan(),
            rows -> claimants(reader, rows, unique, pinned.catalog()),
            this::fill);
      }
    }
    return backlog;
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

  /**
   * What scans have found, and no transaction has yet dealt with. Writing takes far longer than
   * scanning, and there are fewer pins than proxies (F6), so it waits for the pin's end if it can.
   */
  private final class Backlog {
    private final Queue<Runnable> steps = new ArrayDeque<>();
    private long sizeBytes;
    private long rowCount;

    <T> void scan(
        Administration.Reader slice,
        ReadSpec scan,
        Function<Rows, List<T>> found,
        BiConsumer<Graph, List<T>> work) {
      List<T> waiting = new ArrayList<>();
      try (Read read = slice.open(scan, ReadInput.NONE)) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          Rows chunk = rows;
          steps.add(() -> {
            waiting.addAll(found.apply(chunk));
            commitWhileAtLeast(MOST_VERTICES, waiting, work);
          });
          rowCount += chunk.size();
          sizeBytes += Footprint.ofChunk(chunk);
          if (sizeBytes > BACKLOG_BYTES) {
            drain();
          }
        }
      }
      steps.add(() -> commitWhileAtLeast(1, waiting, work));
    }

    void drain() {
      while (!steps.isEmpty()) {
        steps.remove().run();
        administration.lifeline().checkpoint();
      }
      sizeBytes = 0;
    }

    private <T> void commitWhileAtLeast(
        int count, List<T> waiting, BiConsumer<Graph, List<T>> work) {
      while (waiting.size() >= count) {
        commitSome(waiting, work);
      }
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
    List<EntryTable.Claim> claims =
        ClaimRows.currentClaims(graph, current(graph.catalog()), owners);
    EntryTable.Duplicate duplicate = new EntryTable(graph).fill(claims);
    if (duplicate != null) {
      throw refusal(duplicate, graph.catalog());
    }
  }

  /** These writes are blind, so that they do not lose to a busy vertex's updates (U13). */
  private void copyKeys(Graph graph, List<VertexId> found) {
    int key = current(graph.catalog()).properties().getFirst();
    for (VertexId vertex : stillThere(graph, found)) {
      graph.writes().patchVertex(vertex, PropertyMap.EMPTY.with(key, vertex.keyValue()));
    }
  }

  private static void delete(Graph graph, List<VertexId> found) {
    stillThere(graph, found).forEach(graph.writes()::deleteVertex);
  }

  private static List<VertexId> stillThere(Graph graph, List<VertexId> found) {
    VertexColumn vertices = VertexColumn.of(found.toArray(VertexId[]::new));
    List<VertexId> left = new ArrayList<>();
    try (Read read = graph.open(ReadSpec.Fetch.EXISTENCE, ReadInput.of(vertices))) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          left.add(found.get(rows.input(group)));
        }
      }
    }
    return left;
  }

  private static List<VertexId> verticesOf(Rows rows) {
    return IntStream.range(0, rows.size()).mapToObj(rows.vertices()::get).toList();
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
