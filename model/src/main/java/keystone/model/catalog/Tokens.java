package keystone.model.catalog;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An immutable numbering of names, from 0. A name keeps its token for ever, so a numbering and
 * those that continue it share one table, of which each sees its own part.
 */
public final class Tokens {
  public static final Tokens EMPTY = new Tokens(List.of());

  private final Table table;
  private final String[] byToken;
  private final int count;
  private final List<String> names;
  private final long weight;

  /** It only grows, under its own lock. */
  private static final class Table {
    final Map<String, Integer> tokens = new ConcurrentHashMap<>();
    String[] names;
    int size;

    Table(List<String> first) {
      names = new String[first.size()];
      first.forEach(this::add);
    }

    void add(String name) {
      if (size == names.length) {
        names = Arrays.copyOf(names, 2 * size + 1);
      }
      tokens.put(name, size);
      names[size++] = name;
    }

    /** Whether it has these names from a token on, or has now got them. */
    synchronized boolean goesOnWith(int from, List<String> more) {
      int known = Math.min(size - from, more.size());
      if (!Arrays.asList(names).subList(from, from + known).equals(more.subList(0, known))) {
        return false;
      }
      more.subList(known, more.size()).forEach(this::add);
      return true;
    }

    synchronized String[] names() {
      return names;
    }
  }

  public Tokens(List<String> names) {
    this(new Table(names), names.size(), weightOf(names));
  }

  private Tokens(Table table, int count, long weight) {
    this.table = table;
    this.byToken = table.names();
    this.count = count;
    this.names = Collections.unmodifiableList(Arrays.asList(byToken).subList(0, count));
    this.weight = weight;
  }

  public static Tokens read(ByteReader in) {
    return new Tokens(in.readList(ByteReader::readString));
  }

  public void write(ByteWriter out) {
    writeFrom(0, out);
  }

  private void writeFrom(int token, ByteWriter out) {
    out.writeList(names.subList(token, count), (name, to) -> to.writeString(name));
  }

  /** Reads what {@link #writeBeside} wrote for this base. */
  static Tokens readBeside(Tokens base, ByteReader in) {
    return base.first(in.readVarInt()).with(in.readList(ByteReader::readString));
  }

  /** Writes how many names it starts with that the base has too, and then the rest. */
  void writeBeside(Tokens base, ByteWriter out) {
    int common = commonCount(base);
    out.writeVarInt(common);
    writeFrom(common, out);
  }

  /** The name's token, or {@link Catalog#UNKNOWN}. */
  public int token(String name) {
    Integer token = table.tokens.get(name);
    return token != null && token < count ? token : Catalog.UNKNOWN;
  }

  public String name(int token) {
    return byToken[Objects.checkIndex(token, count)];
  }

  /** Every name, at its token. */
  public List<String> names() {
    return names;
  }

  /** Those of these names that have no token, each once. */
  public List<String> missing(List<String> wanted) {
    return wanted.stream().filter(name -> token(name) == Catalog.UNKNOWN).distinct().toList();
  }

  /** How many names they count as, against {@link NameLimits}. */
  long weight() {
    return weight;
  }

  private static long weightOf(List<String> names) {
    return names.stream().mapToLong(NameLimits::weight).sum();
  }

  /** These tokens and one for each new name; this same object if none is new. */
  public Tokens with(List<String> more) {
    List<String> added = missing(more);
    if (added.isEmpty()) {
      return this;
    }
    // An empty catalog's tokens are constants, which would keep a table for ever.
    Table grown = count > 1 ? table : new Table(names);
    while (!grown.goesOnWith(count, added)) {
      grown = new Table(names);
    }
    return new Tokens(grown, count + added.size(), weight + weightOf(added));
  }

  private Tokens first(int kept) {
    return kept == count
        ? this
        : new Tokens(table, kept, weight - weightOf(names.subList(kept, count)));
  }

  private int commonCount(Tokens other) {
    int most = Math.min(count, other.count);
    int common = table.equals(other.table) ? most : 0;
    while (common < most && name(common).equals(other.name(common))) {
      common++;
    }
    return common;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Tokens tokens && count == tokens.count && commonCount(tokens) == count;
  }

  @Override
  public int hashCode() {
    return Objects.hash(count, weight);
  }
}
