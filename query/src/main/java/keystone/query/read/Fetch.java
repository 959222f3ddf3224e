package keystone.query.read;

import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Footprint;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/** The fetch of one slot's vertices for one batch. Making it starts the read. */
final class Fetch {
  private final Execution execution;
  private final VertexRead target;
  // The properties of a later read that it brings along. Their tokens come last.
  private final @Nullable PropertySlots along;
  private final int[] tokens;
  private final boolean bringsWholeRows;
  private final VertexColumn distinct;
  // For each row of the batch, its vertex's number, or -1.
  private final int[] inputOf;
  // For each distinct vertex, its row among the answers plus one, or 0 if it had no answer.
  private final int[] answerOf;
  private final ValueColumn[] answers;
  private final @Nullable Read read;

  Fetch(Execution execution, VertexRead target, VertexColumn vertices) {
    this.execution = execution;
    this.target = target;
    bringsWholeRows = target.wantsWholeRows() && !execution.fetchesRowsInParts();
    inputOf = new int[vertices.size()];
    distinct = VertexSet.number(vertices, inputOf).vertices();
    LateRead later = target.later();
    along =
        later != null && later.isBestBroughtFor(distinct.size(), execution)
            ? later.late().properties()
            : null;
    tokens = target.properties().tokens(execution, along == null ? 0 : along.size());
    if (along != null) {
      System.arraycopy(
          along.tokens(execution, 0), 0, tokens, target.properties().size(), along.size());
    }
    answerOf = new int[distinct.size()];
    answers = new ValueColumn[tokens.length];
    for (int i = 0; i < answers.length; i++) {
      answers[i] = new ValueColumn(distinct.size());
    }
    read = distinct.size() == 0 || needsOnlyKeys() ? null : open();
  }

  private Read open() {
    ReadSpec spec =
        new ReadSpec.Fetch(
            PushedFilter.resolve(target.filters(), execution),
            new Projection(false, false, tokens, bringsWholeRows, false));
    return target.mayBeAbsent()
        ? execution.open(spec, ReadInput.of(distinct))
        : execution.open(spec, ReadInput.of(distinct), Guess.KNOWN);
  }

  /** Returns false if it stops because the innermost scope has come to hold more than this. */
  boolean receive(long maxBytes) {
    if (read == null) {
      return true;
    }
    if (bringsWholeRows) {
      execution.entities().makeRoom();
    }
    Memory.Scope scope = execution.memory().scope();
    int received = 0;
    for (Rows rows = read.next(); rows != null; rows = read.next()) {
      scope.grow(Footprint.ofChunk(rows));
      if (scope.bytes() > maxBytes) {
        return false;
      }
      for (int group = 0; group < rows.groupCount(); group++) {
        answerOf[rows.input(group)] = ++received;
        if (bringsWholeRows) {
          execution
              .entities()
              .remember(distinct.get(rows.input(group)), rows.wholeRows().get(group));
        }
      }
      for (int i = 0; i < answers.length; i++) {
        answers[i].addRange(rows.property(i), 0, rows.groupCount());
      }
    }
    return true;
  }

  void close() {
    if (read != null) {
      read.close();
    }
  }

  boolean dropsAny() {
    return target.dropsRows();
  }

  /** Moves the rows whose vertex was found to the front, and returns how many there are. */
  int retainPassing(int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (answerAt(rows[i]) >= 0) {
        rows[kept++] = rows[i];
      }
    }
    return kept;
  }

  /** Fills the property slots of the batch that is made of these rows, or of all if null. */
  void deliver(Batch passed, int @Nullable [] rows) {
    LateRead later = target.later();
    if (later != null) {
      later.note(passed, along != null);
    }
    if (tokens.length == 0) {
      return;
    }
    int own = target.properties().size();
    int[] answerRows = new int[passed.size()];
    for (int i = 0; i < answerRows.length; i++) {
      answerRows[i] = answerAt(rows == null ? i : rows[i]);
    }
    for (int i = 0; i < tokens.length; i++) {
      Column stored = Columns.gatherOrNull(answers[i], answerRows, answerRows.length);
      passed.set(
          along == null || i < own ? target.properties().slotAt(i) : along.slotAt(i - own),
          VertexRead.withKeys(stored, tokens[i], passed.vertices(target.slot()), execution));
    }
  }

  private int answerAt(int row) {
    return inputOf[row] < 0 ? -1 : answerOf[inputOf[row]] - 1;
  }

  /** Whether nothing is wanted, or one property that turns out to be the key of every vertex. */
  private boolean needsOnlyKeys() {
    if (target.dropsRows() || bringsWholeRows || tokens.length > 1) {
      return false;
    }
    for (int row = 0; tokens.length == 1 && row < distinct.size(); row++) {
      if (execution.catalog().keyProperty(distinct.label(row)) != tokens[0]) {
        return false;
      }
    }
    return true;
  }
}
