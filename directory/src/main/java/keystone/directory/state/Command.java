package keystone.directory.state;

import java.util.List;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Registration;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.Slowness;
import keystone.wire.directory.UploadBarrier;
import keystone.wire.history.HistoryCommand;
import org.jspecify.annotations.Nullable;

/**
 * One step of a log entry. The leader proposes commands from a state that may be stale by the time
 * they are applied, and may propose one twice, so each carries what it needs to be checked again.
 */
public sealed interface Command {
  /** Fixes the cluster's identity, shape and first format level, unless that has been done. */
  record Found(long clusterId, int partitions, int expectedNodes, int level) implements Command {}

  /** Raises the active format level, if every node and live session supports it (V4). */
  record RaiseLevel(int level) implements Command {}

  /** Puts one zone's nodes in maintenance, and takes all others out. Null names none (V7). */
  record Maintain(@Nullable String zone) implements Command {}

  /** Records where the directory's members run now. */
  record Locate(List<Address> members) implements Command {}

  record TakeBucket(int ownerEpoch, long token) implements Command {}

  /** Opens a leader's first entry, so that histories which have parted can be told apart (T8). */
  record TakeOffice(long office) implements Command {}

  /** Sets the secret that hashed ids are keyed by, unless there is one. */
  record KeyIds(long secret) implements Command {}

  /** Sets the image's secret, unless there is one. It needs the third format level. */
  record SetSecret(long secret) implements Command {}

  record Register(Registration registration) implements Command {}

  /** Records how far storage processes have written their logs. */
  record NoteLogPositions(LogEnds positions) implements Command {}

  /** Replaces the list of the cluster's newest objects. */
  record NoteNewestObjects(List<NotedObject> objects) implements Command {}

  /** The same from format level 3, with only the difference. */
  record ReviseNewestObjects(List<NotedObject> withdrawn, List<NotedObject> added)
      implements Command {}

  /**
   * Makes an upload barrier its endpoint's latest, if it is the next in the bucket's present owner
   * epoch.
   */
  record AddBarrier(UploadBarrier barrier) implements Command {}

  /**
   * Marks processes dead, by incarnation, and then fails over every partition that has dead
   * members. One command covers all that died together, so that none of them is handed the others'
   * partitions.
   */
  record Suspect(int[] incarnations) implements Command {}

  /** A suspected process has been heard again. */
  record Revive(int node, int incarnation) implements Command {}

  /** Benches a process, or says again why it is benched; or lets it return, for no slowness. */
  record Bench(int node, int incarnation, Slowness slowness) implements Command {}

  /** A storage node's request, applied only if the epoch that it names is still current. */
  record Change(PartitionRequest request) implements Command {}

  /** Puts restarted copies in place of their nodes' old ids, with the first as primary. */
  record Recover(int partition, long epoch, List<CopyId> copies) implements Command {}

  /** Places every partition for the first time. */
  record Form(List<List<Integer>> targets) implements Command {}

  /**
   * Sets where a partition ought to be. If it is there already, other copies are dropped and the
   * first target becomes primary.
   *
   * @param anchored whether an operator chose it, so that the balancer leaves it be
   */
  record Retarget(int partition, List<Integer> targets, boolean anchored) implements Command {}

  record SetDraining(int node, boolean draining) implements Command {}

  record SetResident(int partition, boolean resident) implements Command {}

  record SetChurn(double percent) implements Command {}

  record ReleaseAnchors() implements Command {}

  record OpenSession(long nonce, @Nullable Address boltAddress, Levels levels) implements Command {}

  record Work(long session, SessionWork work) implements Command {}

  record ExpireSession(long session) implements Command {}

  /** Every partition has confirmed that it holds nothing pending of this expired session. */
  record RetireSession(long session) implements Command {}

  /** Its silent proxy can no longer come back with its transactions (W18). From level 3. */
  record WriteOffSession(long session) implements Command {}

  /** Moves a type's cutoff, if its retention is due by this time, since 1970 (E2). */
  record MoveCutoff(int type, long nowSeconds) implements Command {}

  /** The same for every type. Only the logs of earlier releases hold it. */
  record MoveCutoffs(long nowSeconds) implements Command {}

  /** Makes the retentions due that are held up by a time after this one. */
  record RestartRetentions(long nowSeconds) implements Command {}

  /** Raises the share of partitions that have built an index. */
  record IndexProgress(int index, int percent) implements Command {}

  /** Has commits list an index's values, and its lookups ask locators (N6). */
  record DeclareSelective(int index) implements Command {}

  /** Changes the checkpoints or the archive, at the time that the leader has added. */
  record ChangeHistory(HistoryCommand command, long timeMillis, long membersSeconds)
      implements Command {}
}
