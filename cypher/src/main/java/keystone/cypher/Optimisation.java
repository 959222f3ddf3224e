package keystone.cypher;

import java.util.EnumSet;
import java.util.Set;

/**
 * The ways in which a plan may differ from the plainest one. None may change an answer, and {@code
 * CYPHER disable=name} or {@code disable=all} turns them off so that this can be tested.
 *
 * <p>That switch gains a second opinion on an answer, and no speed. It is off because plain plans
 * are slower, by an amount that was not measured. Use it in tests, or to see whether a suspect
 * answer comes from an optimisation. See journal/cypher-front-end.md.
 */
public enum Optimisation {
  /** Finding a vertex by its key, or a vertex or an edge by its id, and not by a scan. */
  KEY_LOOKUPS,
  /** Taking an edge as the proof that a vertex named by its key exists. */
  PRESUMED_EXISTENCE,
  /** Having storage nodes test properties. */
  PUSHED_FILTERS,
  /** Applying a predicate as soon as its variables are bound, and not to whole matches. */
  EARLY_PREDICATES,
  /** Adding the list of values that a property must be in, whichever side of an OR holds. */
  IMPLIED_LISTS,
  /** Planning neighbouring MATCH or CREATE clauses as one. */
  JOINED_CLAUSES,
  /** Starting from a scan of edges, or from one scan for each label. */
  NARROW_SCANS,
  /** Not comparing edges that a WHERE puts in a strict order. */
  ORDERED_EDGES,
  /** Testing {@code all} and {@code none} over a path at each step. */
  STEPWISE_CONDITIONS,
  /** Finding paths between bound ends where two searches meet, and not from one end alone. */
  MEETING_SEARCHES,
  /** Following a bound list of edges, and not comparing each path with it. */
  BOUND_PATHS,
  /** Reading only the properties that are used, with the step that binds their owner. */
  TRACED_PROPERTIES,
  /** Fetching what is only returned after an ORDER BY with a LIMIT has chosen its rows. */
  LATE_PROPERTIES,
  /** Giving a vertex the value that nearly all have, unless a filter says that it may differ. */
  COMMON_VALUES,
  /** Merging or dropping rows that later steps cannot tell apart. */
  MERGED_ROWS,
  /** Reading only the rows that a LIMIT or an EXISTS needs. */
  PUSHED_LIMITS,
  /** Evaluating a constant expression once, and hashing a constant list. */
  CONSTANTS,
  /** Running SET, MERGE, FOREACH and a writing CALL for many rows at once. */
  BATCHED_WRITES;

  /** Those that a value of the option names, in any letter case. Empty if it names none. */
  public static Set<Optimisation> named(String name) {
    Set<Optimisation> named = EnumSet.allOf(Optimisation.class);
    named.removeIf(each -> !name.equalsIgnoreCase("all") && !name.equalsIgnoreCase(each.name()));
    return named;
  }
}
