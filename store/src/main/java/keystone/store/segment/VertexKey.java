package keystone.store.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import org.jspecify.annotations.Nullable;

/** A reusable vertex identity, with its hash, so that looking one up allocates nothing. */
public final class VertexKey implements Comparable<VertexKey> {
  /** The order of a segment's records: by unsigned hash, so also by partition, then by identity. */
  public static final Comparator<VertexId> ORDER = VertexId.BY_HASH;

  private int label;
  private long key;
  private long hash;
  private @Nullable String text;
  private byte @Nullable [] utf8;

  public VertexKey set(int newLabel, long newKey, @Nullable String newText) {
    label = newLabel;
    key = newKey;
    hash = VertexHash.of(newLabel, newKey);
    if (text != null || newText != null) {
      text = newText;
      utf8 = newText == null ? null : newText.getBytes(UTF_8);
    }
    return this;
  }

  public VertexKey set(VertexId vertex) {
    return set(vertex.label(), vertex.key(), vertex.text());
  }

  public VertexKey set(VertexKey other) {
    return set(other.label, other.key, other.text);
  }

  public VertexKey set(VertexColumn vertices, int row) {
    return set(vertices.label(row), vertices.key(row), vertices.text(row));
  }

  public int label() {
    return label;
  }

  public long key() {
    return key;
  }

  public long hash() {
    return hash;
  }

  public @Nullable String text() {
    return text;
  }

  /** The string key's bytes, or null for an integer key. */
  public byte @Nullable [] utf8() {
    return utf8;
  }

  public VertexId toId() {
    return new VertexId(label, key, text);
  }

  @Override
  public int compareTo(VertexKey other) {
    int byHash = Long.compareUnsigned(hash, other.hash);
    if (byHash != 0 || (label == other.label && text == null && other.text == null)) {
      return byHash;
    }
    return toId().compareTo(other.toId());
  }
}
