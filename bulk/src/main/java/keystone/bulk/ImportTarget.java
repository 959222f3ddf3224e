package keystone.bulk;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import keystone.blob.BlobStore;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import org.jspecify.annotations.Nullable;

/** What an import needs of a cluster. Calls block, and any thread may make them. */
public interface ImportTarget {
  int partitionCount();

  Catalog catalog();

  /**
   * What the names of this process's objects for a partition start with, once it has enlisted or
   * has a fence.
   */
  String objectPrefix(int partition);

  /** What the names of an enlisted session's objects start with. */
  String objectPrefix(long session, int partition);

  /** Adds this process to {@link #enlisted} for as long as it lives, and returns its session. */
  long enlist();

  /** Undoes {@link #enlist}, if it was called. */
  void withdraw();

  /** The sessions that are enlisted now. One that has left never comes back. */
  Set<Long> enlisted();

  /** Gives tokens to those of the names that have none, and returns a catalog with them all. */
  Catalog defineNames(List<String> labels, List<String> types, List<String> properties);

  /** Reserves consecutive ids that nothing else will get, and returns the first. */
  long leaseIds(long count);

  /** Any one vertex that has the label now, or null. */
  @Nullable VertexId anyVertex(int label);

  /** Hands over all that a scan gives, however long that takes. Rows may come more than once. */
  void scan(ReadSpec scan, Consumer<Rows> sink);

  /** The rows whose vertices exist now. */
  BitSet existing(VertexColumn vertices);

  /** The vertex that owns each of these entries of unique constraints, if any does now. */
  Map<VertexId, VertexId> ownersOf(List<VertexId> entries);

  /**
   * Closes the labels and types to everyone else's writes, and returns the catalog as of then.
   * Whatever is read afterwards stays true until the fence is closed, or else {@link #attach}
   * fails.
   */
  Catalog fence(int[] labels, int[] types);

  /** Reopens what {@link #fence} closed, if anything. */
  void unfence();

  /** Makes a property the key of an empty label that is behind the fence. */
  void declareKey(int label, int property);

  /** Throws unless the segments are where the cluster will look for them. */
  default void requireStored(BlobStore blobs, List<Change> attachments) {}

  /**
   * Adds uploaded segments to their partitions, in one transaction. A transient failure means that
   * none was added.
   *
   * @param uploaders it fails unless all of these are still enlisted when it commits
   */
  void attach(List<Change> attachments, List<Long> uploaders);
}
