package keystone.model.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * How far a constraint's build or clean-up has come in each hundredth of the partitions (U5).
 *
 * @param marks for each slice, one of the constants, or the session that is at work on it
 */
public record Slices(List<Long> marks) {
  public static final int COUNT = 100;

  public static final long FREE = 0;
  public static final long DONE = -1;

  /** A proxy found the constraint broken there, and left it to the one whose client waits. */
  public static final long REFERRED = -2;

  public static final Slices UNTOUCHED = doneBefore(0);

  public static final Slices ALL_DONE = doneBefore(COUNT);

  public static Slices doneBefore(int end) {
    return new Slices(
        IntStream.range(0, COUNT).mapToObj(slice -> slice < end ? DONE : FREE).toList());
  }

  public int percent() {
    return Collections.frequency(marks, DONE);
  }

  /** These, with the marks of a range changed. */
  public Slices with(int from, int to, LongUnaryOperator change) {
    List<Long> changed = new ArrayList<>(marks);
    changed.subList(from, to).replaceAll(change::applyAsLong);
    return changed.equals(marks) ? this : new Slices(List.copyOf(changed));
  }

  /** These, with the slices of some sessions free again. */
  public Slices leftBy(LongPredicate sessions) {
    return with(0, COUNT, mark -> mark > FREE && sessions.test(mark) ? FREE : mark);
  }

  static Slices read(ByteReader in) {
    List<Long> marks = in.readList(ByteReader::readSignedVarLong);
    return marks.isEmpty() ? UNTOUCHED : new Slices(List.copyOf(marks));
  }

  void write(ByteWriter out) {
    out.writeList(equals(UNTOUCHED) ? List.of() : marks, (mark, to) -> to.writeSignedVarLong(mark));
  }
}
