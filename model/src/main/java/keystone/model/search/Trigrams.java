package keystone.model.search;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A TEXT index's terms: every three UTF-16 units in a row, high byte first, of the string with one
 * zero before it and two after. So each unit starts a term, and a shorter part is a term's prefix.
 */
public final class Trigrams implements TermScheme {
  private static final int UNITS = 3;
  private static final String EDGE = "\0";

  /** A longer part is sought by so many of its terms, evenly spread. More rule out little more. */
  private static final int MOST_SOUGHT = 16;

  @Override
  public boolean covers(@Nullable Object value) {
    return value instanceof String;
  }

  @Override
  public void forEachTerm(Object value, Sink sink) {
    String padded = EDGE + value + EDGE + EDGE;
    byte[] term = new byte[2 * UNITS];
    for (int at = 0; at + UNITS <= padded.length(); at++) {
      sink.accept(copy(padded, at, term), term.length);
    }
  }

  public static TermQuery startingWith(String start) {
    return containing(EDGE + start);
  }

  public static TermQuery endingWith(String end) {
    return containing(end + EDGE);
  }

  public static TermQuery equalTo(String text) {
    return containing(EDGE + text + EDGE);
  }

  public static TermQuery containing(String part) {
    if (part.length() < UNITS) {
      return part.isEmpty()
          ? TermQuery.all()
          : new TermQuery.Has(0, new TermSet.Prefix(copy(part, 0, new byte[2 * part.length()])));
    }
    long last = (long) part.length() - UNITS;
    return new TermQuery.AllOf(
        IntStream.range(0, MOST_SOUGHT)
            .map(i -> (int) (last * i / (MOST_SOUGHT - 1)))
            .distinct()
            .<TermQuery>mapToObj(
                at -> new TermQuery.Has(0, new TermSet.Exact(copy(part, at, new byte[2 * UNITS]))))
            .toList());
  }

  private static byte[] copy(String text, int from, byte[] term) {
    for (int i = 0; i < term.length; i += 2) {
      char unit = text.charAt(from + i / 2);
      term[i] = (byte) (unit >> Byte.SIZE);
      term[i + 1] = (byte) unit;
    }
    return term;
  }
}
