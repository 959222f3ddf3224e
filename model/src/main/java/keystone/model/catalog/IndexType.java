package keystone.model.catalog;

import java.util.Map;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.search.TermScheme;

/**
 * A kind of index, with all that decides which entries a value has.
 *
 * @param analyzer empty for a kind that has none
 */
public record IndexType(IndexKind kind, String analyzer) {
  public static final IndexType RANGE = new IndexType(IndexKind.RANGE, "");

  private static final IndexKind[] KINDS = IndexKind.values();

  /** The {@code indexConfig} that SHOW INDEXES gives. */
  public Map<String, Object> settings() {
    return kind.settings(analyzer);
  }

  /** Whether its files list rows under the terms of their values, and not by whole values. */
  public boolean hasTerms() {
    return kind != IndexKind.RANGE;
  }

  public TermScheme terms() {
    return kind.terms(analyzer);
  }

  public static IndexType read(ByteReader in) {
    IndexKind kind = in.readEnum(KINDS);
    String analyzer = in.readString();
    return kind == IndexKind.RANGE ? RANGE : new IndexType(kind, analyzer);
  }

  public void write(ByteWriter out) {
    out.writeEnum(kind);
    out.writeString(analyzer);
  }
}
