package keystone.directory.leader;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import keystone.directory.state.DirectoryState;
import keystone.runtime.Loop;

/**
 * Times the oldest change that the archive lacks. Every member does, so that an election does not
 * start the count again.
 */
public final class ArchiveLag {
  /** Notes are this share of the lag apart, so that a long one takes few. */
  private static final int NOTES_A_LAG = 64;

  private record Note(long changedAt, long seenAtNanos) {}

  private final Loop loop;
  private final ArrayDeque<Note> unarchived = new ArrayDeque<>();

  public ArchiveLag(Loop loop) {
    this.loop = loop;
  }

  /** Call it after each entry. */
  public void follow(DirectoryState state) {
    follow(state.history().bounds(state.version()).frontier(), state.changedAt());
  }

  void follow(long frontier, long changedAt) {
    while (!unarchived.isEmpty() && unarchived.getFirst().changedAt <= frontier) {
      unarchived.removeFirst();
    }
    if (changedAt > frontier
        && (unarchived.isEmpty()
            || ageNanos(unarchived.getLast()) > ageNanos(unarchived.getFirst()) / NOTES_A_LAG)) {
      unarchived.add(new Note(changedAt, loop.nowNanos()));
    }
  }

  /** What operators are told of an archive that is a minute behind. */
  Optional<String> stalled() {
    Duration behind = Duration.ofNanos(unarchived.isEmpty() ? 0 : ageNanos(unarchived.getFirst()));
    return behind.toMinutes() == 0
        ? Optional.empty()
        : Optional.of(
            "The archive lacks the writes of the last "
                + behind.toSeconds()
                + " s. It needs every partition, and the bucket");
  }

  private long ageNanos(Note note) {
    return loop.nowNanos() - note.seenAtNanos;
  }
}
