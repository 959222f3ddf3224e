package keystone.query.graph;

import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.access.Action;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.io.Level;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.value.EdgeIds;
import keystone.query.result.UnknownName;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's view of the database. The proxy implements it.
 *
 * <p>Only the fiber that runs the statement calls it. Any method may block, and may throw {@link
 * KeystoneException}, which ends the statement.
 */
public interface Graph {

  /** A vertex with more edge halves is never deleted in one transaction, if it can be staged. */
  int MOST_HALVES_AT_ONCE = 100_000;

  /** The schema as of the transaction's version, or later once tokens have been created. */
  Catalog catalog();

  /**
   * The catalog as the transaction's own changes of the schema and of expiry would leave it. It has
   * no version of its own, and its new indexes and constraints are not built, so nothing is planned
   * under it.
   */
  default Catalog draftCatalog() {
    return catalog();
  }

  /** Whether the cluster has reached a level of formats. */
  default boolean isAt(Level level) {
    return true;
  }

  /** Whether the transaction has raised a cutoff of expiry. */
  default boolean hasOwnCutoffs() {
    return false;
  }

  /**
   * Starts a read and returns without waiting, so that several can be in flight at once. The read
   * sees the transaction's version with {@link #writes()}, as they are now, laid over it. The input
   * of a fetch or an expand is never empty, and is not changed afterwards.
   */
  Read open(ReadSpec spec, ReadInput input);

  /**
   * As {@link #open}, with a guess for a read that {@link ReadSpec#testsOnlyExistence}. The graph
   * may give the guess as its answer, if it runs the statement again should that prove wrong.
   */
  default Read open(ReadSpec spec, ReadInput input, Guess guess) {
    return open(spec, input);
  }

  /**
   * As {@link #open}, but with what is hidden from the user. It is for the checks that keep the
   * graph sound, and its rows must not reach the user.
   */
  default Read openUnfiltered(ReadSpec spec, ReadInput input, Guess guess) {
    return open(spec, input, guess);
  }

  /**
   * As {@link #openUnfiltered}, for a constraint's entries that only tell where to look for a
   * scan's answer. Nothing but that answer may depend on them.
   */
  default Read openEntriesFor(ReadSpec scan, ReadSpec spec, ReadInput input, Guess guess) {
    return openUnfiltered(spec, input, guess);
  }

  /** Tells rights and the audit of a scan that is answered without being opened. */
  default void noteScan(ReadSpec scan) {}

  /** The same for the labels that a statement matches, and the names in it that nothing has. */
  default void noteNamed(BitSet labels, List<UnknownName> unknown) {}

  /** What the user may see now. {@link #open} leaves out the rest. */
  default Visibility visibility() {
    return Visibility.ALL;
  }

  /** Throws unless the user has a privilege. */
  default void require(Action action) {}

  default WriteGuard writeGuard() {
    return WriteGuard.NONE;
  }

  /** The transaction's buffered changes. The same object for all of its statements. */
  WriteSet writes();

  /**
   * Whether the run will be kept for a later version if all that it has read is the same there
   * (I5). It then does well to read no more, and no sooner, than it needs.
   */
  default boolean mayMove() {
    return false;
  }

  /** Whether a later statement may yet give an element what a constraint requires. */
  default boolean mayRunMoreStatements() {
    return false;
  }

  /** What to throw for a write that breaks a constraint, whose build may yet fail (U2). */
  default KeystoneException refusalBy(Unique constraint, KeystoneException violation) {
    return violation;
  }

  /** An id for a new edge, or a key for a new vertex, that was never given out before. */
  long newId();

  /**
   * It knows of every number that {@link #newId} has given, which {@link #catalog} may not (W31).
   */
  EdgeIds edgeIds();

  /** The same object for all of the transaction's statements. */
  SeenEdges seenEdges();

  /** Returns once {@link #catalog()} has a token for each of these names. */
  void createTokens(List<String> labels, List<String> types, List<String> properties);

  /** The same for property names that are the keys of a map, which have a lower limit. */
  default void createTokensForKeys(List<String> keys) {
    createTokens(List.of(), List.of(), keys);
  }

  /** The same for {@link LabelMarks#CREATION_STAMP}, which is the database's and no team's. */
  default void createStampToken() {
    createTokens(List.of(), List.of(), List.of(LabelMarks.CREATION_STAMP));
  }

  /**
   * Called between batches and within long loops. Throws if the statement was cancelled or is past
   * its deadline, and may let other fibers run.
   */
  void checkpoint();

  /**
   * Takes memory from the budget, or gives it back if negative, and throws if there is none. A
   * statement charges in large steps, and has given everything back when it ends.
   */
  void charge(long bytes);

  /** The most that the transaction may hold. */
  long memoryLimitBytes();

  /** When the transaction began. A replay gives the same answer. */
  Instant transactionTime();

  /** The time to report for work that has taken so long. A replay gives the same answer. */
  default long reportedMillis(Duration taken) {
    return taken.toMillis();
  }

  /** When the running statement began. A replay gives the same answer. */
  Instant statementTime();

  Instant realTime();

  /** A clock for lengths of time, which never goes back. */
  long nowNanos();

  /** The source of {@code rand()} and {@code randomUUID()}. A replay gives the same sequence. */
  RandomGenerator random();

  /** Whether a vertex with this many edge halves must be left to {@link #deleteInStages}. */
  default boolean needsStages(VertexId vertex, long halves) {
    return halves > MOST_HALVES_AT_ONCE;
  }

  /**
   * Deletes a vertex that has too many edges for one transaction, and those edges, once the
   * statement has committed. The statement must write nothing but such deletes.
   */
  default void deleteInStages(VertexId vertex) {
    throw KeystoneException.unsupported("Deleting a vertex with this many edges");
  }

  /**
   * The draft catalog under which the client was told that the statement had succeeded. Null unless
   * it is being run again.
   */
  default @Nullable Catalog answeredUnder() {
    return null;
  }

  default Batches batches() {
    throw new KeystoneException(
        ErrorCode.NOT_AUTO_COMMIT,
        "A statement with CALL { } IN TRANSACTIONS or apoc.periodic.iterate can only run in an auto-commit transaction");
  }

  default Management management() {
    throw KeystoneException.unsupported("Managing the database here");
  }

  /** Gives the vertex that has a hashed id, if one of the user's projected graphs knows it. */
  default LongFunction<@Nullable VertexId> projectedIds() {
    return management().projectedGraphs()::vertexWithId;
  }

  /** The name that the client signed in with. Empty if there are no users. */
  default String userName() {
    return "";
  }

  /** That user's roles, but for the one that everyone has. */
  default List<String> userRoles() {
    return List.of();
  }
}
