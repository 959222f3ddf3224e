package keystone.model.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** An immutable numbering of names, from 0. A name keeps its token for ever. */
public final class Tokens {
  public static final Tokens EMPTY = new Tokens(List.of());

  private final List<String> names;
  private final Map<String, Integer> tokens = new HashMap<>();

  public Tokens(List<String> names) {
    this.names = List.copyOf(names);
    for (String name : names) {
      tokens.put(name, tokens.size());
    }
  }

  public static Tokens read(ByteReader in) {
    return new Tokens(in.readList(ByteReader::readString));
  }

  public void write(ByteWriter out) {
    out.writeList(names, (name, to) -> to.writeString(name));
  }

  /** The name's token, or {@link Catalog#UNKNOWN}. */
  public int token(String name) {
    return tokens.getOrDefault(name, Catalog.UNKNOWN);
  }

  public String name(int token) {
    return names.get(token);
  }

  /** Every name, at its token. */
  public List<String> names() {
    return names;
  }

  /** Those of these names that have no token, each once. */
  public List<String> missing(List<String> wanted) {
    return wanted.stream().filter(name -> !tokens.containsKey(name)).distinct().toList();
  }

  /** How many names they count as, against {@link NameLimits}. */
  long weight() {
    return names.stream().mapToLong(NameLimits::weight).sum();
  }

  /** These tokens and one for each new name; this same object if none is new. */
  public Tokens with(List<String> more) {
    List<String> all = new ArrayList<>(names);
    all.addAll(missing(more));
    return all.size() == names.size() ? this : new Tokens(all);
  }
}
