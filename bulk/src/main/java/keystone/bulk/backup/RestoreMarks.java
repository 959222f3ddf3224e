package keystone.bulk.backup;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Retries;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Replay;

/**
 * Says, in a new cluster's bucket, which versions of a source it may have taken the schema of (A9).
 * Once one of them can be attached, the others are gone. Its methods block.
 *
 * <p>A mark is a format byte, whether the latest point was asked for, and a list of strings, one
 * for each thing that the schema declares.
 */
record RestoreMarks(BlobStore blobs, HistoryLayout history, long source) {
  private static final int FORMAT = 1;

  private record Mark(boolean isLatest, List<String> declared) {}

  void add(long version, boolean isLatest, Catalog catalog) {
    ByteWriter out = new ByteWriter();
    out.writeByte(FORMAT);
    out.writeBoolean(isLatest);
    out.writeList(declaredIn(catalog), (line, to) -> to.writeString(line));
    Copies.await(
        blobs.put(
            history.restoring(source, version),
            ByteBuffer.wrap(out.toArray()),
            Priority.DURABILITY));
  }

  void remove(long version) {
    Copies.await(blobs.delete(history.restoring(source, version)));
  }

  List<Long> versions() {
    int start = history.restoring(source).length();
    return all().stream().map(mark -> Long.parseLong(mark.name().substring(start))).toList();
  }

  /** Whether all that a catalog declares came with a restore, however far it has been built. */
  boolean accountFor(Catalog present) {
    Set<String> restored = new HashSet<>();
    all().forEach(mark -> restored.addAll(read(mark).declared()));
    return restored.containsAll(declaredIn(present));
  }

  boolean wasLatest(long version) {
    String name = history.restoring(source, version);
    return all().stream().anyMatch(mark -> mark.name().equals(name) && read(mark).isLatest());
  }

  private Mark read(BlobInfo mark) {
    int size = Math.toIntExact(mark.sizeBytes());
    ByteReader in =
        new ByteReader(
            Copies.await(
                Retries.of(() -> blobs.get(mark.name(), 0, size, Replay.PATIENT), () -> true)));
    in.readFormat(mark.name(), FORMAT);
    return new Mark(in.readBoolean(), in.readList(ByteReader::readString));
  }

  private List<BlobInfo> all() {
    return Copies.await(blobs.list(history.restoring(source)));
  }

  private static Set<String> declaredIn(Catalog catalog) {
    Set<String> lines = new TreeSet<>();
    catalog.keys().forEach(key -> lines.add("key " + key.label() + " " + key.property()));
    catalog
        .timeProperties()
        .forEach(time -> lines.add("time " + time.type() + " " + time.property()));
    catalog.indexes().forEach(index -> lines.add("index " + index.name()));
    catalog.uniques().forEach(unique -> lines.add("constraint " + unique.name()));
    return lines;
  }
}
