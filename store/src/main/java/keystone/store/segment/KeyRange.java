package keystone.store.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import keystone.model.VertexId;
import keystone.model.read.Filter;
import org.jspecify.annotations.Nullable;

/**
 * Some of a label's keys: a range of the integers and one of the strings, ends included. As in
 * ORDER BY, strings come first, by their UTF-8 bytes.
 */
public final class KeyRange {
  private static final byte[] LEAST_TEXT = {};

  /** No string has this byte. */
  private static final byte[] PAST_TEXTS = {(byte) 0xFF};

  public static final KeyRange ALL =
      new KeyRange(Long.MIN_VALUE, Long.MAX_VALUE, LEAST_TEXT, PAST_TEXTS);

  final long low;
  final long high;
  final byte[] lowText;
  final byte[] highText;

  private KeyRange(long low, long high, byte[] lowText, byte[] highText) {
    this.low = low;
    this.high = high;
    this.lowText = lowText;
    this.highText = highText;
  }

  /** At least the keys that pass a scan's filters. */
  public static KeyRange of(List<Filter> filters) {
    KeyRange range = ALL;
    for (Filter filter : filters) {
      if (filter.property() == Filter.KEY) {
        range =
            switch (filter.comparison()) {
              case GREATER, GREATER_OR_EQUAL -> range.bounded(filter.operand(), true);
              case LESS, LESS_OR_EQUAL -> range.bounded(filter.operand(), false);
              case EQUAL -> range.bounded(filter.operand(), true).bounded(filter.operand(), false);
              case STARTS_WITH -> range.prefixed(filter.operand());
              default -> range;
            };
      }
    }
    return range;
  }

  /** Those from a key on, in an ascending or a descending order. */
  public KeyRange from(VertexId key, boolean descending) {
    String text = key.text();
    if (text == null) {
      return descending
          ? integers(Long.MIN_VALUE, key.key())
          : integers(key.key(), Long.MAX_VALUE).withoutTexts();
    }
    byte[] utf8 = text.getBytes(UTF_8);
    return descending ? texts(LEAST_TEXT, utf8).withoutIntegers() : texts(utf8, PAST_TEXTS);
  }

  public boolean hasIntegers() {
    return low <= high;
  }

  public boolean hasTexts() {
    return Arrays.compareUnsigned(lowText, highText) <= 0;
  }

  /** Negative for a key below the range of its kind, positive for one above, and otherwise 0. */
  public int place(VertexKey vertex) {
    byte[] utf8 = vertex.utf8();
    return utf8 == null ? place(vertex.key()) : place(utf8, 0, utf8.length);
  }

  public int place(long key) {
    return key < low ? -1 : key > high ? 1 : 0;
  }

  public int place(byte[] utf8, int from, int to) {
    if (Arrays.compareUnsigned(utf8, from, to, lowText, 0, lowText.length) < 0) {
      return -1;
    }
    return Arrays.compareUnsigned(utf8, from, to, highText, 0, highText.length) > 0 ? 1 : 0;
  }

  /** A key compares only with its own kind. A float may stand for the integers on either side. */
  private KeyRange bounded(@Nullable Object operand, boolean below) {
    return switch (operand) {
      case Long key -> withoutTexts().integers(below ? key : low, below ? high : key);
      case Double near -> bounded((long) (below ? Math.nextDown(near) : Math.nextUp(near)), below);
      case String text -> {
        byte[] utf8 = text.getBytes(UTF_8);
        yield withoutIntegers().texts(below ? utf8 : lowText, below ? highText : utf8);
      }
      case null, default -> withoutIntegers().withoutTexts();
    };
  }

  private KeyRange prefixed(@Nullable Object operand) {
    if (!(operand instanceof String prefix)) {
      return withoutIntegers().withoutTexts();
    }
    byte[] utf8 = prefix.getBytes(UTF_8);
    byte[] past = Arrays.copyOf(utf8, utf8.length + 1);
    past[utf8.length] = PAST_TEXTS[0];
    return withoutIntegers().texts(utf8, past);
  }

  private KeyRange withoutIntegers() {
    return integers(Long.MAX_VALUE, Long.MIN_VALUE);
  }

  private KeyRange withoutTexts() {
    return texts(PAST_TEXTS, LEAST_TEXT);
  }

  private KeyRange integers(long least, long greatest) {
    return new KeyRange(Math.max(low, least), Math.min(high, greatest), lowText, highText);
  }

  private KeyRange texts(byte[] least, byte[] greatest) {
    return new KeyRange(
        low,
        high,
        Arrays.compareUnsigned(least, lowText) > 0 ? least : lowText,
        Arrays.compareUnsigned(greatest, highText) < 0 ? greatest : highText);
  }
}
