package keystone.store.history;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.store.manifest.Manifest;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.Framed;
import keystone.wire.history.Lineage;

/**
 * The whole database at one version, as objects in the bucket (K3). It is {@link Framed}, with the
 * fields in order.
 *
 * @param level the cluster's format level, which none of its objects is past
 * @param name its checkpoint's
 * @param nextId above every edge id and generated key that had been given out
 * @param manifests at their partitions
 * @param lineage reaches back to its version
 */
public record Description(
    int level,
    String name,
    long version,
    long timeMillis,
    long nextId,
    Catalog catalog,
    List<Manifest> manifests,
    Lineage lineage) {
  /** Starts the names of the checkpoints that backups copy. */
  public static final String BACKUP = "backup:";

  private static final int FORMAT = 1;

  public boolean isBackup() {
    return name.startsWith(BACKUP);
  }

  /** The size of each object, by name. */
  public SortedMap<String, Long> objectSizes() {
    SortedMap<String, Long> sizes = new TreeMap<>();
    manifests.forEach(manifest -> sizes.putAll(manifest.objectSizes()));
    return sizes;
  }

  public static int levelOf(byte[] object, String objectName) {
    return Framed.open(object, objectName, FORMAT).level();
  }

  public static Description decode(byte[] object, String objectName) {
    ByteReader in = Framed.open(object, objectName, FORMAT);
    return new Description(
        in.level(),
        in.readString(),
        in.readVarLong(),
        in.readLong(),
        in.readVarLong(),
        Catalog.read(in),
        in.readList(Manifest::read),
        Lineage.read(in));
  }

  /** Takes the manifests as their nodes encoded them. */
  public static ByteBuffer encode(
      int level,
      Checkpoint checkpoint,
      long nextId,
      Catalog catalog,
      List<byte[]> manifests,
      Lineage lineage) {
    return Framed.encode(
        FORMAT,
        level,
        out -> {
          out.writeString(checkpoint.name());
          out.writeVarLong(checkpoint.version());
          out.writeLong(checkpoint.timeMillis());
          out.writeVarLong(nextId);
          catalog.write(out);
          out.writeList(manifests, (manifest, to) -> to.writeRaw(manifest, 0, manifest.length));
          lineage.write(out);
        });
  }
}
