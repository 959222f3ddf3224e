package keystone.model.catalog;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Vertices that are being deleted (I3), or rows and edges that a slow update has reserved (I4),
 * which no other statement may write. Unlike a fence it outlives its session, since the delete may
 * already have been committed.
 *
 * @param ticket random, and new whenever the work changes hands
 * @param worker the session that does the work, or {@link #NO_WORKER}
 * @param digests of what it closes, in ascending order
 * @param reservation whether it is one. No answer depends on those, so they raise no fence
 */
public record CatalogLock(long ticket, long worker, List<Long> digests, boolean reservation) {
  public static final long NO_WORKER = 0;

  /** The ticket of no lock. */
  public static final long NO_TICKET = 0;

  /**
   * Stands for the deletes that an earlier release may have listed, and closed nothing for. It
   * keeps out every write and fence until a proxy has read the list. Other tickets are odd.
   */
  public static final CatalogLock INHERITED = new CatalogLock(2, NO_WORKER, List.of(), false);

  /**
   * The label and half of the hash. A key would stay in the directory's log after its erasure. A
   * vertex that shares the digest only has to wait.
   */
  public static long digestOf(VertexId vertex) {
    return digestOf(vertex.label(), vertex.hash());
  }

  public static long digestOf(int label, long hash) {
    return (long) label << Integer.SIZE | hash >>> Integer.SIZE;
  }

  public static int labelOf(long digest) {
    return (int) (digest >>> Integer.SIZE);
  }

  public static List<Long> digestsOf(Collection<VertexId> vertices) {
    return vertices.stream().map(CatalogLock::digestOf).distinct().sorted().toList();
  }

  public boolean isInherited() {
    return ticket == INHERITED.ticket;
  }

  public boolean closes(VertexId vertex) {
    return has(digestOf(vertex));
  }

  public boolean has(long digest) {
    return Collections.binarySearch(digests, digest) >= 0;
  }

  /** Whether the fence closes the label of any of its vertices. */
  public boolean meets(Catalog.Fence fence) {
    return !reservation && labels().anyMatch(fence::closes);
  }

  public IntStream labels() {
    return digests.stream().mapToInt(CatalogLock::labelOf).distinct();
  }

  public CatalogLock withWorker(long session) {
    return new CatalogLock(ticket, session, digests, reservation);
  }

  public static List<Long> readDigests(ByteReader in) {
    return List.copyOf(in.readList(ByteReader::readLong));
  }

  public static void writeDigests(List<Long> digests, ByteWriter out) {
    out.writeList(digests, (digest, to) -> to.writeLong(digest));
  }

  static CatalogLock read(ByteReader in) {
    return new CatalogLock(in.readLong(), in.readVarLong(), readDigests(in), in.readBoolean());
  }

  void write(ByteWriter out) {
    out.writeLong(ticket);
    out.writeVarLong(worker);
    writeDigests(digests, out);
    out.writeBoolean(reservation);
  }
}
