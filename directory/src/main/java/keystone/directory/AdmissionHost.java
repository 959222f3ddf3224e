package keystone.directory;

import java.util.function.Consumer;
import keystone.directory.admission.Admission;
import keystone.directory.admission.History;
import keystone.directory.admission.StoredLog;
import keystone.directory.consensus.ReplicatedLog;
import keystone.directory.state.DirectoryState;

/** Gives admission its view of a member's log and state. */
record AdmissionHost(ReplicatedLog log, ReplicatedLog.Machine machine, DirectoryCore core)
    implements Admission.Host {
  @Override
  public void store(StoredLog stored, Runnable done) {
    log.store(stored, done);
  }

  @Override
  public void startRaft(StoredLog stored) {
    log.start(machine);
  }

  @Override
  public void stopRaft(Consumer<StoredLog> done) {
    log.stop(done);
  }

  @Override
  public boolean leads() {
    return log.leadingTerm() != 0;
  }

  @Override
  public boolean hasLeader() {
    return core.hasLeader();
  }

  @Override
  public void commitBarrier(Consumer<StoredLog> done) {
    log.append(
        new byte[0],
        committed -> {
          if (committed) {
            done.accept(StoredLog.ofSnapshot(log.applied(), machine.snapshot()));
          }
        });
  }

  @Override
  public History historyOf(StoredLog stored) {
    DirectoryState state = DirectoryState.restore(stored.snapshot());
    log.replay(stored, (entry, version) -> state.apply(version, entry));
    return new History(state);
  }

  @Override
  public History applied() {
    return new History(core.state());
  }
}
