package keystone.query.execution;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import keystone.model.read.ReadInput;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.query.graph.Graph;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/** What each step did in one run, for PROFILE. */
public final class Profile {
  /** The counts of one step. Reads made by its expressions are its own. */
  public static final class Counts {
    private long rows;
    private long reads;
    private long verticesAsked;
    private long rowsRead;
    private long nodesAsked;
    private long coldReads;
    private long nanos;

    /** The rows that it passed on. A weighted row counts once. */
    public long rows() {
      return rows;
    }

    /** The time in it, with its waits for reads, and without the time in other steps. */
    public long nanos() {
      return nanos;
    }

    public long rowsRead() {
      return rowsRead;
    }

    /** The counts about reads, by the names that clients see. Empty if it read nothing. */
    public Map<String, Object> reading() {
      return reads == 0
          ? Map.of()
          : Map.of(
              "Reads", reads,
              "VerticesAsked", verticesAsked,
              "RowsRead", rowsRead,
              "NodesAsked", nodesAsked,
              "ColdReads", coldReads);
    }
  }

  private final IdentityHashMap<Step, Counts> byStep = new IdentityHashMap<>();
  private final StagePlans stagePlans = new StagePlans();
  private final Graph graph;
  private final Counts ofResults = new Counts();
  private Counts current = ofResults;
  private long sinceNanos;
  private boolean inOneStep;

  public Profile(Graph graph) {
    this.graph = graph;
    this.sinceNanos = graph.nowNanos();
  }

  /** Those of handing rows to the client, and of whatever else is no step's. */
  public Counts ofResults() {
    switchTo(current);
    return ofResults;
  }

  /** Times would tell a limited user of what is hidden, as counts of reads would. */
  public boolean showsTimes() {
    return !graph.visibility().hidesAnything();
  }

  public Counts of(Step step) {
    return byStep.computeIfAbsent(step, _ -> new Counts());
  }

  /** Notes a plan that a stage is about to run. Plans that look the same share their counts. */
  public static void noteRunning(
      Execution execution, Replanned stage, Pipeline plan, Map<Step, List<Pipeline>> subqueries) {
    Profile profile = execution.profile();
    if (profile != null) {
      profile.stagePlans.add(
          stage,
          plan,
          subqueries,
          (step, earlier) -> profile.byStep.put(step, profile.of(earlier)));
    }
  }

  /** Runs steps that the plan does not show. What they do counts for the step that is running. */
  public static void asOneStep(Execution execution, Runnable steps) {
    Profile profile = execution.profile();
    if (profile == null || profile.inOneStep) {
      steps.run();
      return;
    }
    profile.inOneStep = true;
    try {
      steps.run();
    } finally {
      profile.inOneStep = false;
    }
  }

  /** The different plans that a stage ran. */
  public List<Pipeline> plansOf(Replanned stage) {
    return stagePlans.of(stage);
  }

  /** The pipelines within the expressions of a step of one of those. */
  public List<Pipeline> subqueriesOf(Step step) {
    return stagePlans.subqueriesOf(step);
  }

  Sink open(Step step, UnaryOperator<Sink> open, Sink next) {
    if (inOneStep) {
      return open.apply(next);
    }
    Counts counts = of(step);
    Sink counting =
        new Sink() {
          @Override
          public boolean accept(Batch batch) {
            counts.rows += batch.size();
            return next.accept(batch);
          }

          @Override
          public void finish() {
            next.finish();
          }
        };
    return chargedTo(counts, open.apply(counting));
  }

  /** For tasks that take turns. One that starts finds the step that is running now. */
  Runnable keepingEachTasksStep(Runnable passTurn) {
    Counts shared = current;
    return () -> {
      Counts own = current;
      switchTo(shared);
      passTurn.run();
      switchTo(own);
    };
  }

  Sink returningToCaller(Sink output) {
    return chargedTo(current, output);
  }

  Read watch(Read read, ReadInput input) {
    Counts counts = current;
    counts.reads++;
    counts.verticesAsked += input.size();
    return new Read() {
      @Override
      public @Nullable Rows next() {
        return counted(read.next());
      }

      @Override
      public @Nullable Rows nextOrEmpty() {
        return counted(read.nextOrEmpty());
      }

      private @Nullable Rows counted(@Nullable Rows rows) {
        counts.rowsRead += rows == null ? 0 : rows.size();
        return rows;
      }

      @Override
      public void close() {
        counts.nodesAsked += read.nodesAsked();
        counts.coldReads += read.coldReads();
        read.close();
      }
    };
  }

  private void switchTo(Counts next) {
    long nowNanos = graph.nowNanos();
    current.nanos += nowNanos - sinceNanos;
    sinceNanos = nowNanos;
    current = next;
  }

  private Sink chargedTo(Counts counts, Sink sink) {
    return new Sink() {
      @Override
      public boolean accept(Batch batch) {
        Counts caller = current;
        switchTo(counts);
        try {
          return sink.accept(batch);
        } finally {
          switchTo(caller);
        }
      }

      @Override
      public void finish() {
        Counts caller = current;
        switchTo(counts);
        sink.finish();
        switchTo(caller);
      }
    };
  }
}
