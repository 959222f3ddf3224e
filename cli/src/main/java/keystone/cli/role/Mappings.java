package keystone.cli.role;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads Linux's list of a process's memory, {@code /proc/PID/smaps}. */
final class Mappings {
  private static final Pattern HEAD = Pattern.compile("([0-9a-f]+)-([0-9a-f]+) ");

  private Mappings() {}

  record Range(long from, long to) {
    /** From a match whose two groups are hexadecimal addresses. */
    static Range of(Matcher match) {
      return new Range(
          Long.parseUnsignedLong(match.group(1), 16), Long.parseUnsignedLong(match.group(2), 16));
    }
  }

  /** The writable data that has asked for huge pages, apart from the heap. */
  static List<Range> hugeBeside(Range heap, List<String> lines) {
    List<Range> found = new ArrayList<>();
    Range current = heap;
    for (String line : lines) {
      Matcher head = HEAD.matcher(line);
      if (head.lookingAt()) {
        current = Range.of(head);
      } else if (line.startsWith("VmFlags:")
          && line.contains(" wr")
          && line.contains(" hg")
          && (current.to <= heap.from || current.from >= heap.to)) {
        found.add(current);
      }
    }
    return found;
  }
}
