package keystone.directory.raft;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import keystone.runtime.Loop;

/**
 * Lets a message of JRaft's leave once the term in which it was made is stored, so that no other
 * member counts on a term that this one could forget. Use it on the loop.
 */
final class TermGate implements Executor {
  /** Raft survives the loss of any message, so a disk that hangs costs no more memory than this. */
  private static final int MAX_HELD = 1_024;

  private record Held(long term, Runnable send) {}

  private final TermFile file;
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  TermGate(Loop loop, TermFile file) {
    this.file = file;
    file.onStored(() -> loop.execute(this::release));
  }

  @Override
  public void execute(Runnable send) {
    long term = file.getTerm();
    if (held.isEmpty() && term <= file.storedTerm()) {
      send.run();
    } else if (held.size() < MAX_HELD) {
      held.add(new Held(term, send));
    }
  }

  private void release() {
    while (!held.isEmpty() && held.peek().term <= file.storedTerm()) {
      held.remove().send.run();
    }
  }
}
