package keystone.store.job;

import java.util.List;

/**
 * A partition may run one job of each kind at a time. Each kind has slots and memory of its own on
 * a node, so that none can hold up another.
 */
public enum JobKind {
  FLUSH("the flush"),
  /** Rewrites segments to be rid of dead or expired rows, or to lay them out anew. */
  PURGE("a purge"),
  /** Joins segments so that reads meet fewer. */
  MERGE("a merge"),
  /** The same, for inputs of over 64 MiB. */
  LARGE_MERGE("a merge"),
  /** Notes the times in segments, and rewrites nothing. */
  SURVEY("a survey of the times"),
  /** Writes index files. It cuts up a segment that is too large for one job, as a large merge. */
  INDEX("an index build");

  /** Those that work on segments alone. One that comes earlier has the first choice of them. */
  public static final List<JobKind> BACKGROUND = List.of(PURGE, LARGE_MERGE, MERGE, SURVEY, INDEX);

  private final String phrase;

  JobKind(String phrase) {
    this.phrase = phrase;
  }

  /** Whether what it rewrites may be cut into several jobs. */
  public boolean takesSteps() {
    return this == PURGE || this == LARGE_MERGE || this == INDEX;
  }

  /** What an operator is told that such a job is. */
  public String of(int partition) {
    return phrase + " of partition " + partition;
  }
}
