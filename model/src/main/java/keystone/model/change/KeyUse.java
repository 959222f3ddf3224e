package keystone.model.change;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import org.jspecify.annotations.Nullable;

/**
 * What an idempotency key's record says of the transaction that used the key. If that comes to
 * nothing after its commit, whoever decides so stores a <em>revocation</em>, which frees the key
 * (W30). That is a record of its own, so it needs no write to the key's partition.
 *
 * <p>The row has the stamp, and from level 3 these bytes: the format, the number of partitions, the
 * list of those written, and an optional build, as its constraint's id and name.
 *
 * @param stampMillis it must not be early, or the key is forgotten early
 * @param written the partitions that hold all that the transaction did, in ascending order. There
 *     are none if that is unknown, or if it also changed the catalog
 */
public record KeyUse(
    long stampMillis, int partitionCount, List<Integer> written, @Nullable Build build) {
  public static final int STAMP = 0;

  private static final int DETAILS = 1;
  private static final int FORMAT = 1;

  /** A constraint that the transaction has declared, and whose build follows the commit (U8). */
  public record Build(int id, String name) {
    public static Build of(Unique constraint) {
      return new Build(constraint.firstId(), constraint.name());
    }

    /** The unfinished ones that new ids would part from their keys, as they do at level 3. */
    public static List<Build> partedByNewIds(Catalog catalog, int level) {
      return Level.THIRD.isIn(level) && !Level.FOURTH.isIn(level)
          ? catalog.declaredUniques().stream()
              .filter(each -> !each.hasHeld())
              .map(Build::of)
              .toList()
          : List.of();
    }

    public Change revoking(long stampMillis) {
      return new Change.PutVertex(revocation(), at(stampMillis).row());
    }

    /** Stands for every key that this build was declared under. */
    public VertexId revocation() {
      return VertexId.of(UsedKeys.LABEL, "build " + id + " " + name);
    }
  }

  /** One of which only the time is known. A revocation has such a row too. */
  public static KeyUse at(long stampMillis) {
    return new KeyUse(stampMillis, 0, List.of(), null);
  }

  public static KeyUse of(PropertyMap row) {
    long stampMillis = row.get(STAMP) instanceof Long stamp ? stamp : 0;
    if (!(row.get(DETAILS) instanceof byte[] bytes)) {
      return at(stampMillis);
    }
    ByteReader in = new ByteReader(bytes);
    in.readFormat("the record of an idempotency key", FORMAT);
    return new KeyUse(
        stampMillis,
        in.readVarInt(),
        in.readList(ByteReader::readVarInt),
        in.readOptional(from -> new Build(from.readVarInt(), from.readString())));
  }

  public PropertyMap row() {
    PropertyMap row = PropertyMap.EMPTY.with(STAMP, stampMillis);
    if (written.isEmpty() && build == null) {
      return row;
    }
    ByteWriter out = new ByteWriter();
    out.writeByte(FORMAT);
    out.writeVarInt(partitionCount);
    out.writeList(written, (partition, to) -> to.writeVarInt(partition));
    out.writeOptional(
        build,
        (each, to) -> {
          to.writeVarInt(each.id);
          to.writeString(each.name);
        });
    return row.with(DETAILS, out.toArray());
  }

  /** The records that together revoke this use of a key's record. None, if nothing can. */
  public Stream<VertexId> revocations(VertexId record) {
    return build != null
        ? Stream.of(build.revocation())
        : written.stream().map(partition -> revocationIn(partition, record));
  }

  /** It is in that partition, so that it comes into being with the rebuild that empties it (Q9). */
  public VertexId revocationIn(int partition, VertexId record) {
    long first = VertexId.of(UsedKeys.LABEL, stampMillis + " " + record.text()).hash();
    for (long key = first; ; key++) {
      VertexId candidate = VertexId.of(UsedKeys.LABEL, key);
      if (candidate.partition(partitionCount) == partition) {
        return candidate;
      }
    }
  }
}
