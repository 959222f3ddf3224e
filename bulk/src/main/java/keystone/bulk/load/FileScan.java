package keystone.bulk.load;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.cell.InferredType;
import keystone.bulk.cell.NullTexts;
import keystone.bulk.crew.Crew;
import keystone.bulk.mapping.Layout;
import keystone.bulk.mapping.RowNumbers;
import keystone.bulk.spill.Spill;
import keystone.bulk.table.Batch;
import keystone.bulk.table.InputFile;
import keystone.bulk.table.Problems;
import keystone.bulk.table.SpanningCells;
import keystone.bulk.table.Table;

/**
 * Parses this member's share of the files, again if a column turns out to have another type than
 * guessed.
 */
final class FileScan<L extends Layout> {
  /** Takes the rows. */
  interface Sink<L> {
    /** Called on any worker. Adds what is wrong with a row to the problems. */
    void accept(int worker, L layout, Batch batch, Problems problems) throws IOException;

    /** Where it puts them. */
    Spill spill();

    /** Forgets all rows, since they are about to come again. */
    void restart() throws IOException;
  }

  private final String step;
  private final List<L> layouts;
  private final Progress progress;
  private final List<InferredType> inferred;
  private final Crew crew;
  private final long memoryBytes;
  private final FileShares shares;
  private final List<InputFile> files;
  private final AtomicReference<SpanningCells> spanning = new AtomicReference<>(SpanningCells.NONE);

  FileScan(String step, List<L> layouts, Crew crew, long memoryBytes, Progress progress) {
    this.memoryBytes = memoryBytes;
    this.crew = crew;
    this.files = layouts.stream().map(layout -> layout.cells().file()).toList();
    this.shares = new FileShares(files, crew);
    this.step = step;
    this.layouts = layouts;
    this.progress = progress;
    this.inferred = typesOf(InferredType.class);
  }

  private <T> List<T> typesOf(Class<T> kind) {
    return layouts.stream()
        .flatMap(layout -> layout.cells().types().stream())
        .flatMap(
            type -> type instanceof NullTexts own ? Stream.of(own, own.type()) : Stream.of(type))
        .filter(kind::isInstance)
        .map(kind::cast)
        .distinct()
        .toList();
  }

  /** Guesses the columns' types from the first chunk of each file. */
  void sample() throws IOException {
    shares.requireSameCopies();
    for (L layout : layouts) {
      FileQueue.requireRoom(layout.cells().file(), memoryBytes);
      try (Table start = layout.cells().file().open()) {
        Table.Chunk chunk =
            inferred.isEmpty() && !layout.cells().file().isTyped() ? null : start.next();
        if (chunk != null) {
          chunk.parse(layout.cells().types(), new Problems());
        }
      }
    }
    InferredType.settle(inferred, false);
  }

  void run(Workers workers, Sink<L> sink) throws IOException {
    if (!readAll(workers, sink)) {
      sink.restart();
      if (!readAll(workers, sink)) {
        throw new IOException("an input file changed while it was being read");
      }
    }
    for (RowNumbers numbers : typesOf(RowNumbers.class)) {
      crew.pool(numbers::writeChunks, numbers::addChunks);
      numbers.requireNoJump();
    }
    if (spanning.get().count() > 0) {
      progress.note(spanning.get().describe());
    }
    typesOf(NullTexts.class).forEach(NullTexts::requireOneReading);
    noteEmptiedCells();
  }

  private void noteEmptiedCells() {
    Map<String, Long> counts = new TreeMap<>();
    typesOf(NullTexts.class).stream()
        .filter(column -> column.emptiedCells() > 0)
        .forEach(column -> counts.merge(column.column(), column.emptiedCells(), Long::sum));
    counts.forEach((column, count) ->
        progress.note("Cells of %s that --null-text emptied: %d".formatted(column, count)));
  }

  /**
   * Returns whether the sink got every row with its right types. What it objects to counts only
   * then.
   */
  private boolean readAll(Workers workers, Sink<L> sink) throws IOException {
    Problems problems = new Problems();
    Problems objections = new Problems();
    spanning.set(SpanningCells.NONE);
    typesOf(NullTexts.class).forEach(NullTexts::restart);
    AtomicBoolean typesHold = new AtomicBoolean(true);
    try (FileQueue queue = new FileQueue(files, shares, workers.count(), memoryBytes)) {
      workers.drain(worker -> {
        FileQueue.Work work =
            problems.isFull() || (objections.isFull() && inferred.isEmpty())
                ? null
                : queue.next(worker);
        if (work == null) {
          return false;
        }
        try {
          progress.update(step, queue.fractionRead());
          L layout = layouts.get(work.file());
          Batch batch = work.chunk().parse(layout.cells().types(), problems);
          spanning.accumulateAndGet(batch.spanning(), SpanningCells::plus);
          if (!batch.usable()) {
            typesHold.set(false);
          } else if (typesHold.get() && !objections.isFull()) {
            sink.accept(worker, layout, batch, objections);
            sink.spill().writeIfFull(worker);
          }
          return true;
        } finally {
          queue.finished(work);
        }
      });
    }
    problems.pool(crew);
    objections.pool(crew);
    crew.pool(
        out -> inferred.forEach(type -> type.writeCounts(out)),
        in -> inferred.forEach(type -> type.addCounts(in)));
    boolean guessedRight = !InferredType.settle(inferred, problems.count() == 0);
    if (guessedRight) {
      problems.addAll(objections);
    }
    problems.throwIfAny("Those rows cannot be read.");
    return guessedRight && typesHold.get();
  }
}
