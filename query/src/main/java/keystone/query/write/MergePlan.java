package keystone.query.write;

import java.util.List;
import keystone.query.execution.Pipeline;

/**
 * The parts of a MERGE.
 *
 * @param match finds the pattern, and leaves each element in the slot that it has in {@code create}
 * @param byKey whether the pattern is one vertex with nothing but its key
 * @param batching when the only thing that one row can find of another's work is the very pattern
 *     that it would have made itself
 * @param unorderedEnds whether the pattern is one undirected edge between bound vertices
 */
public record MergePlan(
    Pipeline match,
    List<NewElement> create,
    Assignments onCreate,
    Assignments onMatch,
    boolean byKey,
    Batching batching,
    boolean unorderedEnds) {}
