package keystone.bulk.table;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import keystone.bulk.crew.Crew;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** Counts the rows that are wrong in some way, and keeps the first ones. Any thread may call. */
public final class Problems {
  private static final int MAX_LISTED = 1000;

  private record Problem(String file, long line, String text) {
    static Problem read(ByteReader in) {
      return new Problem(in.readString(), in.readVarLong(), in.readString());
    }

    void write(ByteWriter out) {
      out.writeString(file);
      out.writeVarLong(line);
      out.writeString(text);
    }
  }

  private final TreeSet<Problem> first =
      new TreeSet<>(
          Comparator.comparing(Problem::file)
              .thenComparingLong(Problem::line)
              .thenComparing(Problem::text));
  private long count;

  /** What messages call a column: its heading or, if it has none, its number. */
  public static String columnName(List<String> header, int column) {
    boolean named = column < header.size() && !header.get(column).isEmpty();
    return named ? header.get(column) : Integer.toString(column + 1);
  }

  public void add(String file, long line, String column, String message) {
    keep(new Problem(file, line, ", column " + column + ": " + message));
  }

  public synchronized long count() {
    return count;
  }

  /** Whether more problems would only be counted. */
  public boolean isFull() {
    return count() >= MAX_LISTED;
  }

  /** One line for each problem that was kept, in the order of the files' lines. */
  public synchronized List<String> lines() {
    List<String> lines = new ArrayList<>();
    first.forEach(problem -> lines.add(problem.file + ", line " + problem.line + problem.text));
    if (count > lines.size()) {
      lines.add("... and " + (count - lines.size()) + " more");
    }
    return lines;
  }

  /** Adds the problems of the crew's other members. Each must call, once. */
  public synchronized Problems pool(Crew crew) {
    crew.pool(
        out -> {
          out.writeVarLong(count - first.size());
          out.writeList(first, Problem::write);
        },
        in -> {
          count += in.readVarLong();
          in.readList(Problem::read).forEach(this::keep);
        });
    return this;
  }

  /** The others must have no more callers. */
  public synchronized void addAll(Problems others) {
    count += others.count - others.first.size();
    others.first.forEach(this::keep);
  }

  /** Fails if there is any problem, listing them above the conclusion. Pool them first. */
  public void throwIfAny(String conclusion) {
    if (count() > 0) {
      throw new BadRows(String.join("\n", lines()) + "\n" + conclusion);
    }
  }

  private synchronized void keep(Problem problem) {
    count++;
    first.add(problem);
    if (first.size() > MAX_LISTED) {
      first.pollLast();
    }
  }
}
