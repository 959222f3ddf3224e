package keystone.bench.workload;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * One load thread's requests, drawn before the run, and what became of each. Everything is in
 * arrays that are allocated beforehand, so that the load generator does not pause to collect
 * garbage. One thread owns it at a time.
 *
 * <p>{@code dueNanos} counts from the start of the run. The times of sending and of the reply are
 * {@link System#nanoTime} readings, taken before the first byte left and after the last arrived.
 */
public final class Schedule {
  private static final int ANSWER_WORDS_PER_REQUEST = 5;
  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final Traffic[] STREAMS = Traffic.values();

  private final Operation[] operations;
  private final Traffic[] traffic;
  private final long[] dueNanos;
  private final long[] arguments;
  private final byte[] outcomes;
  private final long[] sentNanos;
  private final long[] doneNanos;
  private final int[] answerStarts;
  private final int[] answerEnds;
  private final LongArrayList answers;
  private final Map<String, Failures> failures = new TreeMap<>();
  private int size;

  /** How often a kind of error came, and the code and message of its first occurrence. */
  public record Failures(long count, String example) {
    public Failures plus(Failures other) {
      return new Failures(count + other.count, example);
    }
  }

  public Schedule(int capacity) {
    this(capacity, capacity * ANSWER_WORDS_PER_REQUEST);
  }

  private Schedule(int capacity, int answerWords) {
    operations = new Operation[capacity];
    traffic = new Traffic[capacity];
    dueNanos = new long[capacity];
    arguments = new long[capacity * Operation.MAX_PARAMETERS];
    outcomes = new byte[capacity];
    sentNanos = new long[capacity];
    doneNanos = new long[capacity];
    answerStarts = new int[capacity];
    answerEnds = new int[capacity];
    answers = new LongArrayList(answerWords);
  }

  /** Appends a request, which must not be due before the last one, and returns its number. */
  public int add(long atNanos, Traffic stream, Operation operation, long... values) {
    operations[size] = operation;
    traffic[size] = stream;
    dueNanos[size] = atNanos;
    System.arraycopy(values, 0, arguments, size * Operation.MAX_PARAMETERS, values.length);
    return size++;
  }

  public int size() {
    return size;
  }

  public boolean isFull() {
    return size == operations.length;
  }

  /** Lowers the rate by a factor from one time on, and forgets what then falls after another. */
  public void stretch(long fromNanos, double factor, long endNanos) {
    for (int request = 0; request < size; request++) {
      if (dueNanos[request] > fromNanos) {
        dueNanos[request] = fromNanos + (long) ((dueNanos[request] - fromNanos) * factor);
      }
      if (dueNanos[request] >= endNanos) {
        truncate(request);
      }
    }
  }

  /** Forgets the requests from this one on, none of which was sent. */
  public void truncate(int request) {
    size = request;
  }

  public Operation operation(int request) {
    return operations[request];
  }

  public Traffic traffic(int request) {
    return traffic[request];
  }

  public long dueNanos(int request) {
    return dueNanos[request];
  }

  public long argument(int request, int parameter) {
    return arguments[request * Operation.MAX_PARAMETERS + parameter];
  }

  public void copyArguments(int request, long[] values) {
    System.arraycopy(arguments, request * Operation.MAX_PARAMETERS, values, 0, values.length);
  }

  public void sent(int request, long nowNanos) {
    sentNanos[request] = nowNanos;
    outcomes[request] = (byte) Outcome.UNKNOWN.ordinal();
  }

  /** Records a whole answer: its rows' values, one row after another. */
  public void answered(int request, long nowNanos, LongList values) {
    doneNanos[request] = nowNanos;
    outcomes[request] = (byte) Outcome.ANSWERED.ordinal();
    answerStarts[request] = answers.size();
    answers.addAll(values);
    answerEnds[request] = answers.size();
  }

  public void failed(int request, long nowNanos, Outcome outcome, String code, String message) {
    doneNanos[request] = nowNanos;
    outcomes[request] = (byte) outcome.ordinal();
    String text = code + ": " + message;
    failures.merge(kindOf(text), new Failures(1, text), Failures::plus);
  }

  /** Leaves out the words that hold a digit, such as ids, addresses and times. */
  private static String kindOf(String text) {
    StringBuilder kind = new StringBuilder(text.length());
    for (String word : text.split(" ", -1)) {
      kind.append(word.chars().anyMatch(Character::isDigit) ? "" : word).append(' ');
    }
    return kind.toString();
  }

  public Outcome outcome(int request) {
    return OUTCOMES[outcomes[request]];
  }

  public long sentNanos(int request) {
    return sentNanos[request];
  }

  public long doneNanos(int request) {
    return doneNanos[request];
  }

  public LongList answer(int request) {
    return answers.subList(answerStarts[request], answerEnds[request]);
  }

  /** The failures so far. They are of one kind if they differ only in numbers. */
  public Map<String, Failures> failures() {
    return failures;
  }

  /** For another load generator, which needs neither answers nor the arguments of reads. */
  public void write(long startNanos, ByteWriter out) {
    out.writeVarInt(size);
    for (int request = 0; request < size; request++) {
      out.writeEnum(operations[request]);
      out.writeEnum(traffic[request]);
      out.writeVarLong(dueNanos[request] - (request == 0 ? 0 : dueNanos[request - 1]));
      out.writeByte(outcomes[request]);
      out.writeSignedVarLong(sentNanos[request] - startNanos - dueNanos[request]);
      out.writeSignedVarLong(doneNanos[request] - sentNanos[request]);
      for (int i = 0; operations[request].writes() && i < Operation.MAX_PARAMETERS; i++) {
        out.writeSignedVarLong(argument(request, i));
      }
    }
    out.writeList(
        failures.entrySet(),
        (failure, to) -> {
          to.writeString(failure.getKey());
          to.writeVarLong(failure.getValue().count);
          to.writeString(failure.getValue().example);
        });
  }

  /** Reads what {@link #write} wrote, onto the clock by which the run began at the given time. */
  public static Schedule read(long startNanos, ByteReader in) {
    int count = in.readCount();
    Schedule schedule = new Schedule(count, 0);
    long due = 0;
    for (int request = 0; request < count; request++) {
      Operation operation = Operation.ALL.get(in.readByte());
      Traffic stream = in.readEnum(STREAMS);
      due += in.readVarLong();
      schedule.add(due, stream, operation);
      schedule.outcomes[request] = (byte) in.readByte();
      schedule.sentNanos[request] = startNanos + due + in.readSignedVarLong();
      schedule.doneNanos[request] = schedule.sentNanos[request] + in.readSignedVarLong();
      for (int i = 0; operation.writes() && i < Operation.MAX_PARAMETERS; i++) {
        schedule.arguments[request * Operation.MAX_PARAMETERS + i] = in.readSignedVarLong();
      }
    }
    for (int left = in.readCount(); left > 0; left--) {
      schedule.failures.put(in.readString(), new Failures(in.readVarLong(), in.readString()));
    }
    return schedule;
  }
}
