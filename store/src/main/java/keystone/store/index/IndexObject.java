package keystone.store.index;

import java.util.List;
import keystone.model.VertexHash;
import keystone.model.io.ByteReader;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.page.Footer;
import keystone.store.page.PageWriter;
import keystone.store.segment.VertexKey;
import keystone.store.terms.TermFile;
import keystone.store.tier.StoredObject;
import keystone.store.tier.Tiers;
import org.jspecify.annotations.Nullable;

/**
 * This node's handle on an index file.
 *
 * <p>An index of terms has a {@link TermFile}. That of a range index is sorted {@link IndexRun
 * runs} of entries, each small enough to sort in memory. A page is one framed {@link Chunk}, whose
 * columns are the vertex's label and key, the edge's id if edges are indexed, and the indexed
 * properties. A row without the first property has no entry.
 *
 * <p>Since version 2, an entry whose values are long goes without them into a <em>bare</em> run,
 * whose fences are null. Only its filter can rule such a run out. Since version 3 that filter is
 * {@link SortedLongs} of fingerprints, and not a Bloom filter.
 *
 * <pre>
 * footer = magic:int version:int everyRowHasEntry:byte runCount run*
 * </pre>
 */
public final class IndexObject extends StoredObject {
  static final int MAGIC = 0x5844494B;
  static final int FORMAT_VERSION = 3;

  /** An entry's vertex has the place that a far end has in an edge's row. */
  static final int LABEL = Shape.FAR_LABEL;

  static final int KEY = Shape.FAR_KEY;

  private final int indexId;
  private final int columns;
  private final boolean hasTerms;

  /** The decoded footer. */
  public record Contents(boolean everyRowHasEntry, List<IndexRun> runs) implements Footer {
    @Override
    public long memoryBytes() {
      return runs.stream().mapToLong(IndexRun::memoryBytes).sum();
    }
  }

  private IndexObject(IndexFile file) {
    super(file.name(), file.sizeBytes(), file.footerBytes());
    indexId = file.indexId();
    columns = file.properties().size();
    hasTerms = file.type().hasTerms();
  }

  /** The handle of a file that is not empty. The tiers know nothing of an inline one. */
  public static IndexObject of(Tiers tiers, int partition, IndexFile file) {
    if (file.isInline()) {
      IndexObject whole = new IndexObject(file);
      whole.keepForGood(List.of(file.inlineBytes()));
      return whole;
    }
    return (IndexObject) tiers.object(partition, file.name(), () -> new IndexObject(file));
  }

  public int indexId() {
    return indexId;
  }

  /** Sets a key to the vertex of an entry. */
  public static VertexKey vertexOf(Chunk entries, int row, VertexKey target) {
    String text = entries.farText(row);
    long key = text == null ? entries.farInteger(row) : VertexHash.ofText(text);
    return target.set(entries.farLabel(row), key, text);
  }

  /** A range index's footer, if it is in memory at the moment. */
  public @Nullable Contents footer() {
    return (Contents) keptFooter();
  }

  @Override
  protected Footer decode(ByteReader in) {
    if (hasTerms) {
      return new TermFile(in);
    }
    int format = PageWriter.checkFormat(in, MAGIC, FORMAT_VERSION, "index file");
    return new Contents(in.readBoolean(), in.readList(from -> new IndexRun(from, columns, format)));
  }
}
