package keystone.directory.leader;

import java.time.Duration;
import java.util.ArrayDeque;
import keystone.runtime.Loop;

/** Times how far one rising version is behind another. */
final class Backlog {
  /** Notes are this share of the lag apart, so that a long one takes few. */
  private static final int NOTES_A_LAG = 64;

  /** The versions after the note before and up to this one, timed by the first of them. */
  private record Note(long version, long seenAtNanos) {}

  private final Loop loop;
  private final ArrayDeque<Note> unreached = new ArrayDeque<>();

  Backlog(Loop loop) {
    this.loop = loop;
  }

  void follow(long reached, long due) {
    while (!unreached.isEmpty() && unreached.getFirst().version <= reached) {
      unreached.removeFirst();
    }
    if (due <= reached) {
      return;
    }
    if (unreached.isEmpty()
        || ageNanos(unreached.getLast()) > ageNanos(unreached.getFirst()) / NOTES_A_LAG) {
      unreached.add(new Note(due, loop.nowNanos()));
    } else if (due > unreached.getLast().version) {
      unreached.add(new Note(due, unreached.removeLast().seenAtNanos));
    }
  }

  /** At least as long as the oldest version that has not been reached has been due. */
  Duration age() {
    return Duration.ofNanos(unreached.isEmpty() ? 0 : ageNanos(unreached.getFirst()));
  }

  private long ageNanos(Note note) {
    return loop.nowNanos() - note.seenAtNanos;
  }
}
