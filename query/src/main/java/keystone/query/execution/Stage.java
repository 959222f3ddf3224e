package keystone.query.execution;

import java.util.BitSet;
import java.util.List;
import keystone.query.batch.Batch;

/**
 * Clauses that run in another transaction than those before them: a CALL in batches, or all that
 * follows it. A plan holds only for the catalog that it was made under, so a stage has plans of its
 * own, and each transaction runs the one for its catalog.
 *
 * <p>Its input has a slot for each variable that it was planned with, from 0, and its output one
 * for each of its columns.
 */
public interface Stage extends Replanned {

  /** The slots of its input that it reads. */
  BitSet needs();

  /** What its pages need of that input. */
  Demand.Paging paging();

  /** Runs in the current transaction, over all of these rows as one stream. */
  void run(Execution execution, List<Batch> input, Sink output);
}
