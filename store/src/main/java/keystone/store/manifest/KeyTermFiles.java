package keystone.store.manifest;

import keystone.model.read.Filter;
import keystone.store.manifest.SegmentRef.IndexFile;

/**
 * Tells which files of terms on a label's key are whole. Release 0.3.0 left keys out of those that
 * it built from column copies, and nothing in such a file shows that. So a whole one is known by
 * its name, which that release keeps but never gives. That needs no format level, and so holds
 * before an upgrade is finalized and after it is rolled back.
 */
public final class KeyTermFiles {
  public static final String SUFFIX = ".keys.idx";

  /** That release gave no smaller segment column copies. */
  private static final long LEAST_COPIED_BYTES = 4 << 20;

  private KeyTermFiles() {}

  /** Whether a segment's files on keys must be objects, so that they have names. */
  public static boolean needNames(SegmentRef segment) {
    return segment.sizeBytes() > LEAST_COPIED_BYTES;
  }

  /** What the name of an object's copy must end in. */
  public static String suffixOf(String name) {
    return name.endsWith(SUFFIX) ? SUFFIX : "";
  }

  static boolean mayLackKeys(SegmentRef segment, IndexFile file) {
    return file.type().hasTerms()
        && needNames(segment)
        && file.properties().contains(Filter.KEY)
        && !file.name().endsWith(SUFFIX);
  }
}
