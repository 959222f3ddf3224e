package keystone.bench.check;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import keystone.bench.workload.Operation;
import keystone.bench.workload.Schedule;

/**
 * The writes that earlier invocations sent to a database that is still running, without which its
 * answers could not be checked.
 *
 * <p>Format: a line of text (as {@link DataOutputStream#writeUTF}) with the format's version and
 * the graph's specification. Then, for each write, its operation's ordinal (1 byte), when it was
 * sent and acknowledged, and four arguments (8 bytes each, big-endian). The times are nanoseconds
 * on the file's own clock, by which each invocation comes after the one before.
 */
public final class WriteFile {
  private static final String FORMAT = "keystone-bench-writes 2 ";

  /** Where the file's clock starts on any process's own: before anything that it does. */
  private static final long LONG_AGO_NANOS = Long.MIN_VALUE / 2;

  private final Path path;
  private long offsetNanos;

  public WriteFile(Path path) {
    this.path = path;
  }

  /** Gives the file's writes to the model and counts them. A missing file is made, empty. */
  public long replayInto(Model model) throws IOException {
    String header = FORMAT + model.graph.spec();
    if (!Files.exists(path)) {
      try (var out = new DataOutputStream(Files.newOutputStream(path, CREATE_NEW))) {
        out.writeUTF(header);
      }
    }
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      String found = in.readUTF();
      if (!found.equals(header)) {
        throw new IOException(path + " is for \"" + found + "\", not \"" + header + "\"");
      }
      long count = 0;
      long latestNanos = Long.MIN_VALUE;
      long[] arguments = new long[Operation.MAX_PARAMETERS];
      for (int ordinal = in.read(); ordinal >= 0; ordinal = in.read(), count++) {
        Span span = new Span(in.readLong(), in.readLong());
        latestNanos =
            Math.max(
                latestNanos, span.doneNanos() == Span.NEVER ? span.sentNanos() : span.doneNanos());
        for (int i = 0; i < arguments.length; i++) {
          arguments[i] = in.readLong();
        }
        model.apply(Operation.ALL.get(ordinal), arguments, span.shifted(LONG_AGO_NANOS));
      }
      offsetNanos = (count == 0 ? 0 : latestNanos) - System.nanoTime();
      return count;
    } catch (EOFException e) {
      throw new IOException(path + " is cut short, or is not a file of writes", e);
    }
  }

  public void append(List<Schedule> run) throws IOException {
    append(run, 0);
  }

  /** The same for another machine's writes, whose times may be off by so much either way. */
  public void append(List<Schedule> run, long slackNanos) throws IOException {
    try (var out =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path, APPEND)))) {
      Model.<IOException>forEachPossibleWrite(
          run,
          (operation, arguments, span) -> {
            out.writeByte(operation.ordinal());
            Span filed = span.widened(slackNanos).shifted(offsetNanos);
            out.writeLong(filed.sentNanos());
            out.writeLong(filed.doneNanos());
            for (long argument : arguments) {
              out.writeLong(argument);
            }
          });
    }
  }
}
