package keystone.sim.check;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keystone.directory.state.DirectoryState;
import keystone.node.StorageNode;
import keystone.runtime.ActiveLevel;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.wire.Message;
import keystone.wire.directory.ClusterImage;
import keystone.wire.storage.Append;
import keystone.wire.storage.Relayed;

/**
 * Sees every message and every committed entry of the directory's log, and checks the invariants.
 */
public final class Observer {
  private DirectoryState truth = new DirectoryState();
  private final CommitOrder order = new CommitOrder();
  private final PreparedBeforeCommit preparedFirst = new PreparedBeforeCommit();
  private final SoundFences fences = new SoundFences();
  private final SoundPlacements placements = new SoundPlacements();
  private final RunningNodes nodes = new RunningNodes();
  private final CompleteCopies completeCopies = new CompleteCopies(nodes);
  private final DurableBeforeAnswer durableFirst = new DurableBeforeAnswer(nodes);
  private final SoundLogs logs = new SoundLogs(nodes);
  private Supplier<List<String>> objects = List::of;
  private Supplier<Stream<ActiveLevel>> levels = Stream::empty;
  private final SoundHistory history = new SoundHistory();
  private boolean checks = true;

  /** Makes one that only follows the log, since the checks are too slow for a wide cluster. */
  public static Observer withoutChecks() {
    Observer observer = new Observer();
    observer.checks = false;
    return observer;
  }

  /** Gives what puts it back to now, along with its cluster. It must be one without checks. */
  public Runnable snapshot() {
    byte[] saved = truth.snapshot();
    return () -> truth = DirectoryState.restore(saved);
  }

  /** Is told of each storage process, so that invariants can look inside. */
  public void started(SimProcess process, StorageNode node, SimDisk disk) {
    nodes.started(process, node, disk);
    if (checks) {
      node.replicas().agendas().checkSleepers();
    }
  }

  /** Sets where to list the blob store's objects. */
  public void watchObjects(Supplier<List<String>> names) {
    objects = names;
  }

  /** Sets where to find the format level of each running process. */
  public void watchLevels(Supplier<Stream<ActiveLevel>> running) {
    levels = running;
  }

  /** The version of the latest committed entry. Whatever begins now must read at or after it. */
  public long version() {
    return truth.version();
  }

  public void onSend(Message sent) {
    Message message = sent instanceof Relayed relayed ? relayed.message() : sent;
    completeCopies.onSend(message);
    durableFirst.onSend(message, truth);
    logs.onSend(message);
    if (message instanceof Append) {
      logs.check(truth.image(), objects);
    }
    order.onSend(message);
    fences.onSend(message);
    preparedFirst.onSend(message);
    history.onSend(message);
  }

  /** Call it before any member applies an entry. Only the first call for each version counts. */
  public void onEntry(long version, byte[] entry) {
    if (version > truth.version()) {
      ClusterImage before = truth.image();
      truth.apply(version, entry);
      if (!checks) {
        return;
      }
      logs.onEntry(truth);
      history.onEntry(truth);
      SoundLevels.check(truth, levels.get());
      completeCopies.onEntry(before, truth);
      order.onCatalog(before.catalog(), truth.image().catalog());
      fences.onEntry(
          before.catalog(), truth.image().catalog(), truth.sessions().decisions()::commitVersion);
      placements.onEntry(truth.image());
      order.onEntry(truth.sessions().decisions()::commitVersion);
      preparedFirst.onEntry(truth.sessions().decisions()::commitVersion);
    }
  }

  /** The cluster as of the latest committed entry, whatever any member believes. */
  public ClusterImage image() {
    return truth.image();
  }

  public SoundHistory history() {
    return history;
  }

  public List<CommitOrder.Commit> commits() {
    return order.commits();
  }
}
