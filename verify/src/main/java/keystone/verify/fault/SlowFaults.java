package keystone.verify.fault;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import keystone.faults.Agents;
import keystone.faults.Slowdown;
import keystone.verify.fault.Status.Member;
import keystone.verify.record.Recorder;

/**
 * The slow faults of one round. A member that has ended by itself is left to the round to report.
 */
final class SlowFaults {
  private final Recorder recorder;
  private final List<Closeable> inForce = new ArrayList<>();

  SlowFaults(Recorder recorder) {
    this.recorder = recorder;
  }

  void slow(Member member, Slowdown slowdown) throws IOException {
    Optional<ProcessHandle> process = ProcessHandle.of(member.pid());
    if (process.isPresent()) {
      recorder.note(slowdown.name().toLowerCase(Locale.ROOT) + " " + member.name());
      inForce.add(slowdown.inflict(process.get()));
    }
  }

  void cut(Member from, Member to) throws IOException {
    Optional<ProcessHandle> sender = ProcessHandle.of(from.pid());
    Optional<ProcessHandle> receiver = ProcessHandle.of(to.pid());
    if (sender.isPresent() && receiver.isPresent()) {
      recorder.note("cut " + from.name() + " from " + to.name());
      inForce.add(Agents.cut(sender.get(), receiver.get()));
    }
  }

  /** No member may be paused. */
  void end() throws IOException {
    while (!inForce.isEmpty()) {
      inForce.removeLast().close();
    }
  }
}
