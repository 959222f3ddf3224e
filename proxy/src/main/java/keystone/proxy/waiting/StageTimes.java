package keystone.proxy.waiting;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Arrays;
import keystone.runtime.Durations;
import keystone.runtime.Readings;

/** Lends one loop's transactions their {@link Timeline}s, and sums those up. For that loop only. */
public final class StageTimes {
  /** What a traversal has in all. The time that the client takes does not count. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(50);

  private final ArrayDeque<Timeline> spare = new ArrayDeque<>();
  private final Durations[] byStage = new Durations[Stage.ALL.size()];
  private final Slow slowReads = new Slow("read");
  private final Slow slowWrites = new Slow("write");

  private static final class Slow {
    final String kind;
    final long[] stageNanos = new long[Stage.ALL.size()];
    long count;

    Slow(String kind) {
      this.kind = kind;
    }

    void add(Timeline timeline) {
      count++;
      for (int i = 0; i < stageNanos.length; i++) {
        stageNanos[i] += i == Stage.CLIENT.ordinal() ? 0 : timeline.stageNanos[i];
      }
    }

    void addTo(Readings out) {
      String name = "proxy_slow_" + kind;
      out.counter(name + "s", "Transactions of this kind that took over 50 ms.", (double) count);
      Readings.Metric seconds =
          out.counters(name + "_seconds", "The time of those transactions.", "stage");
      Stage.ALL.forEach(stage -> seconds.add(stage.label(), stageNanos[stage.ordinal()] / 1e9));
    }
  }

  public StageTimes() {
    Arrays.setAll(byStage, _ -> new Durations());
  }

  /** Has a transaction's waits timed from now on. */
  public void begin(Lifeline lifeline) {
    Timeline timeline = spare.isEmpty() ? new Timeline() : spare.pop();
    timeline.clear();
    lifeline.timeline = timeline;
  }

  /**
   * Takes the timeline back. It is good until the next {@link #begin}.
   *
   * @param rest gets the time that was spent in none of the lifeline's waits
   */
  public Timeline end(Lifeline lifeline, Stage rest, long lifeNanos) {
    Timeline timeline = requireNonNull(lifeline.timeline);
    lifeline.timeline = null;
    timeline.end(rest, lifeNanos);
    spare.push(timeline);
    return timeline;
  }

  public void count(Timeline timeline, boolean wrote) {
    long lifeNanos = 0;
    for (int i = 0; i < byStage.length; i++) {
      long nanos = timeline.stageNanos[i];
      if (nanos > 0) {
        byStage[i].record(nanos);
        lifeNanos += nanos;
      }
    }
    if (lifeNanos - timeline.nanos(Stage.CLIENT) > SLOW_NANOS) {
      (wrote ? slowWrites : slowReads).add(timeline);
    }
  }

  public void addTo(Readings out) {
    Readings.Metric stages =
        out.histograms("proxy_stage_seconds", "A transaction's time in a stage, if any.", "stage");
    Stage.ALL.forEach(stage -> stages.add(stage.label(), byStage[stage.ordinal()]));
    slowReads.addTo(out);
    slowWrites.addTo(out);
  }
}
