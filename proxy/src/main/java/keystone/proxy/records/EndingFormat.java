package keystone.proxy.records;

import java.util.List;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.ElementIds;
import keystone.model.value.Seal;
import keystone.wire.directory.ClusterImage;
import org.jspecify.annotations.Nullable;

/**
 * Where the records of {@link Ending}s are, and what they hold (K13). For one thread.
 *
 * <p>A record is in its vertex's partition, so that a rebuild keeps it whenever it keeps the
 * delete. It has the version of its latest ending, and a list of endings as bytes. Once the cluster
 * has a secret, those are sealed with it, and it decides the record's place in the partition. So
 * the bucket alone does not tell whose record it is, however long a restore in place keeps it.
 */
final class EndingFormat {
  static final int VERSION = 0;
  private static final int PLAIN = 1;
  private static final int SEALED = 2;

  private final long idSecret;
  private final long secret;
  private final int partitionCount;
  private final Seal seal;

  EndingFormat(ClusterImage image) {
    idSecret = image.catalog().idSecret();
    secret = image.secret();
    partitionCount = image.partitionCount();
    seal = new Seal(secret);
  }

  long digestOf(VertexId vertex) {
    return ElementIds.hashedId(vertex, idSecret);
  }

  /** Where a vertex's next ending goes, unless it goes in a pack. */
  VertexId recordOf(VertexId vertex) {
    return beside(vertex, Records.ENDINGS, 0);
  }

  /** Where its endings may be, but for those in packs. */
  List<VertexId> recordsOf(VertexId vertex) {
    VertexId plain = plainlyBeside(vertex, Records.ENDINGS, 0);
    return secret == 0 ? List.of(plain) : List.of(plain, recordOf(vertex));
  }

  VertexId packOf(VertexId first, long version) {
    return beside(first, Records.PACKED_ENDINGS, VertexHash.mix(version));
  }

  /** A record that a restore has brought is sealed by another cluster, and gives none. */
  List<Ending> allIn(@Nullable PropertyMap record) {
    Object list =
        record == null
            ? null
            : record.get(SEALED) instanceof byte[] sealed ? seal.open(sealed) : record.get(PLAIN);
    return list instanceof byte[] bytes ? new ByteReader(bytes).readList(Ending::read) : List.of();
  }

  PropertyMap rowOf(List<Ending> endings) {
    ByteWriter out = new ByteWriter();
    out.writeList(endings, Ending::write);
    PropertyMap row = PropertyMap.EMPTY.with(VERSION, endings.getLast().version());
    return secret == 0
        ? row.with(PLAIN, out.toArray())
        : row.with(SEALED, seal.close(out.toArray()));
  }

  private VertexId beside(VertexId vertex, int label, long salt) {
    if (secret == 0) {
      return plainlyBeside(vertex, label, salt);
    }
    long digest = VertexHash.mix(ElementIds.hashedId(vertex, secret) ^ salt);
    int partition = vertex.partition(partitionCount);
    long start = startOf(partition);
    long place = start + (digest >>> Integer.SIZE) % (startOf(partition + 1) - start);
    return at(label, place, digest);
  }

  private VertexId plainlyBeside(VertexId vertex, int label, long salt) {
    return at(label, vertex.hash() >>> Integer.SIZE, digestOf(vertex) ^ salt);
  }

  /** The least upper half of a hash in a partition. */
  private long startOf(long partition) {
    return Math.ceilDiv(partition << Integer.SIZE, partitionCount);
  }

  private static VertexId at(int label, long upperHalf, long lowerHalf) {
    long hash = upperHalf << Integer.SIZE | Integer.toUnsignedLong((int) lowerHalf);
    return VertexId.of(label, VertexHash.keyWith(label, hash));
  }
}
