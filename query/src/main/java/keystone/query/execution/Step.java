package keystone.query.execution;

import java.util.List;
import keystone.query.batch.Batch;
import org.jspecify.annotations.Nullable;

/**
 * One operator of a plan. It is built up while the statement is planned, told once what later steps
 * {@linkplain #require demand} of it, and never changes after that.
 */
public interface Step {
  /** Notes what is needed of its output, and turns that into what it needs of its input. */
  void require(Demand demand);

  /**
   * Starts a run.
   *
   * @param argument the rows that the pipeline is run for, which origins refer to
   */
  Sink open(Execution execution, Batch argument, Sink next);

  /** Whether the demand has left it only to pass its rows on, so that it need not run. */
  default boolean isIdle() {
    return false;
  }

  /** For EXPLAIN. Null for a step that turned out to have nothing to do. */
  @Nullable Description describe();

  /**
   * A step as EXPLAIN shows it.
   *
   * @param inner the pipelines that it runs
   */
  record Description(String operator, String details, List<Pipeline> inner) {
    public Description(String operator, String details) {
      this(operator, details, List.of());
    }
  }
}
